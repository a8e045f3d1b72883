package save

import (
	"cmp"
	"context"
	"errors"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/realmfs/realmfs/client/internal/conn"
	"github.com/realmfs/realmfs/client/internal/tree"
	"github.com/realmfs/realmfs/client/internal/writelog"
	"github.com/realmfs/realmfs/internal/realm"
	"github.com/realmfs/realmfs/internal/wire"
	"github.com/realmfs/realmfs/internal/wire/pb"
)

// logHost gives a session's log the client's lock, its timers and its connections.
// The log calls it with Committer.mu held. Stage is in stage.go, and Send in commit.go.
type logHost struct{ session *Session }

func (h logHost) LastVersion() uint64 { return h.session.versions.Last() }

func (h logHost) After(delay time.Duration, do func()) *time.Timer {
	return time.AfterFunc(delay, func() {
		h.session.committer.mu.Lock()
		defer h.session.committer.mu.Unlock()
		do()
	})
}

func (h logHost) Memory(size int) []byte { return h.session.committer.takeMemoryLocked(size) }

func (h logHost) Progressed() { h.session.committer.changed.Raise() }

func (h logHost) SplitWriteEnded(written writelog.Inode) {
	h.session.committer.splitWrites.Store(int64(h.session.log.SplitWrites()))
	if !h.session.ended {
		h.session.committer.reviewLocked(written.(*Inode))
	}
}

// An inode is a writelog.Inode, and the only kind that the client gives to its log.

func (n *Inode) Ino() realm.Ino                 { return realm.Ino(n.id.Ino) }
func (n *Inode) Uncommitted() *writelog.Changes { return &n.changes }

// operation is a writelog.Operation, and the only kind that the client gives to its log.
type operation struct {
	step *pb.Step
	// apply is given the outcome, under Committer.mu, whether the caller still waits
	// or not. What it returns is the operation's error.
	apply   func(*pb.Outcome, stamp) error
	pins    bool // The inode that it makes must stay until it is open.
	crosses bool // It is expected to need other shards, though its step does not show that.
	// entry is its latest in a log, or nil. Committer.mu guards it.
	entry *writelog.Entry
}

// stamp says when an operation's commit was sent.
type stamp struct {
	tree.Stamp
	overlapped bool // See noteAnswer.
}

func (op *operation) Step() *pb.Step { return op.step }

func (op *operation) newEntry() *writelog.Entry {
	op.entry = writelog.NewOperation(op, op.crosses)
	return op.entry
}

// followLocked puts an entry in the log, behind all writes that were issued before its call, and waits until it is over.
// The time is Caller.Begun for an operation, and zero for a barrier.
func (s *Session) followLocked(ctx context.Context, e *writelog.Entry, begun time.Time) error {
	c := s.committer
	if !begun.IsZero() {
		s.log.Insert(e, begun)
	} else {
		s.log.Append(e)
	}
	if !e.Over() {
		c.waiters.enter()
		defer c.waiters.leave()
		if err := c.await(ctx, e.Done()); !e.Over() {
			e.Orphan()
			return err
		}
	}
	return e.Err()
}

// BarrierLocked waits until all writes so far are committed.
func (c *Committer) BarrierLocked(ctx context.Context) error {
	if err := c.refuseIfStuckLocked(ctx); err != nil {
		return err
	}
	if c.session.ended {
		return nil
	}
	if err := c.session.followLocked(ctx, writelog.NewBarrier(), time.Time{}); !errors.Is(err, ErrAgain) {
		return err
	}
	return nil
}

// submit logs an operation and waits for its outcome. It takes Committer.mu.
//
// If a paused holder of a read lease is in the way, the shard postpones the operation, which then
// waits outside the log. After two terms it insists, in case new holders keep getting in its way.
func (c *Committer) submit(ctx context.Context, by Caller, op *operation) error {
	for began := time.Now(); ; {
		c.mu.Lock()
		op.step = proto.CloneOf(op.step) // The last commit may not have let go of it.
		op.step.MayPostpone = op.step.GetSetLock() == nil && time.Since(began) < 2*wire.LeaseTerm
		c.mu.Unlock()
		if err := c.offer(ctx, by, op); !errors.Is(err, wire.Postponed) {
			return err
		}
		if wire.Sleep(ctx, wire.PostponeTime) != nil {
			return conn.Interrupted(ctx)
		}
	}
}

// offer is one attempt of submit. It takes Committer.mu.
func (c *Committer) offer(ctx context.Context, by Caller, op *operation) error {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.submitLocked(ctx, by, op, func() error { return nil })
}

// submitLocked logs the operation only if check has just agreed, since waiting for a session may change its mind.
func (c *Committer) submitLocked(ctx context.Context, by Caller, op *operation, check func() error) error {
	op.step.Time, op.step.Receiving = time.Now().UnixNano(), encodeReservations(by.Receiving)
	c.countStepLocked(op.step)
	for {
		if err := cmp.Or(check(), conn.Interrupted(ctx)); err != nil {
			return err
		}
		s, err := c.AdmitLocked(ctx, by)
		if err := cmp.Or(check(), err); err != nil {
			return err
		}
		if err := s.followLocked(ctx, op.newEntry(), by.Begun); !errors.Is(err, ErrAgain) {
			return err
		}
	}
}
