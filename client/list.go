package client

import (
	"context"
	"errors"
	"syscall"

	"golang.org/x/sync/errgroup"

	"github.com/realmfs/realmfs/internal/wire"
	"github.com/realmfs/realmfs/internal/wire/pb"
)

const (
	defaultListLimit = 1024
	maxParallelStats = 16
)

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
	// RolledBack differs between two pages if a rollback has switched the directory's names
	// between them. Such pages belong to no one state.
	RolledBack uint64
}

// List returns the latest names after the given one, in byte order, without "."
// and "..". It may return fewer than the limit, for which 0 picks a default.
func (c *Client) List(ctx context.Context, dir Node, after string, limit int, attrs bool) (page Page, err error) {
	if !dir.IsDir() {
		return Page{}, syscall.ENOTDIR
	}
	if dir.SnapDir {
		page, err = c.listSnapshots(ctx, dir, after, limit)
	} else {
		if limit <= 0 {
			limit = defaultListLimit
		}
		page, err = c.list(ctx, dir, after, limit, attrs)
	}
	if err == nil && attrs {
		err = c.fillAttrs(ctx, page.Entries)
	}
	return page, err
}

func (c *Client) list(ctx context.Context, dir Node, after string, limit int, attrs bool) (Page, error) {
	if page, done, err := c.listCached(ctx, dir, after, limit, attrs); done {
		return page, err
	}
	reply, q, err := c.fetchPage(ctx, dir, after, limit, attrs)
	if err != nil {
		return Page{}, err
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.pageOf(ctx, dir, reply, q.stamp, attrs)
}

// fetchPage asks a shard for a page, and caches what it may.
func (c *Client) fetchPage(ctx context.Context, dir Node, after string, limit int, inodes bool) (*pb.ListReply, query, error) {
	reply, q, err := inquire(ctx, c, wire.List, dir, false, func(h *pb.Header) *pb.ListRequest {
		return &pb.ListRequest{
			Header: h, Snapshot: dir.Snapshot, Dir: dir.Ino, After: []byte(after),
			Limit: uint32(min(limit, maxCached/4)), Inodes: inodes,
		}
	})
	if err != nil {
		return nil, q, err
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	defer c.finish(q)
	c.accept(q, reply.Leases).Page(after, reply)
	return reply, q, nil
}

// pageOf turns a listing into a page, with Client.mu held.
func (c *Client) pageOf(ctx context.Context, dir Node, listing *pb.ListReply, sent stamp, attrs bool) (Page, error) {
	n, err := c.learn(ctx, dir, listing.Dir, sent)
	if err != nil {
		return Page{}, err
	}
	page := Page{Entries: make([]Entry, len(listing.Entries)), More: listing.More, Dir: c.attr(n), Parent: dir, RolledBack: listing.Dir.RolledBack}
	if parents := listing.Dir.Parents; len(parents) > 0 {
		page.Parent = dir.beside(parents[0])
	}
	for i, e := range listing.Entries {
		page.Entries[i] = Entry{Name: string(e.Name), Node: dir.beside(e.Ino), Type: e.Type}
	}
	if !attrs {
		return page, nil
	}
	found := make(map[uint64]*Attr, len(listing.Inodes))
	for _, record := range listing.Inodes {
		if n := c.inode(dir.beside(record.Ino)); c.absorb(n, record, sent) {
			found[record.Ino] = new(c.attr(n))
		}
	}
	for i := range page.Entries {
		page.Entries[i].Attr = found[page.Entries[i].Node.Ino]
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
