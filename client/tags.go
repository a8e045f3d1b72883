package client

import (
	"context"
	"errors"
	"syscall"

	"github.com/realmfs/realmfs/client/internal/tree"
	"github.com/realmfs/realmfs/internal/wire"
	"github.com/realmfs/realmfs/internal/wire/pb"
)

// The table has one place for each number, and forgets. So only a Node can say which inode a program means (see wire.TagsDiffer).
// Lookups and changes show its tag to the shard. Reads compare it with the record that they get.

// goneTag is for an inode that went before its tag was learnt. All true ones are odd.
const goneTag = 2

// nodeOf needs Client.mu.
func nodeOf(n *inode) Node {
	node := numbered(n.ID())
	if node.Snapshot == 0 {
		node.Tag = n.Record().GetTag()
	}
	return node
}

// tag is 0 in a snapshot, even if a program has made the Node from a live one.
func (n Node) tag() uint64 {
	if n.Snapshot != 0 {
		return 0
	}
	return n.Tag
}

func (n Node) means(record *pb.Inode) bool { return !wire.TagsDiffer(n.tag(), record.GetTag()) }

// useIfRecentLocked shows an inode to a function, if it is the one meant and its record has not expired.
func (c *Client) useIfRecentLocked(node Node, use func(*inode)) bool {
	n := c.tree.Known(node.id())
	return n != nil && node.means(n.Record()) && c.tree.UseIfRecent(node.id(), use)
}

// useIfMeant runs a read of a node's record, and keeps that of another inode from a function, which may be nil.
func useIfMeant(node Node, use func(*inode), read func(use func(*inode)) error) error {
	var reused bool
	err := read(func(n *inode) {
		if reused = !node.means(n.Record()); !reused && use != nil {
			use(n)
		}
	})
	if err == nil && reused {
		return tree.ErrReused
	}
	return err
}

// checkTag precedes a call that names a directory only by its number, since the timeline
// knows no tags. It lets one pass that has been removed. It takes Client.mu.
func (c *Client) checkTag(ctx context.Context, dir Node) error {
	if dir.tag() == 0 {
		return nil
	}
	err := c.stat(ctx, dir, intent{Uncached: true})
	if errors.Is(err, syscall.ESTALE) && !errors.Is(err, tree.ErrReused) {
		return nil
	}
	return err
}

// tagged completes a Node that the shard has named only by its number. It takes Client.mu.
func (c *Client) tagged(ctx context.Context, node Node) (Node, error) {
	if node.Snapshot != 0 || node.Tag != 0 || node.Ino == 0 || node == Root {
		return node, nil
	}
	err := c.inspect(ctx, node, Recent, func(n *inode) { node = nodeOf(n) })
	if errors.Is(err, syscall.ESTALE) {
		return c.lastKnown(node), nil
	}
	return node, err
}

// lastKnown is tagged for an inode that is gone. It takes Client.mu.
func (c *Client) lastKnown(node Node) Node {
	c.mu.Lock()
	defer c.mu.Unlock()
	if n := c.tree.Known(node.id()); n != nil && n.Record() != nil {
		return nodeOf(n)
	}
	node.Tag = goneTag
	return node
}
