package client

import (
	"cmp"
	"context"
	"time"

	"github.com/realmfs/realmfs/client/internal/conn"
	"github.com/realmfs/realmfs/client/internal/save"
	"github.com/realmfs/realmfs/client/internal/tree"
	"github.com/realmfs/realmfs/internal/wire"
	"github.com/realmfs/realmfs/internal/wire/pb"
)

// treeHost gives the tree the client's connections and its session. The tree calls it with Client.mu held.
type treeHost struct{ client *Client }

type (
	inode  = save.Inode
	intent = tree.Intent[*inode]
)

func newTree(c *Client) *tree.Tree[*inode] {
	config := tree.Config{CacheBytes: c.config.CacheBytes / 2}
	if c.TrustsClocks() {
		config.Term = time.Duration(float64(wire.ClientTerm) / cmp.Or(c.config.ClockRate, 1))
	}
	config.AlwaysKeepLeases = c.config.AlwaysKeepLeases
	return tree.New(treeHost{c}, config, save.NewInode)
}

func (h treeHost) Stat(ctx context.Context, id tree.ID, pin bool, build func(*pb.Header) *pb.StatRequest) (*pb.StatReply, tree.Query, error) {
	return readLocked(ctx, h.client, wire.Stat, id, pin, build)
}

func (h treeHost) StatAfresh(ctx context.Context, id tree.ID, pin bool, build func(*pb.Header) *pb.StatRequest) (*pb.StatReply, tree.Query, error) {
	return inquireLocked(ctx, h.client, wire.Stat, numbered(id), pin, build)
}

func (h treeHost) Lookup(ctx context.Context, dir tree.ID, pin bool, build func(*pb.Header) *pb.LookupRequest) (*pb.LookupReply, tree.Query, error) {
	return readLocked(ctx, h.client, wire.Lookup, dir, pin, build)
}

func (h treeHost) Subtree(ctx context.Context, first tree.ID, build func(*pb.Header) *pb.SubtreeRequest) (*pb.SubtreeReply, tree.Query, error) {
	return readLocked(ctx, h.client, wire.Subtree, first, false, build)
}

func (h treeHost) List(ctx context.Context, dir tree.ID, build func(*pb.Header) *pb.ListRequest) (*pb.ListReply, tree.Query, error) {
	return readLocked(ctx, h.client, wire.List, dir, false, build)
}

func (h treeHost) Finish(q tree.Query) { h.client.committer.FinishQueryLocked(q) }

func (h treeHost) Await(ctx context.Context, event <-chan struct{}) error {
	return h.client.await(ctx, event)
}

func (h treeHost) Pause(ctx context.Context, sleep func(context.Context) error) error {
	h.client.mu.Unlock()
	defer h.client.mu.Lock()
	if sleep(ctx) != nil {
		return conn.Interrupted(ctx)
	}
	return nil
}

func (h treeHost) Go(task func(context.Context)) {
	c := h.client
	c.conn.Go(func() {
		c.mu.Lock()
		defer c.mu.Unlock()
		task(c.ctx)
	})
}

func (h treeHost) Err() error {
	if h.client.committer.IsClosedLocked() {
		return conn.ErrClosed
	}
	return nil
}
