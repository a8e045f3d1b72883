package client

import (
	"context"
	"crypto/rand"
	"encoding/binary"
	"time"

	"github.com/realmfs/realmfs/client/internal/stores"
	"github.com/realmfs/realmfs/client/internal/writelog"
	"github.com/realmfs/realmfs/internal/level"
	"github.com/realmfs/realmfs/internal/realm"
	"github.com/realmfs/realmfs/internal/wire"
	"github.com/realmfs/realmfs/internal/wire/pb"
)

const (
	// beatLimit ends a heartbeat whose request or reply was lost.
	beatLimit = 2 * time.Second
	// beatGap spaces out the heartbeats that are sent to get a newer map.
	beatGap = 100 * time.Millisecond
	// pausedAfter is a gap between heartbeats that only a pause of this process
	// explains. The session may have been fenced, so changes wait to find out.
	pausedAfter = 10 * time.Second
)

// session is one run of the log. Once it has ended, nothing more is committed.
type session struct {
	id       realm.Session
	nonce    uint64          // With which it was opened.
	pass     []byte          // Proves to servers that the session is this client's.
	readOnly bool            // Its credential is limited to reading.
	ctx      context.Context // Ends with the session.
	cancel   context.CancelFunc
	versions stores.Numbers

	ended  bool
	reason string // Why, until the timeline is known to have ended it too.
	// aliveAt is when the latest heartbeat or poll that a server accepted was sent.
	aliveAt time.Time

	log *writelog.Log // Never nil. It ends with the session.

	credit    credit
	overdraft overdraft

	nextClaim uint64
	claims    []uint64      // Of the requests for leases that are in flight.
	claiming  chan struct{} // Has a token for each of those, which keeps them within wire.MaxClaims.

	// finished has a key for each shard that is being told of closes, with those that wait.
	finished map[realm.Shard][]*pb.Mark
	told     signal

	room  map[uint64]*quotaRoom // By the directory of a quota,
	moved map[uint64]int64      // as is the sum of the changes of size, up or down, that the session has committed.

	attending  map[realm.Shard]bool
	lastTicket uint64
	tickets    map[uint64]bool // In flight.
}

// newNonce must not be guessed: whoever repeats it gets the session's pass.
func newNonce() uint64 {
	var nonce [8]byte
	rand.Read(nonce[:])
	return binary.BigEndian.Uint64(nonce[:]) | 1
}

func (c *Client) openSession(ctx context.Context, nonce uint64) error {
	started := time.Now()
	reply, err := c.askForSession(ctx, nonce)
	if err != nil {
		return err
	}
	if reply.Era != c.era.Load() { // The session must not begin with the map of an earlier era.
		if _, err := c.heartbeat(ctx, &pb.HeartbeatRequest{}); err != nil {
			return err
		}
	}
	if c.config.OnSession != nil {
		c.config.OnSession(SessionKey{c.router.Node.Cluster(), reply.Session, reply.Pass})
	}
	c.heard(reply.Session)
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.closed {
		return errClosed
	}
	s := c.newSessionLocked(reply, nonce, started)
	for shard, interest := range c.interests {
		if len(interest.inodes) > 0 {
			c.attend(shard)
		}
	}
	c.changed.raise()
	c.config.Log.Info("opened a session", "session", s.id)
	return nil
}

func (c *Client) askForSession(ctx context.Context, nonce uint64) (*pb.OpenSessionReply, error) {
	return ask(ctx, c, wire.OpenSession, realm.Timeline, &pb.OpenSessionRequest{Client: c.config.Name, Nonce: nonce, Program: wire.ThisProgram()})
}

// newSessionLocked gives the client a session that was alive at some time.
func (c *Client) newSessionLocked(reply *pb.OpenSessionReply, nonce uint64, started time.Time) *session {
	s := &session{
		id: realm.Session(reply.Session), nonce: nonce, pass: reply.Pass, readOnly: reply.ReadOnly,
		room: map[uint64]*quotaRoom{}, moved: map[uint64]int64{},
		claiming: make(chan struct{}, wire.MaxClaims), aliveAt: started,
		attending: map[realm.Shard]bool{}, tickets: map[uint64]bool{}, finished: map[realm.Shard][]*pb.Mark{},
	}
	s.log = writelog.New(logHost{c, s}, c.config.DirtyBytes)
	s.versions.Session, s.versions.Pass = s.id, s.pass
	s.credit = credit{allowed: limitAt(0, int64(c.allowance)), reservation: stores.Reservation{Numbers: &s.versions}}
	s.ctx, s.cancel = context.WithCancel(c.ctx)
	c.session, c.beatAt, c.beatDue = s, started, started.Add(wire.HeartbeatEvery)
	return s
}

func (c *Client) beatSoon() {
	select {
	case c.poke <- struct{}{}:
	default:
	}
}

// keepSession sends heartbeats, and replaces a session that has ended.
func (c *Client) keepSession() {
	timer := time.NewTimer(wire.HeartbeatEvery)
	defer timer.Stop()
	nonce := newNonce()
	for last := time.Now().Add(-beatGap); ; {
		select {
		case <-timer.C:
		case <-c.poke:
			_ = wire.Sleep(c.ctx, beatGap-time.Since(last))
		case <-c.ctx.Done():
			return
		}
		last = time.Now()
		rest, reopen := c.beat()
		timer.Reset(wire.HeartbeatEvery + rest - time.Since(last))
		if reopen {
			ctx, cancel := context.WithTimeout(c.ctx, 2*beatLimit+c.router.SuspicionDelay())
			if c.openSession(ctx, nonce) == nil {
				nonce = newNonce()
			}
			cancel()
		}
	}
}

// beat sends one heartbeat. It returns how much later than usual the next is due, and whether it is time for a new session.
func (c *Client) beat() (rest time.Duration, reopen bool) {
	ctx, cancel := context.WithTimeout(c.ctx, beatLimit+c.router.SuspicionDelay())
	defer cancel()
	started := time.Now()
	c.mu.Lock()
	s, reason := c.session, c.session.reason
	request := &pb.HeartbeatRequest{Saves: c.saves, Activity: c.meter.Report(started)}
	c.saves = nil
	if !s.ended {
		request.Session, request.Pass = uint64(s.id), s.pass
	}
	c.tendReservationLocked(s)
	settled := s.settled()
	c.mu.Unlock()

	if reason != "" {
		// Its leases must end, and a commit that is still on its way be refused.
		_, err := ask(ctx, c, wire.EndSession, realm.Timeline, &pb.EndSessionRequest{Session: uint64(s.id), Pass: s.pass, Reason: reason})
		if err != nil && !wire.Is(err, pb.Failure_FENCED) {
			return 0, false
		}
	}
	reply, err := c.heartbeat(ctx, request)
	c.sayStuck(ctx)

	c.mu.Lock()
	defer c.mu.Unlock()
	if wire.Barred(err) && c.barred == nil {
		c.barred = err
		c.changed.raise()
		c.config.Log.Error("the cluster has shut this client out: put a new credential in its file, unless it needs a later release", "cause", err)
	} else if err == nil {
		c.barred = nil // One server's clock was wrong.
		c.sawAliveLocked(s, started)
		s.allow(settled, reply.AllowanceBytes)
	}
	if time.Since(c.beatAt) >= pausedAfter {
		c.changed.raise()
	}
	c.beatAt = started
	if reason != "" {
		s.reason = ""
	}
	if wire.Is(err, pb.Failure_FENCED) {
		c.loseLocked(s, err)
		s.reason = ""
	}
	c.reportReadsLocked()
	for _, shard := range reply.GetRollCall() {
		c.attend(realm.Shard(shard))
	}
	return restAfter(reply), s.ended && s.reason == "" && !c.stuckLocked() && !c.closed
}

func restAfter(reply *pb.HeartbeatReply) time.Duration {
	return min(time.Duration(reply.GetRestMilliseconds())*time.Millisecond, wire.MaxHeartbeatRest)
}

// heartbeatIsOverdue reports whether one has been lost. A crowd allows for a few more, since all its clients would dial at once.
func (c *Client) heartbeatIsOverdue() bool {
	patience := beatLimit/2 + 3*c.router.SuspicionDelay()
	c.mu.Lock()
	defer c.mu.Unlock()
	return !c.beatDue.IsZero() && time.Since(c.beatDue) > patience
}

// heartbeat also brings in the cluster map.
func (c *Client) heartbeat(ctx context.Context, request *pb.HeartbeatRequest) (*pb.HeartbeatReply, error) {
	request.MapPosition, request.RosterVersion = uint64(c.stores.Map().Position), c.router.Cluster().Version
	request.UsesSiteCaches = len(c.config.SiteCaches) > 0
	if !c.heartbeatIsOverdue() {
		ctx = wire.OnTime(ctx)
	}
	sent := time.Now()
	reply, err := ask(ctx, c, wire.Heartbeat, realm.Timeline, request)
	if err != nil {
		return nil, err
	}
	if change := reply.Map; len(change.GetStores())+len(change.GetGroups()) > 0 {
		// A shard must not judge our holders by an older map than chose them.
		c.heard(change.Position)
	}
	c.stores.Update(reply.Map, reply.Era)
	c.site.CheckBy(reply.AttestKey)
	if reply.Limited {
		c.limited.Store(true)
	}
	c.router.SetCrowd(reply.Sessions)
	c.router.Learn(reply.Roster)
	if err := wire.CheckMountFloor(c.router.Cluster(), level.Highest); err != nil {
		return nil, err
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	if request.Session != 0 || c.beatDue.IsZero() { // The others keep no session alive.
		c.beatDue = sent.Add(wire.HeartbeatEvery + restAfter(reply))
	}
	c.amongMany = wire.HeartbeatRest(int(reply.Sessions)) > 0
	c.enterEra(reply.Era)
	if reply.CapacityBytes > 0 {
		c.space = Space{FreeBytes: reply.FreeBytes, CapacityBytes: reply.CapacityBytes}
		c.freeShare = reply.FreeBytes / uint64(max(reply.Sessions, 1))
		c.spaceKnown.raise()
	}
	c.allowance = reply.AllowanceBytes
	return reply, nil
}

// admitLocked waits for a session that can take changes.
func (c *Client) admitLocked(ctx context.Context) (*session, error) {
	for {
		switch {
		case c.closed:
			return nil, errClosed
		case originOf(ctx).HasFailed():
			return nil, errTaskFailed
		case c.lateLoss.failsChange:
			c.lateLoss.failsChange = false
			return nil, errLost
		case c.stuckLocked():
			if err := c.refuseIfStuckLocked(ctx); err != nil {
				return nil, err
			}
			continue
		case c.barred != nil:
			return nil, c.barred
		case !c.session.ended && time.Since(c.beatAt) < pausedAfter && !c.mayBeFencedLocked():
			return c.session, nil
		}
		c.beatSoon()
		if err := c.await(ctx, c.changed.next()); err != nil {
			return nil, err
		}
	}
}

// loseLocked gives up a session that was fenced, or had writes refused.
func (c *Client) loseLocked(s *session, cause error) {
	if s.ended {
		return
	}
	c.abandonLocked(s)
	s.reason = "the client gave up: " + cause.Error()
	c.counters.SessionsLost++
	c.lostSession = s
	for n := range c.tree.All() {
		n.fenced, n.writers, n.unfinished = n.fenced+n.writers, 0, false
	}
	c.config.Log.Error("lost the session", "session", s.id, "cause", cause, "held_up_by", c.describeHoldUpsLocked(wire.MaxHoldUps))
	c.beatSoon()
}

// abandonLocked drops a session's log, leases and locks (R14). A commit in flight may
// have been applied or not, so it counts as lost, and nothing cached is trusted.
func (c *Client) abandonLocked(s *session) {
	if s.ended {
		return
	}
	s.ended = true
	c.tree.ResetCache()
	s.cancel()
	failure := errAgain
	for f := range c.writers {
		c.chargeLocked(f.users)
	}
	clear(c.writers)
	for n := range c.tree.All() {
		c.loseLocksLocked(n)
		if n.hasMappedChanges() { // Their authors have only carried the pages.
			c.holdUpForMappedWritesLocked(n.mappers)
		}
		for _, ch := range n.changes {
			failure = errLost
			for _, author := range ch.Authors {
				f := author.(*File)
				f.lost = errLost
				switch isReported := c.chargeLocked(f.authors); {
				case isReported:
				case !f.closed || f.released:
					c.holdUpLocked(f).writes = true
				case f.leftInLog:
					c.lateLoss = lateLoss{failsChange: true, failsSync: true}
				}
			}
		}
		n.mark, n.lease = 0, lease{waiters: n.lease.waiters}
		c.tree.Doubt(n)
		c.track(n)
		n.changed.raise()
	}
	s.log.End(errUnknown, failure)
	c.changed.raise()
}
