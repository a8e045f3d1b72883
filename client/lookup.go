package client

import (
	"context"
	"errors"
	"syscall"

	"golang.org/x/sync/errgroup"

	"github.com/realmfs/realmfs/client/internal/objectmap"
	"github.com/realmfs/realmfs/internal/realm"
	"github.com/realmfs/realmfs/internal/wire"
	"github.com/realmfs/realmfs/internal/wire/pb"
)

const (
	defaultListLimit = 1024
	maxParallelStats = 16
)

// intent says what a caller wants with an inode that it asks for.
type intent struct {
	pin     bool
	objects uint32 // How much of the object map, from start.
	start   uint64
	// use is given the inode under Client.mu, while it is still pinned.
	use func(*inode)
}

// stat asks a shard for an inode.
func (c *Client) stat(ctx context.Context, node Node, want intent) error {
	reply, q, err := inquire(ctx, c, wire.Stat, node, want.pin, func(h *pb.Header) *pb.StatRequest {
		return &pb.StatRequest{
			Header: h, Snapshot: node.Snapshot, Ino: node.Ino,
			FirstObject: want.start, Objects: want.objects,
		}
	})
	if err != nil {
		return err
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	defer c.finish(q)
	return c.deliver(ctx, node, reply.Inode, reply.Objects, q, want)
}

// deliver hands an answer to whoever wanted it, with Client.mu held.
func (c *Client) deliver(ctx context.Context, tree Node, record *pb.Inode, objects []*pb.Object, q query, want intent) error {
	n, err := c.learn(ctx, tree, record, q.stamp)
	if err != nil {
		return err
	}
	if want.use != nil {
		want.use(n)
	}
	if want.objects > 0 && n.inUse() {
		n.loadPage(record, q.stamp, want.start, objects)
	}
	return nil
}

// refresh fetches an inode that is in use, with the page of its object map that
// holds an index. It gives up Client.mu meanwhile.
func (c *Client) refresh(ctx context.Context, n *inode, index uint64) error {
	c.mu.Unlock()
	defer c.mu.Lock()
	return c.stat(ctx, n.node, intent{objects: objectmap.PageObjects, start: objectmap.PageStart(index)})
}

// lookup asks a shard for a name in an ordinary directory, and then for its inode
// if that lives on another.
func (c *Client) lookup(ctx context.Context, at Place, want intent) error {
	for backoff := (wire.Backoff{}); ; {
		reply, q, err := inquire(ctx, c, wire.Lookup, at.Dir, want.pin, func(h *pb.Header) *pb.LookupRequest {
			return &pb.LookupRequest{Header: h, Snapshot: at.Dir.Snapshot, Place: at.encode(), Objects: want.objects}
		})
		if err != nil {
			return err
		}
		c.mu.Lock()
		if reply.Entry == nil {
			delete(c.names, at.key())
			err = syscall.ENOENT
		} else {
			c.remember(at.key(), at.Dir.beside(reply.Entry.Ino), q.stamp)
		}
		if reply.Inode != nil {
			err = c.deliver(ctx, at.Dir, reply.Inode, reply.Objects, q, want)
		}
		c.finish(q)
		c.mu.Unlock()
		if err != nil || reply.Inode != nil {
			return err
		}
		// If the inode is gone by now, the name may well lead to its replacement.
		err = c.stat(ctx, at.Dir.beside(reply.Entry.Ino), want)
		if !errors.Is(err, syscall.ESTALE) || at.Dir.Snapshot != 0 {
			return err
		}
		if backoff.Wait(ctx) != nil {
			return interrupted(ctx)
		}
	}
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
		return c.Stat(ctx, Node{Ino: at.Dir.Ino, SnapDir: true}, Latest)
	case at.Dir.SnapDir:
		return c.lookupSnapshot(ctx, at)
	}
	err = c.lookup(ctx, at, intent{use: func(n *inode) { attr = c.attr(n) }})
	return attr, err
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

// Entry is a name in a listing.
type Entry struct {
	Name string
	Node Node
	Type uint32 // The S_IFMT bits.
	Attr *Attr  // If asked for, and not removed meanwhile.
}

// Page is a part of a listing.
type Page struct {
	Entries []Entry
	More    bool
	Dir     Attr
	Parent  Node
}

// List returns the latest names after the given one, in byte order, without "."
// and "..". It may return fewer than the limit, for which 0 picks a default.
func (c *Client) List(ctx context.Context, dir Node, after string, limit int, attrs bool) (page Page, err error) {
	if !dir.IsDir() {
		return Page{}, syscall.ENOTDIR
	}
	if limit <= 0 {
		limit = defaultListLimit
	}
	if dir.SnapDir {
		page, err = c.listSnapshots(ctx, dir, after, limit)
	} else {
		page, err = c.list(ctx, dir, after, limit, attrs)
	}
	if err == nil && attrs {
		err = c.fillAttrs(ctx, page.Entries)
	}
	return page, err
}

func (c *Client) list(ctx context.Context, dir Node, after string, limit int, attrs bool) (Page, error) {
	reply, q, err := inquire(ctx, c, wire.List, dir, false, func(h *pb.Header) *pb.ListRequest {
		return &pb.ListRequest{
			Header: h, Snapshot: dir.Snapshot, Dir: dir.Ino, After: []byte(after),
			Limit: uint32(min(limit, maxCached/4)), Inodes: attrs,
		}
	})
	if err != nil {
		return Page{}, err
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	n, err := c.learn(ctx, dir, reply.Dir, q.stamp)
	if err != nil {
		return Page{}, err
	}
	page := Page{Entries: make([]Entry, len(reply.Entries)), More: reply.More, Dir: c.attr(n), Parent: dir}
	if parents := reply.Dir.Parents; len(parents) > 0 {
		page.Parent = dir.beside(parents[0])
	}
	found := make(map[uint64]*Attr, len(reply.Inodes))
	for _, record := range reply.Inodes {
		if n := c.inode(dir.beside(record.Ino)); c.absorb(n, record, q.stamp) {
			found[record.Ino] = new(c.attr(n))
		}
	}
	for i, e := range reply.Entries {
		entry := Entry{Name: string(e.Name), Node: dir.beside(e.Ino), Type: e.Type, Attr: found[e.Ino]}
		if page.Entries[i] = entry; attrs {
			c.remember(name{dir, entry.Name}, entry.Node, q.stamp)
		}
	}
	return page, nil
}

// fillAttrs asks for the inodes that did not come with a listing.
func (c *Client) fillAttrs(ctx context.Context, entries []Entry) error {
	var group errgroup.Group
	group.SetLimit(maxParallelStats)
	for i := range entries {
		if entry := &entries[i]; entry.Attr == nil {
			group.Go(func() error {
				attr, err := c.Stat(ctx, entry.Node, Latest)
				if err == nil {
					entry.Attr = &attr
				} else if errors.Is(err, syscall.ESTALE) {
					return nil
				}
				return err
			})
		}
	}
	return group.Wait()
}
