package client

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"syscall"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/realmfs/realmfs/client/internal/diskcache"
	"github.com/realmfs/realmfs/internal/realm"
	"github.com/realmfs/realmfs/internal/wire"
	"github.com/realmfs/realmfs/internal/wire/pb"
)

// Successor is a client that has been made from another's State (handover.go). It has done nothing in the session yet,
// so the other client could still go on. Until Resume it must be given no call that needs a server.
type Successor struct {
	Client *Client
	Files  map[uint64]*File
	Tasks  []*Task
	state  *State
}

// Restore is Connect for the session of a frozen client.
func Restore(ctx context.Context, config Config, state *State) (*Successor, error) {
	r := &Successor{state: state, Files: map[uint64]*File{}}
	config.Cluster = state.Cluster
	config.Metas = slices.Compact(slices.Sorted(slices.Values(slices.Concat(config.Metas, state.Metas)))) // The first ones may have been replaced.
	_, err := connect(ctx, config, beginning{state.Identity, diskcache.Reopen}, func(c *Client) error {
		r.Client = c
		return r.restore()
	})
	return r, err
}

func (r *Successor) restore() (err error) {
	c, state := r.Client, r.state
	c.mu.Lock()
	defer c.mu.Unlock()
	c.heard(state.Position)
	c.era.Store(state.Era) // If a later one has begun, the next heartbeat ends the session.
	c.tree.ResumeAt(state.Tick, state.Era)
	c.limited.CompareAndSwap(false, state.Limited)
	c.counters.SessionsLost, c.losses, c.resets, c.resetsSaid = state.SessionsLost, state.Losses, state.Resets, state.Resets
	r.restoreSession()
	for shard, saved := range state.Shards {
		c.interest(shard).voided = saved.Voided
		c.tree.HearRecalls(shard, &pb.Leases{Term: saved.Term, Serial: saved.Serial, Latest: saved.Heard})
	}
	c.witness.points = map[realm.Shard]*pb.LogPoint{}
	for shard, point := range state.Points {
		c.witness.points[shard] = &pb.LogPoint{}
		err = errors.Join(err, proto.Unmarshal(point, c.witness.points[shard]))
	}
	c.pins.number, c.pins.holder = state.PinRequests, c.session
	for sequence, dir := range state.Pins {
		c.pins.bySequence[sequence] = &heldPin{dir: dir, lastUsed: time.Now()}
	}
	for _, saved := range state.Tasks {
		t := &Task{}
		t.failed.Store(saved.Failed)
		t.barred.Store(saved.Barred)
		t.ended.Store(saved.Ended)
		r.Tasks = append(r.Tasks, t)
	}
	for number, saved := range state.Files {
		r.Files[number] = r.restoreFile(saved)
	}
	for node, saved := range state.Inodes {
		n := c.inode(node)
		n.overtaken, n.mark, n.unfinished, n.contended = saved.Overtaken, saved.Mark, saved.Unfinished, saved.Contended
		n.lent.any = saved.Lent
		err = errors.Join(err, n.Restore(saved.Committed))
	}
	return err
}

func (r *Successor) restoreSession() {
	c, saved := r.Client, r.state.Session
	aliveAt := time.Now().Add(-max(time.Since(saved.AliveAt), 0)) // By this process's monotonic clock.
	s := c.newSessionLocked(&pb.OpenSessionReply{Session: uint64(saved.ID), Pass: saved.Pass, ReadOnly: saved.ReadOnly}, saved.Nonce, aliveAt)
	s.nextClaim, s.lastTicket = saved.NextClaim, saved.LastTicket
	s.credit.reservation.Restore(saved.Stores)
}

func (r *Successor) restoreFile(saved fileState) *File {
	c, n := r.Client, r.Client.inode(saved.Node)
	f := &File{
		client: c, inode: n, writable: saved.Writable, mappable: saved.Mappable, synchronous: saved.Synchronous,
		openedAt: saved.OpenedAt, opened: saved.Opened, sessionsLost: saved.SessionsLost, users: r.Origin(saved.Users),
		heard: saved.Heard, process: saved.Process, writes: saved.Writes, flushed: saved.Writes, receiving: saved.Receiving,
		writtenBackAt: saved.WrittenBackAt,
	}
	f.countReceiver(1)
	if n.handles++; f.fencedLocked() {
		n.fenced++
	} else if f.writable {
		n.writers++
		c.writers[f] = true
	}
	if saved.IsMapper {
		n.mappers = append(n.mappers, f)
	}
	for _, lock := range saved.Locks {
		n.locks.held = append(n.locks.held, f.rangeOf(lock))
	}
	return f
}

// Origin undoes Frozen.SaveOrigin.
func (r *Successor) Origin(saved OriginState) Origin {
	origin := Origin{Outside: saved.Outside, Unknown: saved.Unknown}
	for _, number := range saved.Tasks {
		origin.Tasks = append(origin.Tasks, r.Tasks[number])
	}
	return origin
}

// KeepPin takes the place of the other client's call of Pin. It does nothing for a snapshot that is no pin of the session.
func (r *Successor) KeepPin(sequence uint64) (release func()) {
	c := r.Client
	c.mu.Lock()
	defer c.mu.Unlock()
	if pin := c.pins.bySequence[sequence]; pin != nil {
		return c.addPinUserLocked(pin)
	}
	return func() {}
}

// HasPages names a file whose pages the kernel has from a release that did not lend them. Resume asks for its lease.
func (r *Successor) HasPages(file Node) {
	r.Client.mu.Lock()
	defer r.Client.mu.Unlock()
	r.Client.inode(file).lent.any = true
}

// Check asks whether the servers would let this client use the session, with its credential.
func (r *Successor) Check(ctx context.Context) error {
	saved := r.state.Session
	if _, err := ask(ctx, r.Client, wire.Heartbeat, realm.Timeline, &pb.HeartbeatRequest{Session: uint64(saved.ID), Pass: saved.Pass}); err != nil {
		return fmt.Errorf("using the session: %w", err)
	}
	return nil
}

// Resume goes on with the session. The other client must never do anything again.
// The returned channel is closed once the timeline lists the session with this program, or the session has ended.
func (r *Successor) Resume() (listed <-chan struct{}) {
	c := r.Client
	c.mu.Lock()
	defer c.mu.Unlock()
	s, done := c.session, make(chan struct{})
	s.log.Restore(r.state.Session.Log)
	c.giveBackRoomLocked(s)
	for _, f := range r.Files { // No poll is sent before all of them count as open, since it needs the lock.
		c.track(f.inode)
		c.resumeLendingLocked(f.inode)
	}
	for shard := range c.interests { // A term may be running there.
		c.attend(shard)
	}
	c.pins.tending = c.spawn(c.tendPins)
	c.spawn(func() {
		defer close(done)
		c.tellProgram(s)
	})
	c.beatSoon()
	c.router.OutwaitStrangers()
	c.tasks.Go(c.keepSession)
	return done
}

// tellProgram repeats the request that opened a session, so that the old program no longer holds the mount floor back.
func (c *Client) tellProgram(s *session) {
	for {
		reply, err := c.askForSession(s.ctx, s.nonce)
		if err == nil && reply.Session != uint64(s.id) { // It has been fenced meanwhile, so that has opened another.
			_, _ = ask(c.ctx, c, wire.EndSession, realm.Timeline, &pb.EndSessionRequest{Session: reply.Session, Pass: reply.Pass}) // Or its silence ends it.
		}
		// Below level 3, a renewed credential is refused the repeat.
		if err == nil || wire.Barred(err) || errors.Is(err, syscall.EACCES) || wire.Sleep(s.ctx, wire.HeartbeatEvery) != nil {
			return
		}
	}
}
