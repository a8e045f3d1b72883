package save

import (
	"context"
	"crypto/rand"
	"encoding/binary"
	"fmt"
	"time"

	"github.com/realmfs/realmfs/client/internal/conn"
	"github.com/realmfs/realmfs/client/internal/stores"
	"github.com/realmfs/realmfs/client/internal/writelog"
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

// Session is the client's claim to its leases and locks, with one log. Once it has ended, nothing more is committed.
type Session struct {
	committer *Committer
	id        realm.Session
	nonce     uint64          // With which it was opened.
	pass      []byte          // Proves to servers that the session is this client's.
	readOnly  bool            // Its credential is limited to reading.
	ctx       context.Context // Ends with the session.
	cancel    context.CancelFunc
	versions  stores.Numbers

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
	told     conn.Signal

	room  map[uint64]*quotaRoom // By the directory of a quota,
	moved map[uint64]int64      // as is the sum of the changes of size, up or down, that the session has committed.

	attending  map[realm.Shard]bool
	lastTicket uint64
	tickets    map[uint64]bool // In flight.
}

// SessionLocked returns the latest session. It may have ended.
func (c *Committer) SessionLocked() *Session { return c.session }

// ID needs no lock.
func (s *Session) ID() uint64 { return uint64(s.id) }

// Context ends with the session. It needs no lock.
func (s *Session) Context() context.Context { return s.ctx }

// HasEndedLocked reports whether the session has been lost or closed.
func (s *Session) HasEndedLocked() bool { return s.ended }

// Header opens a request to a shard. It needs no lock.
func (s *Session) Header(shard realm.Shard) *pb.Header {
	header := s.committer.conn.Header(shard)
	header.Session, header.Pass, header.Era = uint64(s.id), s.pass, s.committer.conn.Era()
	return header
}

// newNonce must not be guessed: whoever repeats it gets the session's pass.
func newNonce() uint64 {
	var nonce [8]byte
	rand.Read(nonce[:])
	return binary.BigEndian.Uint64(nonce[:]) | 1
}

// OpenFirstSession follows FetchMap. From then on the Committer sends heartbeats, and replaces each session that ends.
func (c *Committer) OpenFirstSession(ctx context.Context) error {
	if err := c.openSession(ctx, newNonce()); err != nil && ctx.Err() != nil {
		return fmt.Errorf("opening a session: %w; 'realmfs status' says what the cluster waits for", err)
	} else if err != nil {
		return fmt.Errorf("opening a session: %w", err)
	}
	c.conn.Router.OutwaitStrangers()
	c.conn.Go(c.keepSession)
	return nil
}

func (c *Committer) openSession(ctx context.Context, nonce uint64) error {
	started := time.Now()
	reply, err := c.askForSession(ctx, nonce)
	if err != nil {
		return err
	}
	if reply.Era != c.conn.Era() { // The session must not begin with the map of an earlier era.
		if err := c.FetchMap(ctx); err != nil {
			return err
		}
	}
	if c.config.OnSession != nil {
		c.config.OnSession(reply.Session, reply.Pass)
	}
	c.conn.Heard(reply.Session)
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.closed {
		return conn.ErrClosed
	}
	s := c.newSessionLocked(reply, nonce, started)
	for shard, interest := range c.interests {
		if len(interest.inodes) > 0 {
			c.attend(shard)
		}
	}
	c.changed.Raise()
	c.config.Log.Info("opened a session", "session", s.id)
	return nil
}

func (c *Committer) askForSession(ctx context.Context, nonce uint64) (*pb.OpenSessionReply, error) {
	return conn.Ask(ctx, c.conn, wire.OpenSession, realm.Timeline, &pb.OpenSessionRequest{Client: c.config.Name, Nonce: nonce, Program: wire.ThisProgram()})
}

// newSessionLocked gives the client a session that was alive at some time.
func (c *Committer) newSessionLocked(reply *pb.OpenSessionReply, nonce uint64, started time.Time) *Session {
	s := &Session{
		committer: c, id: realm.Session(reply.Session), nonce: nonce, pass: reply.Pass, readOnly: reply.ReadOnly,
		room: map[uint64]*quotaRoom{}, moved: map[uint64]int64{},
		claiming: make(chan struct{}, wire.MaxClaims), aliveAt: started,
		attending: map[realm.Shard]bool{}, tickets: map[uint64]bool{}, finished: map[realm.Shard][]*pb.Mark{},
	}
	s.log = writelog.New(logHost{s}, c.config.DirtyBytes)
	s.versions.Session, s.versions.Pass = s.id, s.pass
	s.credit = credit{allowed: limitAt(0, int64(c.allowance)), reservation: stores.Reservation{Numbers: &s.versions}}
	s.ctx, s.cancel = context.WithCancel(c.conn.Context())
	c.session, c.beatAt, c.beatDue = s, started, started.Add(wire.HeartbeatEvery)
	return s
}

// AdmitLocked waits for a session that can take changes.
func (c *Committer) AdmitLocked(ctx context.Context, by Caller) (*Session, error) {
	for {
		switch {
		case c.closed:
			return nil, conn.ErrClosed
		case by.origin().HasFailed():
			return nil, errTaskFailed
		case c.lateLoss.failsChange:
			c.lateLoss.failsChange = false
			return nil, errLost
		case c.IsStuckLocked():
			if err := c.refuseIfStuckLocked(ctx); err != nil {
				return nil, err
			}
			continue
		case c.barred != nil:
			return nil, c.barred
		case !c.session.ended && time.Since(c.beatAt) < pausedAfter && !c.mayBeFencedLocked():
			return c.session, nil
		}
		c.BeatSoon()
		if err := c.await(ctx, c.changed.Next()); err != nil {
			return nil, err
		}
	}
}

// LoseLocked gives up a session that was fenced, or had writes refused.
func (s *Session) LoseLocked(cause error) {
	c := s.committer
	if s.ended {
		return
	}
	s.abandonLocked()
	s.reason = "the client gave up: " + cause.Error()
	c.counters.SessionsLost++
	c.lostSession = s
	for n := range c.tree.All() {
		n.fenced, n.writers, n.unfinished = n.fenced+n.writers, 0, false
	}
	c.config.Log.Error("lost the session", "session", s.id, "cause", cause, "held_up_by", c.describeHoldUpsLocked(wire.MaxHoldUps))
	c.BeatSoon()
}

// abandonLocked drops a session's log, leases and locks (R14). A commit in flight may
// have been applied or not, so it counts as lost, and nothing cached is trusted.
func (s *Session) abandonLocked() {
	c := s.committer
	if s.ended {
		return
	}
	s.ended = true
	c.tree.ResetCache()
	s.cancel()
	failure := ErrAgain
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
		n.changed.Raise()
	}
	s.log.End(errUnknown, failure)
	c.changed.Raise()
}
