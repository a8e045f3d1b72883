package client

import (
	"context"
	"errors"
	"syscall"

	"github.com/realmfs/realmfs/client/internal/metacache"
	"github.com/realmfs/realmfs/client/internal/objectmap"
	"github.com/realmfs/realmfs/internal/realm"
	"github.com/realmfs/realmfs/internal/wire"
	"github.com/realmfs/realmfs/internal/wire/pb"
)

// intent says what a caller wants with an inode that it asks for.
type intent struct {
	pin      bool
	uncached bool   // The shard must be asked.
	objects  uint32 // How much of the object map, from start.
	start    uint64
	// use is given the inode under Client.mu, while it is still pinned.
	use func(*inode)
}

// stat finds the latest state of an inode.
func (c *Client) stat(ctx context.Context, node Node, want intent) error {
	if done, err := c.statCached(ctx, node, want); done {
		return err
	}
	listings := node.IsDir() && !want.uncached && c.wantsListing(node)
	reply, q, err := inquire(ctx, c, wire.Stat, node, want.pin, func(h *pb.Header) *pb.StatRequest {
		return &pb.StatRequest{Header: h, Snapshot: node.Snapshot, Ino: node.Ino, FirstObject: want.start, Objects: want.objects, Listings: listings}
	})
	if err != nil {
		return err
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	defer c.finish(q)
	file := metacache.File{Inode: reply.Inode}
	if want.objects == objectmap.PageObjects && want.start == 0 {
		file.Objects, file.Mapped = reply.Objects, true
	}
	answer := c.accept(q, reply.Leases)
	answer.File(file)
	answer.Listings(reply.Listings)
	return c.deliver(ctx, node, reply.Inode, reply.Objects, q.stamp, want)
}

// deliver hands an answer to whoever wanted it, with Client.mu held.
func (c *Client) deliver(ctx context.Context, tree Node, record *pb.Inode, objects []*pb.Object, sent stamp, want intent) error {
	n, err := c.learn(ctx, tree, record, sent)
	if err != nil {
		return err
	}
	if want.use != nil {
		want.use(n)
	}
	if want.objects > 0 && n.inUse() {
		n.loadPage(record, sent, want.start, objects)
	}
	return nil
}

// refresh fetches an inode that is in use, with the page of its object map that
// holds an index. It gives up Client.mu meanwhile.
func (c *Client) refresh(ctx context.Context, n *inode, index uint64, uncached bool) error {
	c.mu.Unlock()
	defer c.mu.Lock()
	return c.stat(ctx, n.node, intent{uncached: uncached, objects: objectmap.PageObjects, start: objectmap.PageStart(index)})
}

// lookup finds what a name in an ordinary directory leads to now.
func (c *Client) lookup(ctx context.Context, at Place, want intent) error {
	for backoff := (wire.Backoff{}); ; {
		elsewhere, done, err := c.lookupCached(ctx, at, want)
		if !done {
			elsewhere, err = c.lookupAtShard(ctx, at, want)
		}
		if err != nil || elsewhere == 0 {
			return err
		}
		// If the inode is gone by now, the name may well lead to its replacement.
		err = c.stat(ctx, at.Dir.beside(elsewhere), want)
		if !errors.Is(err, syscall.ESTALE) || at.Dir.Snapshot != 0 {
			return err
		}
		if backoff.Wait(ctx) != nil {
			return interrupted(ctx)
		}
		want.uncached = true
	}
}

// lookupAtShard delivers the inode too, or else returns its number because it lives on another shard.
func (c *Client) lookupAtShard(ctx context.Context, at Place, want intent) (elsewhere uint64, err error) {
	listings := !want.uncached && c.wantsListing(at.Dir)
	reply, q, err := inquire(ctx, c, wire.Lookup, at.Dir, want.pin, func(h *pb.Header) *pb.LookupRequest {
		return &pb.LookupRequest{Header: h, Snapshot: at.Dir.Snapshot, Place: at.encode(), Objects: want.objects, Listings: listings}
	})
	if err != nil {
		return 0, err
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	defer c.finish(q)
	answer := c.accept(q, reply.Leases)
	answer.Listings(reply.Listings)
	answer.Name(at.Dir.Ino, at.Name, reply.Entry)
	answer.File(metacache.File{Inode: reply.Dir})
	answer.File(metacache.File{Inode: reply.Inode, Objects: reply.Objects, Mapped: reply.Mapped})
	if reply.Dir != nil {
		c.absorb(c.inode(at.Dir), reply.Dir, q.stamp)
	}
	if err := c.noteName(at, reply.Entry.GetIno(), q.stamp); err != nil || reply.Inode == nil {
		return reply.Entry.GetIno(), err
	}
	return 0, c.deliver(ctx, at.Dir, reply.Inode, reply.Objects, q.stamp, want)
}

// noteName keeps the hint of what a name leads to, and gives ENOENT for inode 0.
func (c *Client) noteName(at Place, ino uint64, sent stamp) error {
	if ino == 0 {
		delete(c.names, at.key())
		return syscall.ENOENT
	}
	c.remember(at.key(), at.Dir.beside(ino), sent)
	return nil
}

// Exists asks a shard whether a node is still there. It says yes if it cannot tell.
func (c *Client) Exists(ctx context.Context, node Node) bool {
	node.SnapDir = false
	return !errors.Is(c.stat(ctx, node, intent{uncached: true}), syscall.ESTALE)
}

// HasSubtrees reports whether Config.Credential is limited to subtrees below the root. If so,
// ESTALE may also mean that a node is outside them at present.
func (c *Client) HasSubtrees() bool { return c.sockets != nil && c.sockets.HasSubtrees() }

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
	case at.Dir.SnapDir:
		return c.lookupSnapshot(ctx, at)
	}
	err = c.lookup(ctx, at, intent{use: func(n *inode) { attr = c.attr(n) }})
	return attr, err
}

// lookupSnapDir needs only the directory's mode and owner to be the latest.
func (c *Client) lookupSnapDir(ctx context.Context, dir Node) (Attr, error) {
	fresh, err := c.confirmPlace(ctx, dir)
	if err != nil {
		return Attr{}, err
	}
	return c.Stat(ctx, Node{Ino: dir.Ino, SnapDir: true}, fresh)
}

// inspect shows an inode to a function, under Client.mu.
func (c *Client) inspect(ctx context.Context, node Node, fresh Freshness, use func(*inode)) error {
	node.SnapDir = false
	if fresh == Recent {
		c.mu.Lock()
		n := c.inodes[node]
		recent := c.isRecent(n)
		if recent {
			use(n)
		}
		c.mu.Unlock()
		if recent {
			return nil
		}
	}
	return c.stat(ctx, node, intent{use: use})
}

// Stat returns a node's attributes. A .snap has those of its directory.
func (c *Client) Stat(ctx context.Context, node Node, fresh Freshness) (attr Attr, err error) {
	err = c.inspect(ctx, node, fresh, func(n *inode) { attr = c.attr(n) })
	if err == nil && node.SnapDir {
		attr.Node, attr.Size = node, 0
	}
	return attr, err
}

// StatDir is Stat for a live directory, and says where that is. Its times and link count may
// always be old. The root, and a directory that has been removed, have the zero Place.
func (c *Client) StatDir(ctx context.Context, dir Node, fresh Freshness) (attr Attr, at Place, err error) {
	if fresh == Latest {
		if fresh, err = c.confirmPlace(ctx, dir); err != nil {
			return attr, at, err
		}
	}
	err = c.inspect(ctx, dir, fresh, func(n *inode) {
		if attr = c.attr(n); len(n.record.Parents) > 0 {
			at = Place{Node{Ino: n.record.Parents[0]}, string(n.record.Name)}
		}
	})
	return attr, at, err
}

// HasPlaceLease reports whether the latest StatDir of a directory is likely to need no shard.
func (c *Client) HasPlaceLease(dir Node) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.meta.Placed(dir.cacheID()) != nil
}

// Readlink returns the target of a symbolic link.
func (c *Client) Readlink(ctx context.Context, node Node) (string, error) {
	var record *pb.Inode
	if err := c.inspect(ctx, node, Recent, func(n *inode) { record = n.record }); err != nil {
		return "", err
	}
	if record.Mode&syscall.S_IFMT != syscall.S_IFLNK {
		return "", syscall.EINVAL
	}
	return string(record.Target), nil
}
