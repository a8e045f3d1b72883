package client

import (
	"context"

	"github.com/realmfs/realmfs/internal/level"
	"github.com/realmfs/realmfs/internal/wire/pb"
	"github.com/realmfs/realmfs/internal/wire/roster"
)

// CheckBelow gives ErrUnexpected unless a directory lies in a subtree. Nil stands for the whole tree.
func (c *Client) CheckBelow(ctx context.Context, dir Node, below *Subtree) error {
	return c.checkSubtree(ctx, dir, below)
}

// DeleteSnapshotIf is DeleteSnapshot for a directory that must lie in a subtree. That is checked as an Expected is.
func (c *Client) DeleteSnapshotIf(ctx context.Context, dir Node, name string, below *Subtree) error {
	if below != nil && roster.Level(c.router.Cluster()) >= level.Five {
		expected := (&Expected{Below: below}).encode()
		return c.deleteSnapshot(ctx, dir, name, &pb.Whereabouts{Dir: dir.Ino, Top: expected.Top, TopAt: expected.TopAt})
	}
	if err := c.CheckBelow(ctx, dir, below); err != nil {
		return err
	}
	return c.DeleteSnapshot(ctx, dir, name)
}
