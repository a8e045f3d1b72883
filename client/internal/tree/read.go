package tree

import (
	"context"
	"errors"
	"syscall"

	"github.com/realmfs/realmfs/client/internal/metacache"
	"github.com/realmfs/realmfs/client/internal/objectmap"
	"github.com/realmfs/realmfs/internal/wire"
	"github.com/realmfs/realmfs/internal/wire/pb"
)

// DefaultListLimit is the usual number of entries in a page of a listing.
const DefaultListLimit = 1024

// Intent says what a caller wants with an inode that it asks for.
type Intent[I HostInode] struct {
	Pin      bool
	Uncached bool   // The shard must be asked.
	Objects  uint32 // How much of the object map, from start.
	// Use, if set, is given the inode under the lock, while it is still pinned.
	Use func(I)

	start  uint64
	dirTag uint64     // See LookupMeant,
	entry  *foundName // which sets both.
}

// Stat finds the latest state of an inode.
func (t *Tree[I]) Stat(ctx context.Context, id ID, want Intent[I]) error {
	t.awaitSubtree(ctx, id)
	if done, err := t.statCached(ctx, id, want); done {
		return err
	}
	listings := id.IsDir() && !want.Uncached && t.cache.WantsListing(id)
	ask := t.host.Stat
	if want.Uncached && id.Snapshot != 0 {
		ask = t.host.StatAfresh
	}
	reply, q, err := ask(ctx, id, want.Pin, func(h *pb.Header) *pb.StatRequest {
		return &pb.StatRequest{Header: h, Snapshot: id.Snapshot, Ino: id.Ino, FirstObject: want.start, Objects: want.Objects, Listings: listings}
	})
	if err != nil {
		return err
	}
	defer t.host.Finish(q)
	file := metacache.File{Inode: reply.Inode}
	if want.Objects == objectmap.PageObjects && want.start == 0 {
		file.Objects, file.Mapped = reply.Objects, true
	}
	answer := t.accept(ctx, q, reply.Leases)
	answer.File(file)
	answer.Listings(reply.Listings)
	return t.deliver(ctx, id, reply.Inode, reply.Objects, q.Stamp, want)
}

// UseIfRecent shows an inode to a function if its record has not expired.
func (t *Tree[I]) UseIfRecent(id ID, use func(I)) bool {
	n, known := t.inodes[id]
	if !known || !n.committed().IsRecent() {
		return false
	}
	use(n)
	return true
}

// Refresh fetches an inode that is in use, with the page of its object map that holds an index.
func (t *Tree[I]) Refresh(ctx context.Context, id ID, index uint64, uncached bool) error {
	return t.Stat(ctx, id, Intent[I]{Uncached: uncached, Objects: objectmap.PageObjects, start: objectmap.PageStart(index)})
}

// deliver hands a record to whoever wanted it. It lies in the same snapshot as near, or is live like that.
func (t *Tree[I]) deliver(ctx context.Context, near ID, record *pb.Inode, objects []*pb.Object, sent Stamp, want Intent[I]) error {
	n, err := t.learn(ctx, near, record, sent)
	if err != nil {
		return err
	}
	if walk := t.walkOf(ctx); walk != nil {
		walk.found = near.Beside(record.Ino)
	}
	if want.Use != nil {
		want.Use(n)
	}
	if want.Objects > 0 && n.InUse() {
		n.committed().LoadPage(record, sent, want.start, objects)
	}
	return nil
}

// learn is Absorb for a caller that must see the record. If that is ahead of the inode's
// uncommitted changes, the answer to a commit is on its way, or the session is over.
func (t *Tree[I]) learn(ctx context.Context, near ID, record *pb.Inode, sent Stamp) (n I, err error) {
	if record == nil {
		return n, syscall.EIO
	}
	for err == nil {
		n = t.Inode(near.Beside(record.Ino))
		if t.Absorb(n, record, sent) {
			break
		}
		if err = t.CheckTag(n, record); err == nil {
			err = t.host.Await(ctx, n.Changed())
		}
	}
	return n, err
}

// Lookup finds what a name in an ordinary directory leads to now. The intent must have a Use.
func (t *Tree[I]) Lookup(ctx context.Context, at Name, want Intent[I]) error {
	t.loadSubtree(ctx, at.Dir, false)
	var backoff wire.Backoff
	for {
		elsewhere, done, err := t.lookupCached(ctx, at, want)
		if !done {
			elsewhere, err = t.lookupAtShard(ctx, at, want)
		}
		if err != nil || elsewhere == 0 {
			return err
		}
		// If the inode is gone by now, the name may well lead to its replacement.
		err = t.Stat(ctx, at.Dir.Beside(elsewhere), want)
		if !errors.Is(err, syscall.ESTALE) || errors.Is(err, ErrReused) || at.Dir.Snapshot != 0 {
			return err
		}
		if err := t.host.Pause(ctx, backoff.Wait); err != nil {
			return err
		}
		want.Uncached = true
	}
}

// lookupAtShard delivers the inode too, or else returns its number because it lives on another shard.
func (t *Tree[I]) lookupAtShard(ctx context.Context, at Name, want Intent[I]) (elsewhere uint64, err error) {
	if done, err := t.lookupEarly(ctx, at, want); done {
		return 0, err
	}
	// A walk that may use the cache of a shard has heard from its leader, which is as good as a term.
	var hasHeard *bool
	if began := t.beginReading(ctx); began.walk != nil {
		hasHeard = new(!want.Uncached && t.mayUse(began, at.Dir.Shard()))
	}
	reply, q, err := t.fetchName(ctx, at, want, hasHeard)
	if err != nil {
		return 0, err
	}
	defer t.host.Finish(q)
	return t.deliverName(ctx, at, want, reply, q)
}

// fetchName asks a shard about a name, and caches what it may. If inTerm is set, it overrules the claim's.
func (t *Tree[I]) fetchName(ctx context.Context, at Name, want Intent[I], inTerm *bool) (*pb.LookupReply, Query, error) {
	listings := !want.Uncached && t.cache.WantsListing(at.Dir)
	reply, q, err := t.host.Lookup(ctx, at.Dir, want.Pin, func(h *pb.Header) *pb.LookupRequest {
		if inTerm != nil && h.Leases != nil {
			h.Leases.InTerm = *inTerm
		}
		place := &pb.Place{Dir: at.Dir.Ino, Name: []byte(at.Name)}
		return &pb.LookupRequest{Header: h, Snapshot: at.Dir.Snapshot, Place: place, DirTag: want.dirTag, Objects: want.Objects, Listings: listings}
	})
	if err != nil {
		return nil, q, err
	}
	answer := t.accept(ctx, q, reply.Leases)
	answer.Listings(reply.Listings)
	answer.File(metacache.File{Inode: reply.Dir})
	answer.Name(at.Dir.Ino, at.Name, reply.Entry)
	answer.File(metacache.File{Inode: reply.Inode, Objects: reply.Objects, Mapped: reply.Mapped})
	return reply, q, nil
}

// deliverName returns what lookupAtShard does.
func (t *Tree[I]) deliverName(ctx context.Context, at Name, want Intent[I], reply *pb.LookupReply, q Query) (elsewhere uint64, _ error) {
	if reply.Dir != nil {
		t.Absorb(t.Inode(at.Dir), reply.Dir, q.Stamp)
	}
	want.noteEntry(foundName{tag: reply.Entry.GetTag()})
	if err := t.noteName(at, reply.Entry.GetIno(), q.Stamp); err != nil || reply.Inode == nil {
		return reply.Entry.GetIno(), err
	}
	return 0, t.deliver(ctx, at.Dir, reply.Inode, reply.Objects, q.Stamp, want)
}

// noteName keeps the hint of what a name leads to, and gives ENOENT for inode 0.
func (t *Tree[I]) noteName(at Name, ino uint64, sent Stamp) error {
	if ino == 0 {
		delete(t.hints, at)
		return syscall.ENOENT
	}
	t.Remember(at, at.Dir.Beside(ino), sent)
	return nil
}

// List returns the latest page of a directory that follows a name, which the caller must not change.
// It shows the directory to useDir. If useEntry is set, it shows that the entries' inodes that came along.
func (t *Tree[I]) List(ctx context.Context, dir ID, after string, limit int, useDir, useEntry func(I)) (*pb.ListReply, error) {
	t.loadSubtree(ctx, dir, true)
	inodes := useEntry != nil
	page, sent, err := t.listCached(ctx, dir, after, limit, inodes)
	if page == nil && err == nil {
		page, sent, err = t.fetchPage(ctx, dir, after, limit, inodes)
	}
	if err == nil {
		err = t.deliver(ctx, dir, page.Dir, nil, sent, Intent[I]{Use: useDir})
	}
	if err != nil || !inodes {
		return page, err
	}
	for _, record := range page.Inodes {
		n := t.Inode(dir.Beside(record.Ino))
		if t.Absorb(n, record, sent) {
			useEntry(n)
		}
	}
	return page, nil
}

// fetchPage asks a shard for a page, and caches what it may.
func (t *Tree[I]) fetchPage(ctx context.Context, dir ID, after string, limit int, inodes bool) (*pb.ListReply, Stamp, error) {
	reply, q, err := t.host.List(ctx, dir, func(h *pb.Header) *pb.ListRequest {
		return &pb.ListRequest{
			TakesPartial: true,
			Header:       h, Snapshot: dir.Snapshot, Dir: dir.Ino, After: []byte(after),
			Limit: uint32(min(limit, maxCached/4)), Inodes: inodes,
		}
	})
	if err != nil {
		return nil, q.Stamp, err
	}
	defer t.host.Finish(q)
	t.accept(ctx, q, reply.Leases).Page(after, reply)
	return reply, q.Stamp, nil
}
