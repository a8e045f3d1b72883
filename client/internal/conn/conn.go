// Package conn is a client's connection to the metadata servers, which its reads and its write path share. It repeats
// a call until there is a final answer, remembers how far the servers have got, and owns the client's goroutines.
//
// It knows nothing of sessions or files. All of it may be used with or without the client's lock, except that
// no lock may be held during Ask or Receive. Nothing here survives a crash.
package conn

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"syscall"

	"github.com/realmfs/realmfs/internal/process/workers"
	"github.com/realmfs/realmfs/internal/realm"
	"github.com/realmfs/realmfs/internal/wire"
	"github.com/realmfs/realmfs/internal/wire/pb"
)

// ErrClosed is the error of every call that the client's end cuts short.
var ErrClosed = fmt.Errorf("the client is closed: %w", syscall.ESHUTDOWN)

// Conn is safe for concurrent use.
type Conn struct {
	Router *wire.Router // It is set once, when the cluster has been found, and before any call.

	ctx    context.Context
	cancel context.CancelFunc
	tasks  workers.Pool

	position atomic.Uint64
	era      atomic.Uint64
	witness  witness
}

// New returns a Conn that lasts until Cancel, even if the context ends before.
func New(ctx context.Context) *Conn {
	c := &Conn{}
	c.ctx, c.cancel = context.WithCancel(context.WithoutCancel(ctx))
	return c
}

// Context ends with Cancel.
func (c *Conn) Context() context.Context { return c.ctx }

// Go starts a goroutine that Wait waits for, unless Cancel has been called. The client's lock orders it with Cancel.
func (c *Conn) Go(task func()) (started bool) {
	if c.ctx.Err() != nil {
		return false
	}
	c.tasks.Go(task)
	return true
}

// Cancel ends all calls and waits.
func (c *Conn) Cancel() { c.cancel() }

// Wait follows Cancel, and returns when all goroutines have ended.
func (c *Conn) Wait() { c.tasks.Wait() }

// Position returns the furthest position in the timeline that any server has told of (R3).
func (c *Conn) Position() uint64 { return c.position.Load() }

// Heard raises the Position.
func (c *Conn) Heard(position uint64) {
	for known := c.position.Load(); position > known; known = c.position.Load() {
		c.position.CompareAndSwap(known, position)
	}
}

// Era returns the cluster's era, as far as the client knows.
func (c *Conn) Era() uint64 { return c.era.Load() }

// SetEra needs the client's lock, since the caches must change with the era.
func (c *Conn) SetEra(era uint64) { c.era.Store(era) }

// Header opens a request to a shard that names no session.
func (c *Conn) Header(shard realm.Shard) *pb.Header {
	return &pb.Header{Shard: uint32(shard), Position: c.position.Load(), Seen: c.witness.seen(shard)}
}

// Ask calls a group's leader until there is a final answer, and notes the position in it. Its error has an errno.
func Ask[Q, R any](ctx context.Context, c *Conn, method wire.Method[Q, R], group realm.Shard, request *Q) (*R, error) {
	call, cancel := context.WithCancel(ctx)
	defer cancel()
	defer context.AfterFunc(c.ctx, cancel)()
	reply, err := method.Ask(call, c.Router, group, request)
	switch {
	case err == nil:
		if positioned, ok := any(reply).(interface{ GetPosition() uint64 }); ok {
			c.Heard(positioned.GetPosition())
		}
		c.witness.note(group, request, reply)
		return reply, nil
	case c.ctx.Err() != nil:
		return nil, ErrClosed
	case ctx.Err() != nil:
		return nil, Interrupted(ctx)
	case wire.Is(err, pb.Failure_REFUSED):
		return nil, Errno(err)
	}
	return nil, fmt.Errorf("%w: %w", err, syscall.EIO)
}

// Receive waits until a channel is closed, the context ends or the client stops.
func (c *Conn) Receive(ctx context.Context, event <-chan struct{}) error {
	select {
	case <-event: // A mount takes a call of ctx.Done as the sign that its request has to wait.
		return nil
	default:
	}
	select {
	case <-event:
		return nil
	case <-ctx.Done():
		return Interrupted(ctx)
	case <-c.ctx.Done():
		return ErrClosed
	}
}

// Await is Receive for the holder of a lock, which it gives up meanwhile.
func (c *Conn) Await(ctx context.Context, held *sync.Mutex, event <-chan struct{}) error {
	held.Unlock()
	defer held.Lock()
	return c.Receive(ctx, event)
}

// Signal wakes all who wait for something to change. The lock that guards that thing guards the Signal too. The zero value is ready.
type Signal struct{ waiting chan struct{} }

// Next returns a channel that the next Raise closes.
func (s *Signal) Next() <-chan struct{} {
	if s.waiting == nil {
		s.waiting = make(chan struct{})
	}
	return s.waiting
}

// Raise follows a change.
func (s *Signal) Raise() {
	if s.waiting != nil {
		close(s.waiting)
		s.waiting = nil
	}
}

// Errno returns the errno in an error: 0 for nil, and EIO if there is none.
func Errno(err error) syscall.Errno {
	if err == nil {
		return 0
	}
	if errno, ok := errors.AsType[syscall.Errno](err); ok {
		return errno
	}
	return syscall.EIO
}

// Interrupted returns the error for a context that has ended, or nil.
func Interrupted(ctx context.Context) error {
	if ctx.Err() == nil {
		return nil
	}
	return fmt.Errorf("%w: %w", syscall.EINTR, ctx.Err())
}
