package client

import (
	"context"
	"errors"
	"syscall"

	"golang.org/x/sync/errgroup"

	"github.com/realmfs/realmfs/client/internal/tree"
	"github.com/realmfs/realmfs/internal/realm"
	"github.com/realmfs/realmfs/internal/wire"
)

const maxParallelStats = 16

// Entry is a name in a listing.
type Entry struct {
	Name string
	Node Node
	Type uint32 // The S_IFMT bits.
	Attr *Attr  // If asked for, and neither removed meanwhile nor lost.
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
func (c *Client) List(ctx context.Context, dir Node, after string, limit int, attrs bool) (Page, error) {
	page, err := c.ListNames(ctx, dir, after, limit, attrs)
	if err != nil || dir.ReadOnly() {
		return page, err
	}
	if err := c.fillTags(ctx, dir, page.Entries, attrs); err != nil {
		return page, err
	}
	page.Parent, err = c.tagged(ctx, page.Parent)
	return page, err
}

// fillTags looks up the names that are stored without a tag. They may be from the cache, and their numbers another inode's by now (see tree.LookupMeant).
// A name that has since been given to another inode counts as gone, or the page would mix two states.
func (c *Client) fillTags(ctx context.Context, dir Node, entries []Entry, attrs bool) error {
	var group errgroup.Group
	group.SetLimit(maxParallelStats)
	for i := range entries {
		if entry := &entries[i]; entry.Node.Tag == 0 {
			group.Go(func() error {
				attr, err := c.Lookup(ctx, Place{Dir: dir, Name: entry.Name})
				if errors.Is(err, syscall.ENOENT) || errors.Is(err, syscall.ESTALE) || err == nil && attr.Node.Ino != entry.Node.Ino {
					entry.Node.Tag, entry.Attr = goneTag, nil
					return nil
				}
				if entry.Node, entry.Type = attr.Node, attr.Mode&syscall.S_IFMT; attrs {
					entry.Attr = &attr
				}
				return err
			})
		}
	}
	return group.Wait()
}

// ListNames is List for a caller that keeps no Nodes of the entries or the parent, which may lack
// their Tags. Unless it asks for attributes, it needs only the directory's own shard.
func (c *Client) ListNames(ctx context.Context, dir Node, after string, limit int, attrs bool) (page Page, err error) {
	if !dir.IsDir() {
		return Page{}, syscall.ENOTDIR
	}
	if dir.SnapDir {
		page, err = c.listSnapshots(ctx, dir, after, limit)
	} else {
		if limit <= 0 {
			limit = tree.DefaultListLimit
		}
		page, err = c.list(ctx, dir, after, limit, attrs)
	}
	if err == nil {
		for _, entry := range page.Entries {
			c.noteFound(entry.Name, entry.Node)
		}
		err = c.refuseIfSetAside(ctx, dir, false)
	}
	if err == nil && attrs {
		err = c.fillAttrs(ctx, page.Entries)
	}
	return page, err
}

// list leaves out the attributes that do not come with the listing. It takes Client.mu.
func (c *Client) list(ctx context.Context, dir Node, after string, limit int, attrs bool) (Page, error) {
	page, found := Page{Parent: dir}, map[uint64]*Attr{}
	var useEntry func(*inode)
	if attrs {
		useEntry = func(n *inode) { found[n.ID().Ino] = new(c.attr(n)) }
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	listing, err := c.tree.List(ctx, dir.id(), after, limit, func(n *inode) { page.Dir = c.attr(n) }, useEntry)
	if err != nil {
		return Page{}, err
	} else if !dir.means(listing.Dir) {
		return Page{}, tree.ErrReused
	} else if listing.Dir.Links == 0 && listing.Dir.Voided == uint64(realm.Forever) {
		return Page{}, syscall.ESTALE // A rollback has taken it away, and neither state has it empty.
	}
	page.Entries, page.More, page.RolledBack = make([]Entry, len(listing.Entries)), listing.More, listing.Dir.RolledBack
	if parents := listing.Dir.Parents; len(parents) > 0 {
		page.Parent = dir.beside(parents[0])
	}
	for i, e := range listing.Entries {
		entry := &page.Entries[i]
		if *entry = (Entry{Name: string(e.Name), Node: dir.beside(e.Ino), Type: e.Type}); dir.Snapshot == 0 {
			entry.Node.Tag = e.Tag
		}
		if attr := found[e.Ino]; attr != nil && !wire.TagsDiffer(entry.Node.Tag, attr.Node.Tag) {
			entry.Attr = attr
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
				} else if errors.Is(err, syscall.ESTALE) || entry.Node.Snapshot != 0 && errors.Is(err, syscall.EIO) { // That is lost from remains.
					return nil
				}
				return err
			})
		}
	}
	return group.Wait()
}
