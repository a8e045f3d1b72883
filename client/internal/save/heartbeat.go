package save

import (
	"context"
	"time"

	"github.com/realmfs/realmfs/client/internal/conn"
	"github.com/realmfs/realmfs/internal/level"
	"github.com/realmfs/realmfs/internal/realm"
	"github.com/realmfs/realmfs/internal/wire"
	"github.com/realmfs/realmfs/internal/wire/pb"
)

// BeatSoon asks for a heartbeat before the next one is due. It needs no lock.
func (c *Committer) BeatSoon() {
	select {
	case c.poke <- struct{}{}:
	default:
	}
}

// keepSession sends heartbeats, and replaces a session that has ended.
func (c *Committer) keepSession() {
	timer := time.NewTimer(wire.HeartbeatEvery)
	defer timer.Stop()
	nonce := newNonce()
	for last := time.Now().Add(-beatGap); ; {
		select {
		case <-timer.C:
		case <-c.poke:
			_ = wire.Sleep(c.conn.Context(), beatGap-time.Since(last))
		case <-c.conn.Context().Done():
			return
		}
		last = time.Now()
		rest, reopen := c.beat()
		timer.Reset(wire.HeartbeatEvery + rest - time.Since(last))
		if reopen {
			ctx, cancel := context.WithTimeout(c.conn.Context(), 2*beatLimit+c.conn.Router.SuspicionDelay())
			if c.openSession(ctx, nonce) == nil {
				nonce = newNonce()
			}
			cancel()
		}
	}
}

// beat sends one heartbeat. It returns how much later than usual the next is due, and whether it is time for a new session.
func (c *Committer) beat() (rest time.Duration, reopen bool) {
	ctx, cancel := context.WithTimeout(c.conn.Context(), beatLimit+c.conn.Router.SuspicionDelay())
	defer cancel()
	started := time.Now()
	c.mu.Lock()
	s, reason := c.session, c.session.reason
	request := &pb.HeartbeatRequest{Saves: c.saves, Activity: c.meter.Report(started), HeldName: c.heldName}
	c.saves = nil
	if !s.ended {
		request.Session, request.Pass = uint64(s.id), s.pass
	}
	s.tendReservationLocked()
	settled := s.settled()
	c.mu.Unlock()

	if reason != "" {
		// Its leases must end, and a commit that is still on its way be refused.
		_, err := conn.Ask(ctx, c.conn, wire.EndSession, realm.Timeline, &pb.EndSessionRequest{Session: uint64(s.id), Pass: s.pass, Reason: reason})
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
		c.changed.Raise()
		c.config.Log.Error("the cluster has shut this client out: put a new credential in its file, unless it needs a later release", "cause", err)
	} else if err == nil {
		c.barred = nil // One server's clock was wrong.
		s.sawAliveLocked(started)
		if reply.HeldName != nil {
			c.heldName = reply.HeldName
		}
		s.allow(settled, reply.AllowanceBytes)
	}
	if time.Since(c.beatAt) >= pausedAfter {
		c.changed.Raise()
	}
	c.beatAt = started
	if reason != "" {
		s.reason = ""
	}
	if wire.Is(err, pb.Failure_FENCED) {
		s.LoseLocked(err)
		s.reason = ""
	}
	c.reportReadsLocked()
	for _, shard := range reply.GetRollCall() {
		c.attend(realm.Shard(shard))
	}
	return restAfter(reply), s.ended && s.reason == "" && !c.IsStuckLocked() && !c.closed
}

func restAfter(reply *pb.HeartbeatReply) time.Duration {
	return min(time.Duration(reply.GetRestMilliseconds())*time.Millisecond, wire.MaxHeartbeatRest)
}

// heartbeatIsOverdue reports whether one has been lost. A crowd allows for a few more, since all its clients would dial at once.
func (c *Committer) heartbeatIsOverdue() bool {
	patience := beatLimit/2 + 3*c.conn.Router.SuspicionDelay()
	c.mu.Lock()
	defer c.mu.Unlock()
	return !c.beatDue.IsZero() && time.Since(c.beatDue) > patience
}

// FetchMap sends a heartbeat that names no session, for the cluster map in its answer.
func (c *Committer) FetchMap(ctx context.Context) error {
	_, err := c.heartbeat(ctx, &pb.HeartbeatRequest{})
	return err
}

// heartbeat also brings in the cluster map.
func (c *Committer) heartbeat(ctx context.Context, request *pb.HeartbeatRequest) (*pb.HeartbeatReply, error) {
	request.MapPosition, request.RosterVersion = uint64(c.stores.Map().Position), c.conn.Router.Cluster().Version
	request.UsesSiteCaches = c.config.UsesSite
	if !c.heartbeatIsOverdue() {
		ctx = wire.OnTime(ctx)
	}
	sent := time.Now()
	reply, err := conn.Ask(ctx, c.conn, wire.Heartbeat, realm.Timeline, request)
	if err != nil {
		return nil, err
	}
	if change := reply.Map; len(change.GetStores())+len(change.GetGroups()) > 0 {
		// A shard must not judge our holders by an older map than chose them.
		c.conn.Heard(change.Position)
	}
	c.stores.Update(reply.Map, reply.Era)
	c.config.Site.CheckBy(reply.AttestKey)
	if reply.Limited {
		c.limited.Store(true)
	}
	c.conn.Router.SetCrowd(reply.Sessions)
	c.conn.Router.Learn(reply.Roster)
	if err := wire.CheckMountFloor(c.conn.Router.Cluster(), level.Highest); err != nil {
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
		c.spaceKnown.Raise()
	}
	c.allowance = reply.AllowanceBytes
	return reply, nil
}

// Space is the room for file data in the whole cluster, after replication.
type Space struct{ FreeBytes, CapacityBytes uint64 }

// Space returns the cluster's space as of the last heartbeat that gave it. If none has, it waits a little.
func (c *Committer) Space(ctx context.Context) (Space, error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.space.CapacityBytes == 0 {
		ctx, cancel := context.WithTimeout(ctx, 3*wire.HeartbeatEvery)
		defer cancel()
		_ = c.await(ctx, c.spaceKnown.Next()) // df must not hang while the stores are down.
	}
	if c.closed {
		return Space{}, conn.ErrClosed
	}
	return c.space, nil
}
