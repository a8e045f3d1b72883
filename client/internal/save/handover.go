package save

import (
	"errors"
	"fmt"
	"slices"
	"syscall"
	"time"

	"github.com/realmfs/realmfs/client/internal/conn"
	"github.com/realmfs/realmfs/client/internal/stores"
	"github.com/realmfs/realmfs/client/internal/tree"
	"github.com/realmfs/realmfs/client/internal/writelog"
	"github.com/realmfs/realmfs/internal/realm"
	"github.com/realmfs/realmfs/internal/wire"
	"github.com/realmfs/realmfs/internal/wire/pb"
)

// This is the write path's share of 'realmfs remount'. The client puts these states into the
// format of a hand-over (client/handover.go), so a new field here may need a new handover.Version.

// State is a drained Committer, without its files.
type State struct {
	SessionsLost, Losses, Resets uint64
	Limited                      bool
	Session                      SessionState
	Shards                       map[realm.Shard]ShardState
}

// SessionState is a secret, since it has the pass.
type SessionState struct {
	ID                           realm.Session
	Pass                         []byte
	ReadOnly                     bool
	AliveAt                      time.Time
	Nonce, NextClaim, LastTicket uint64
	Log                          writelog.State
	Stores                       stores.State
}

// ShardState names the leader's record of the session's read leases, without which no report of open files would count.
type ShardState struct{ Term, Serial, Heard, Voided uint64 }

// InodeState is that of a file which is open.
type InodeState struct {
	Committed             tree.InodeState
	Overtaken, Mark       uint64
	Unfinished, Contended bool
	Restarts              uint64
	Lent                  bool // The kernel may have pages of it, and the session its lease.
}

// FileState is that of a handle whose writes are all confirmed.
type FileState struct {
	Writable, Mappable, Synchronous bool
	OpenedAt, Opened, SessionsLost  uint64
	Users                           Origin
	Heard, IsMapper                 bool
	Process                         uint32
	Writes, WrittenBackAt           uint64
	Receiving                       []Reservation
	Locks                           []Lock // Without their kinds, which only the shard needs.
	Editing                         EditingState
}

// EditingState is what a handle has done to its file, as far as a verdict on a frame depends on that.
type EditingState struct {
	Left                                  [][2]uint64
	Created, Changed, MayRewrite, Refused bool
	Unclosed                              bool
	Restarts                              uint64
	Writer                                []uint32 // It has at most one, since a gob cannot tell a pointer to 0 from nil.
}

// TaskState is that of a Task.
type TaskState struct {
	Failed, Barred, Ended, Spoilt bool
	Take                          TakeTask
	Sizes                         map[uint64]uint64
}

// MayFreezeLocked returns what will keep the Committer from being handed over until somebody acts, or nil.
func (c *Committer) MayFreezeLocked(files []*File) error {
	switch {
	case c.closed:
		return conn.ErrClosed
	case c.barred != nil:
		return c.barred
	case c.IsStuckLocked():
		return errors.New("it refuses changes after a loss, which 'realmfs clients list' describes")
	}
	for _, f := range files {
		if f.lost != nil || f.lostMappedWritesLocked(true) != nil {
			return fmt.Errorf("%q has lost writes or locks, and is still open", c.lastPathLocked(f.inode))
		}
	}
	return nil
}

// DrainLocked starts to commit all and to give up the write leases. It reports whether nothing is left.
func (c *Committer) DrainLocked(handles int) (isIdle bool) {
	s := c.session
	isIdle = true
	for n := range c.tree.All() {
		staysLent := n.staysLent()
		if n.lease.state == held && !staysLent {
			n.lease.yield = true
			c.reviewLocked(n)
		}
		isIdle = isIdle && (n.lease.state == unleased || staysLent) && n.marking == nil && n.abandoning == 0
		handles -= n.handles // One that the caller has not listed is being closed.
	}
	return s.log.Drain() && isIdle && handles == 0 && !s.ended && !s.credit.asking && c.resetsSaid == c.resets &&
		len(s.claims)+len(s.tickets)+len(s.finished)+len(c.staging) == 0
}

// SaveLocked follows a DrainLocked that has found nothing left.
func (c *Committer) SaveLocked() State {
	s := c.session
	state := State{
		SessionsLost: c.counters.SessionsLost, Losses: c.losses, Resets: c.resets, Limited: c.limited.Load(),
		Session: SessionState{
			ID: s.id, Pass: s.pass, ReadOnly: s.readOnly, AliveAt: time.Now().Add(-time.Since(s.aliveAt)),
			Nonce: s.nonce, NextClaim: s.nextClaim, LastTicket: s.lastTicket, Log: s.log.Save(), Stores: s.credit.reservation.Save(),
		},
		Shards: map[realm.Shard]ShardState{},
	}
	for shard, interest := range c.interests {
		claim := c.tree.Claim(shard, 0)
		state.Shards[shard] = ShardState{claim.Term, claim.Serial, claim.Heard, interest.voided}
	}
	return state
}

// RestoreLocked undoes SaveLocked, in a Committer that has had no session. It calls no server, so the other program could
// still go on.
func (c *Committer) RestoreLocked(state State) {
	c.limited.CompareAndSwap(false, state.Limited)
	c.counters.SessionsLost, c.losses, c.resets, c.resetsSaid = state.SessionsLost, state.Losses, state.Resets, state.Resets
	saved := state.Session
	aliveAt := time.Now().Add(-max(time.Since(saved.AliveAt), 0)) // By this process's monotonic clock.
	s := c.newSessionLocked(&pb.OpenSessionReply{Session: uint64(saved.ID), Pass: saved.Pass, ReadOnly: saved.ReadOnly}, saved.Nonce, aliveAt)
	s.nextClaim, s.lastTicket = saved.NextClaim, saved.LastTicket
	s.credit.reservation.Restore(saved.Stores)
	for shard, saved := range state.Shards {
		c.interest(shard).voided = saved.Voided
		c.tree.HearRecalls(shard, &pb.Leases{Term: saved.Term, Serial: saved.Serial, Latest: saved.Heard})
	}
}

// SaveFileLocked returns the state of a handle, and that of its file.
func (c *Committer) SaveFileLocked(f *File) (FileState, InodeState) {
	n := f.inode
	saved := FileState{
		Writable: f.writable, Mappable: f.mappable, Synchronous: f.synchronous,
		OpenedAt: f.openedAt, Opened: f.opened, SessionsLost: f.sessionsLost, Users: f.users,
		Heard: f.heard, IsMapper: slices.Contains(n.mappers, f), Process: f.process, Writes: f.writes, Receiving: f.receiving,
		WrittenBackAt: f.writtenBackAt, Editing: f.saveEditing(),
	}
	for _, r := range n.locks.held {
		if r.file == f {
			saved.Locks = append(saved.Locks, Lock{Start: r.start, End: r.end, Flock: r.owner.flock, Owner: r.owner.number})
		}
	}
	return saved, InodeState{n.Save(), n.overtaken, n.mark, n.unfinished, n.contended, n.restarts, n.lent.any}
}

func (f *File) saveEditing() EditingState {
	e := &f.editing
	saved := EditingState{Created: f.created, Changed: e.changed, MayRewrite: e.mayRewrite, Refused: e.refused, Restarts: f.restarts}
	saved.Unclosed = f.inode.unclosedBy == f
	for _, s := range e.left {
		saved.Left = append(saved.Left, [2]uint64{s.from, s.to})
	}
	if f.writer != nil {
		saved.Writer = []uint32{*f.writer}
	}
	return saved
}

func (f *File) restoreEditing(saved EditingState) {
	f.created, f.restarts = saved.Created, saved.Restarts
	f.editing = editing{changed: saved.Changed, mayRewrite: saved.MayRewrite, refused: saved.Refused}
	for _, s := range saved.Left {
		f.editing.left = append(f.editing.left, span{s[0], s[1]})
	}
	if saved.Unclosed {
		f.inode.unclosedBy = f
	}
	if len(saved.Writer) > 0 {
		f.writer = &saved.Writer[0]
	}
}

// RestoreFileLocked follows RestoreLocked.
func (c *Committer) RestoreFileLocked(id tree.ID, saved FileState) *File {
	n := c.tree.Inode(id)
	f := &File{
		committer: c, inode: n, writable: saved.Writable, mappable: saved.Mappable, synchronous: saved.Synchronous,
		openedAt: saved.OpenedAt, opened: saved.Opened, sessionsLost: saved.SessionsLost, users: saved.Users,
		heard: saved.Heard, process: saved.Process, writes: saved.Writes, flushed: saved.Writes, receiving: saved.Receiving,
		writtenBackAt: saved.WrittenBackAt,
	}
	f.restoreEditing(saved.Editing)
	f.countReceiver(1)
	n.handles++
	if f.fencedLocked() {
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

// RestoreInodeLocked follows RestoreFileLocked for the file's handles.
func (c *Committer) RestoreInodeLocked(id tree.ID, saved InodeState) error {
	n := c.tree.Inode(id)
	n.overtaken, n.mark, n.unfinished, n.contended = saved.Overtaken, saved.Mark, saved.Unfinished, saved.Contended
	n.restarts, n.lent.any = saved.Restarts, saved.Lent
	return n.Restore(saved.Committed)
}

// ResumeLocked goes on with a restored session. The other program must never do anything again.
// The returned channel is closed once the timeline lists the session with this program, or the session has ended.
func (c *Committer) ResumeLocked(log writelog.State, files []*File) (listed <-chan struct{}) {
	s, done := c.session, make(chan struct{})
	s.log.Restore(log)
	s.giveBackRoomLocked()
	for _, f := range files { // No poll is sent before all of them count as open, since it needs the lock.
		c.track(f.inode)
		c.resumeLendingLocked(f.inode)
	}
	for shard := range c.interests { // A term may be running there.
		c.attend(shard)
	}
	c.conn.Go(func() {
		defer close(done)
		s.tellProgram()
	})
	c.BeatSoon()
	c.conn.Router.OutwaitStrangers()
	c.conn.Go(c.keepSession)
	return done
}

// StateOfTask needs Committer.mu.
func StateOfTask(t *Task) TaskState {
	return TaskState{t.Failed(), t.barred.Load(), t.Ended(), t.spoilt.Load(), t.Take, t.sizes}
}

// RestoreTask undoes StateOfTask.
func RestoreTask(saved TaskState) *Task {
	t := &Task{Take: saved.Take, sizes: saved.Sizes}
	t.spoilt.Store(saved.Spoilt)
	t.failed.Store(saved.Failed)
	t.barred.Store(saved.Barred)
	t.ended.Store(saved.Ended)
	return t
}

// tellProgram repeats the request that opened a session, so that the old program no longer holds the mount floor back.
func (s *Session) tellProgram() {
	c := s.committer
	for {
		reply, err := c.askForSession(s.ctx, s.nonce)
		if err == nil && reply.Session != uint64(s.id) { // It has been fenced meanwhile, so that has opened another.
			_, _ = conn.Ask(c.conn.Context(), c.conn, wire.EndSession, realm.Timeline, &pb.EndSessionRequest{Session: reply.Session, Pass: reply.Pass}) // Or its silence ends it.
		}
		if err == nil || wire.Barred(err) || errors.Is(err, syscall.EACCES) || wire.Sleep(s.ctx, wire.HeartbeatEvery) != nil {
			return
		}
	}
}
