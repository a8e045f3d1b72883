package client

import (
	"cmp"
	"context"
	"errors"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/realmfs/realmfs/client/internal/tree"
	"github.com/realmfs/realmfs/client/internal/writelog"
	"github.com/realmfs/realmfs/internal/realm"
	"github.com/realmfs/realmfs/internal/wire"
	"github.com/realmfs/realmfs/internal/wire/pb"
)

// logHost gives a session's log the client's lock, its timers and its connections.
// The log calls it with Client.mu held. Stage is in stage.go, and Send in commit.go.
type logHost struct {
	client  *Client
	session *session
}

func (h logHost) LastVersion() uint64 { return h.session.versions.Last() }

func (h logHost) After(delay time.Duration, do func()) *time.Timer {
	return time.AfterFunc(delay, func() {
		h.client.mu.Lock()
		defer h.client.mu.Unlock()
		do()
	})
}

func (h logHost) Progressed() { h.client.changed.raise() }

func (h logHost) SplitWriteEnded(written writelog.Inode) {
	h.client.splitWrites.Store(int64(h.session.log.SplitWrites()))
	if !h.session.ended {
		h.client.reviewLocked(written.(*inode))
	}
}

// An inode is a writelog.Inode, and the only kind that the client gives to its log.

func (n *inode) Ino() realm.Ino                 { return realm.Ino(n.node.Ino) }
func (n *inode) Uncommitted() *writelog.Changes { return &n.changes }

// operation is a writelog.Operation, and the only kind that the client gives to its log.
type operation struct {
	step *pb.Step
	// apply is given the outcome, under Client.mu, whether the caller still waits
	// or not. What it returns is the operation's error.
	apply   func(*pb.Outcome, stamp) error
	pins    bool // The inode that it makes must stay until it is open.
	crosses bool // It is expected to need other shards, though its step does not show that.
	// entry is its latest in a log, or nil. Client.mu guards it.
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

type begunKey struct{}

// BegunBy says that a change of names belongs to a call that had begun by the given time.
// The change then need not wait for files that the client began to write after that.
func BegunBy(ctx context.Context, begun time.Time) context.Context {
	return context.WithValue(ctx, begunKey{}, begun)
}

// followLocked puts an entry in the log, behind all writes that were issued before its call, and waits until it is over.
func (c *Client) followLocked(ctx context.Context, s *session, e *writelog.Entry) error {
	if begun, known := ctx.Value(begunKey{}).(time.Time); known && e.Operation != nil {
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

// barrierLocked waits until all writes so far are committed.
func (c *Client) barrierLocked(ctx context.Context) error {
	if err := c.refuseIfStuckLocked(ctx); err != nil {
		return err
	}
	if c.session.ended {
		return nil
	}
	if err := c.followLocked(ctx, c.session, writelog.NewBarrier()); !errors.Is(err, errAgain) {
		return err
	}
	return nil
}

// submit logs an operation and waits for its outcome. It takes Client.mu.
//
// If a paused holder of a read lease is in the way, the shard postpones the operation, which then
// waits outside the log. After two terms it insists, in case new holders keep getting in its way.
func (c *Client) submit(ctx context.Context, op *operation) error {
	for began := time.Now(); ; {
		c.mu.Lock()
		op.step = proto.CloneOf(op.step) // The last commit may not have let go of it.
		op.step.MayPostpone = op.step.GetSetLock() == nil && time.Since(began) < 2*wire.LeaseTerm
		c.mu.Unlock()
		if err := c.offer(ctx, op); !errors.Is(err, wire.Postponed) {
			return err
		}
		if wire.Sleep(ctx, wire.PostponeTime) != nil {
			return interrupted(ctx)
		}
	}
}

// offer is one attempt of submit. It takes Client.mu.
func (c *Client) offer(ctx context.Context, op *operation) error {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.submitLocked(ctx, op, func() error { return nil })
}

// submitLocked logs the operation only if check has just agreed, since waiting for a session may change its mind.
func (c *Client) submitLocked(ctx context.Context, op *operation, check func() error) error {
	op.step.Time, op.step.Receiving = time.Now().UnixNano(), encodeReservations(receivingOf(ctx))
	c.countStepLocked(op.step)
	for {
		if err := cmp.Or(check(), interrupted(ctx)); err != nil {
			return err
		}
		s, err := c.admitLocked(ctx)
		if err := cmp.Or(check(), err); err != nil {
			return err
		}
		if err := c.followLocked(ctx, s, op.newEntry()); !errors.Is(err, errAgain) {
			return err
		}
	}
}
