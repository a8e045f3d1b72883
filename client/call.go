package client

import (
	"context"
	"errors"
	"syscall"

	"github.com/realmfs/realmfs/client/internal/conn"
	"github.com/realmfs/realmfs/client/internal/tree"
	"github.com/realmfs/realmfs/internal/realm"
	"github.com/realmfs/realmfs/internal/wire"
	"github.com/realmfs/realmfs/internal/wire/pb"
)

// Errno returns the errno in an error: 0 for nil, and EIO if there is none.
func Errno(err error) syscall.Errno { return conn.Errno(err) }

// await gives up Client.mu while it waits for an event.
func (c *Client) await(ctx context.Context, event <-chan struct{}) error {
	return c.conn.Await(ctx, c.mu, event)
}

// ask calls a group's leader until there is a final answer. The caller does not hold Client.mu.
func ask[Q, R any](ctx context.Context, c *Client, method wire.Method[Q, R], group realm.Shard, request *Q) (*R, error) {
	return conn.Ask(ctx, c.conn, method, group, request)
}

// inquireLocked reads from the shard of a node. With pin, what it finds stays pinned.
// After a success, the caller must call FinishQueryLocked.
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
		s := c.committer.SessionLocked()
		q, header := c.committer.BeginQueryLocked(node.id(), pin)
		c.mu.Unlock()
		reply, err := ask(ctx, c, method, q.Shard, build(header))
		c.mu.Lock()
		if err == nil {
			return reply, q, nil
		}
		c.committer.FinishQueryLocked(q)
		switch {
		case wire.IsNewEra(err):
			if err := c.committer.AwaitEraLocked(ctx, q.Era); err != nil {
				return nil, q, err
			}
		case q.InSession && wire.Is(err, pb.Failure_FENCED):
			s.LoseLocked(err)
		case node.Snapshot != 0 && errors.Is(err, syscall.ENOENT):
			c.tree.Cache().DropSnapshot(node.Snapshot)
			return nil, q, syscall.ESTALE
		default:
			return nil, q, err
		}
	}
}

// checkNode refuses a number that no shard of this cluster can have made. It
// asks about a shard that is news, so the caller does not hold Client.mu.
func (c *Client) checkNode(ctx context.Context, node Node) error {
	switch err := c.router.Find(ctx, node.shard()); {
	case node.shard() == realm.Timeline || wire.Is(err, pb.Failure_MALFORMED):
		return syscall.ESTALE
	case err != nil && c.ctx.Err() == nil && ctx.Err() != nil:
		return conn.Interrupted(ctx)
	case err != nil:
		return conn.ErrClosed
	}
	return nil
}
