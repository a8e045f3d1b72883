package client

import (
	"context"
	"errors"
	"fmt"
	"syscall"

	"github.com/realmfs/realmfs/client/internal/tree"
	"github.com/realmfs/realmfs/internal/realm"
	"github.com/realmfs/realmfs/internal/wire"
	"github.com/realmfs/realmfs/internal/wire/pb"
)

var (
	errClosed  = fmt.Errorf("the client is closed: %w", syscall.ESHUTDOWN)
	errLost    = fmt.Errorf("accepted writes were lost with their session: %w", syscall.EIO)
	errFenced  = fmt.Errorf("the file was opened for writing in a session that has ended: %w", syscall.EIO)
	errUnknown = fmt.Errorf("the session ended before the outcome was known: %w", syscall.EIO)
	errLocks   = fmt.Errorf("advisory locks were lost with their session: %w", syscall.EIO)
	errGivenUp = fmt.Errorf("the write needs bytes that are lost, so truncate the file first: %w", syscall.EIO)
	errStuck   = fmt.Errorf("changes are refused after a loss, which 'realmfs clients' describes: %w", syscall.EIO)
	// errAgain never reaches a caller: the session ended with nothing lost, and
	// before the operation was sent, so it can run in the next.
	errAgain = errors.New("try again in the next session")
)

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

// interrupted returns the error for a context that has ended, or nil.
func interrupted(ctx context.Context) error {
	if ctx.Err() == nil {
		return nil
	}
	return fmt.Errorf("%w: %w", syscall.EINTR, ctx.Err())
}

// signal wakes all who wait for something guarded by Client.mu to change.
type signal struct{ waiting chan struct{} }

func (s *signal) next() <-chan struct{} {
	if s.waiting == nil {
		s.waiting = make(chan struct{})
	}
	return s.waiting
}

func (s *signal) raise() {
	if s.waiting != nil {
		close(s.waiting)
		s.waiting = nil
	}
}

// await gives up Client.mu while it waits for an event.
func (c *Client) await(ctx context.Context, event <-chan struct{}) error {
	c.mu.Unlock()
	defer c.mu.Lock()
	return c.receive(ctx, event)
}

// receive waits for an event, without Client.mu.
func (c *Client) receive(ctx context.Context, event <-chan struct{}) error {
	select {
	case <-event: // A mount takes a call of ctx.Done as the sign that its request has to wait.
		return nil
	default:
	}
	select {
	case <-event:
		return nil
	case <-ctx.Done():
		return interrupted(ctx)
	case <-c.ctx.Done():
		return errClosed
	}
}

// header opens a request to a shard. The session may be nil.
func (c *Client) header(shard realm.Shard, s *session) *pb.Header {
	header := &pb.Header{Shard: uint32(shard), Position: c.position.Load(), Seen: c.witness.seen(shard)}
	if s != nil {
		header.Session, header.Pass, header.Era = uint64(s.id), s.pass, c.era.Load()
	}
	return header
}

func (c *Client) heard(position uint64) {
	for known := c.position.Load(); position > known; known = c.position.Load() {
		c.position.CompareAndSwap(known, position)
	}
}

// ask calls a group's leader until there is a final answer, and notes the
// position in it. The caller does not hold Client.mu.
func ask[Q, R any](ctx context.Context, c *Client, method wire.Method[Q, R], group realm.Shard, request *Q) (*R, error) {
	call, cancel := context.WithCancel(ctx)
	defer cancel()
	defer context.AfterFunc(c.ctx, cancel)()
	reply, err := method.Ask(call, c.router, group, request)
	switch {
	case err == nil:
		if positioned, ok := any(reply).(interface{ GetPosition() uint64 }); ok {
			c.heard(positioned.GetPosition())
		}
		c.witness.note(group, request, reply)
		return reply, nil
	case c.ctx.Err() != nil:
		return nil, errClosed
	case ctx.Err() != nil:
		return nil, interrupted(ctx)
	case wire.Is(err, pb.Failure_REFUSED):
		return nil, Errno(err)
	}
	return nil, fmt.Errorf("%w: %w", err, syscall.EIO)
}

// inquireLocked reads from the shard of a node. With pin, what it finds stays pinned.
// After a success, the caller must call finish.
func inquireLocked[Q, R any](
	ctx context.Context, c *Client, method wire.Method[Q, R], node Node, pin bool, build func(*pb.Header) *Q,
) (*R, tree.Query, error) {
	c.mu.Unlock()
	err := c.checkNode(ctx, node)
	c.mu.Lock()
	if err != nil {
		return nil, tree.Query{}, err
	}
	for {
		s := c.session
		q, header := c.beginQuery(node, pin)
		c.mu.Unlock()
		reply, err := ask(ctx, c, method, q.Shard, build(header))
		c.mu.Lock()
		if err == nil {
			return reply, q, nil
		}
		c.finish(q)
		switch {
		case wire.IsNewEra(err):
			if err := c.awaitEraLocked(ctx, q.Era); err != nil {
				return nil, q, err
			}
		case q.InSession && wire.Is(err, pb.Failure_FENCED):
			c.loseLocked(s, err)
		case node.Snapshot != 0 && errors.Is(err, syscall.ENOENT):
			c.tree.Cache().DropSnapshot(node.Snapshot)
			return nil, q, syscall.ESTALE
		default:
			return nil, q, err
		}
	}
}

// beginQuery returns a read about a node and its header, just before it is sent. The caller must call finish.
func (c *Client) beginQuery(node Node, pin bool) (tree.Query, *pb.Header) {
	c.counters.MetaReads++
	c.meter.Add(c.dirOfLocked(node), oneCall)
	q := c.tree.NewQuery(node.id())
	header := c.header(q.Shard, c.session)
	if node.Snapshot == 0 && !c.session.ended {
		q.InSession, header.Leases = true, c.tree.Claim(q.Shard, q.Tick)
		q.Termless = header.Leases.Termless
		c.interest(q.Shard).pins[q.Tick] = pin
		if pin {
			header.Pin = q.Tick
		}
	}
	return q, header
}

// finish says that whatever a query pinned is now open, or not wanted.
func (c *Client) finish(q tree.Query) {
	if q.InSession {
		c.unpin(q.Shard, q.Tick)
	}
}

// checkNode refuses a number that no shard of this cluster can have made. It
// asks about a shard that is news, so the caller does not hold Client.mu.
func (c *Client) checkNode(ctx context.Context, node Node) error {
	switch err := c.router.Find(ctx, node.shard()); {
	case node.shard() == realm.Timeline || wire.Is(err, pb.Failure_MALFORMED):
		return syscall.ESTALE
	case err != nil && c.ctx.Err() == nil && ctx.Err() != nil:
		return interrupted(ctx)
	case err != nil:
		return errClosed
	}
	return nil
}

// tellUnreachable takes Client.mu.
func (c *Client) tellUnreachable(ctx context.Context, stores []uint32) {
	c.mu.Lock()
	header := c.header(realm.Timeline, c.session)
	c.mu.Unlock()
	ctx, cancel := context.WithTimeout(ctx, wire.UnreachableEvery)
	defer cancel()
	// The pool tells again, and what it has said before expires.
	_, _ = wire.Unreachable.Ask(ctx, c.router, realm.Timeline, &pb.UnreachableRequest{Session: header.Session, Pass: header.Pass, Stores: stores})
}
