package client

import (
	"context"
	"errors"
	"syscall"

	"github.com/realmfs/realmfs/internal/realm"
	"github.com/realmfs/realmfs/internal/wire"
	"github.com/realmfs/realmfs/internal/wire/pb"
)

// stat finds the latest state of an inode. It takes Client.mu.
func (c *Client) stat(ctx context.Context, node Node, want intent) error {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.statLocked(ctx, node, want)
}

func (c *Client) statLocked(ctx context.Context, node Node, want intent) error {
	return useIfMeant(node, want.Use, func(use func(*inode)) error {
		want.Use = use
		return c.tree.Stat(ctx, node.id(), want)
	})
}

// lookup finds what a name in an ordinary directory leads to now. It takes Client.mu.
func (c *Client) lookup(ctx context.Context, at Place, want intent) error {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.tree.LookupMeant(ctx, at.key(), at.Dir.tag(), want)
}

// Exists asks a shard whether a node is still there. It says yes if it cannot tell.
func (c *Client) Exists(ctx context.Context, node Node) bool {
	return !errors.Is(c.stat(ctx, node, intent{Uncached: true}), syscall.ESTALE)
}

// HasSubtrees reports whether Config.Credential is limited to subtrees below the root. If so,
// ESTALE may also mean that a node is outside them at present.
func (c *Client) HasSubtrees() bool { return c.sockets != nil && c.sockets.HasSubtrees() }

// Subtrees returns their tops. The caller must not change the result.
func (c *Client) Subtrees() []realm.Ino {
	if !c.HasSubtrees() {
		return nil
	}
	return c.sockets.Subtrees()
}

// checkLookup returns why there can be nothing at a place, or nil.
func checkLookup(at Place) error {
	switch errno := realm.CheckName([]byte(at.Name)); {
	case !at.Dir.IsDir():
		return syscall.ENOTDIR
	case at.Name == realm.SnapDir && at.Dir.ReadOnly():
		return syscall.ENOENT
	case at.Name != realm.SnapDir && errno != 0:
		return errno
	}
	return nil
}

// Lookup returns what a name leads to now. It also finds .snap, and what is in it.
func (c *Client) Lookup(ctx context.Context, at Place) (attr Attr, err error) {
	err = checkLookup(at)
	switch {
	case err != nil:
		return Attr{}, err
	case at.Name == realm.SnapDir:
		return c.lookupSnapDir(ctx, at.Dir)
	case at.Dir.SnapDir && !at.Dir.ByTime && at.Name == byTimeDir:
		attr, err = c.lookupSnapDir(ctx, at.Dir.Live())
		attr.Node.ByTime = err == nil
		return attr, err
	case at.Dir.SnapDir:
		return c.lookupSnapshot(ctx, at)
	}
	if err = c.lookup(ctx, at, intent{Use: func(n *inode) { attr = c.attr(n) }}); err != nil {
		return attr, err
	}
	c.noteFound(at.Name, attr.Node)
	return attr, c.refuseIfSetAside(ctx, at.Dir, false)
}

// lookupSnapDir needs only the directory's mode and owner to be the latest.
func (c *Client) lookupSnapDir(ctx context.Context, dir Node) (Attr, error) {
	attr, _, err := c.StatPlace(ctx, dir, Latest)
	if err == nil {
		attr.Node.SnapDir, attr.Size = true, 0
	}
	return attr, err
}

// inspect shows an inode to a function, under Client.mu.
func (c *Client) inspect(ctx context.Context, node Node, fresh Freshness, use func(*inode)) error {
	c.mu.Lock()
	defer c.mu.Unlock()
	if fresh == Recent && c.useIfRecentLocked(node, use) {
		return nil
	}
	return c.statLocked(ctx, node, intent{Use: use})
}

// Stat returns a node's attributes. A .snap has those of its directory.
func (c *Client) Stat(ctx context.Context, node Node, fresh Freshness) (attr Attr, err error) {
	err = c.inspect(ctx, node, fresh, func(n *inode) { attr = c.attr(n) })
	if err == nil && node.SnapDir {
		attr.Node.SnapDir, attr.Node.ByTime, attr.Size = true, node.ByTime, 0
	}
	return attr, err
}

// StatDir is Stat for a live directory, and says where that is. Its times and link count may
// always be old. The root, and a directory that has been removed, have the zero Place.
func (c *Client) StatDir(ctx context.Context, dir Node, fresh Freshness) (attr Attr, at Place, err error) {
	if attr, at, err = c.StatPlace(ctx, dir, fresh); err == nil {
		at.Dir, err = c.tagged(ctx, at.Dir)
	}
	return attr, at, err
}

// StatPlace is StatDir that gives only the parent's number, without its Tag. That can spare a call.
func (c *Client) StatPlace(ctx context.Context, dir Node, fresh Freshness) (attr Attr, at Place, err error) {
	use := func(n *inode) {
		if attr = c.attr(n); len(n.Record().Parents) > 0 {
			at = Place{Node{Ino: n.Record().Parents[0]}, string(n.Record().Name)}
		}
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	if fresh == Latest || !c.useIfRecentLocked(dir, use) {
		err = useIfMeant(dir, use, func(use func(*inode)) error { return c.tree.StatPlace(ctx, dir.id(), use) })
	}
	return attr, at, err
}

// WasLastParent reports whether the servers remember that a directory was in a parent when it was removed.
// They forget that after many more removals, and when they restart.
func (c *Client) WasLastParent(ctx context.Context, dir, parent Node) (bool, error) {
	c.mu.Lock()
	request := &pb.LastParentRequest{Header: c.committer.SessionLocked().Header(dir.shard()), Dir: dir.Ino, Parent: parent.Ino}
	c.mu.Unlock()
	reply, err := ask(ctx, c, wire.LastParent, dir.shard(), request)
	return reply.GetConfirmed(), err
}

// Readlink returns the target of a symbolic link.
func (c *Client) Readlink(ctx context.Context, node Node) (string, error) {
	var record *pb.Inode
	if err := c.inspect(ctx, node, Recent, func(n *inode) { record = n.Record() }); err != nil {
		return "", err
	}
	if record.Mode&syscall.S_IFMT != syscall.S_IFLNK {
		return "", syscall.EINVAL
	}
	return string(record.Target), nil
}
