package tree

import (
	"context"

	"github.com/realmfs/realmfs/client/internal/metacache"
	"github.com/realmfs/realmfs/client/internal/objectmap"
	"github.com/realmfs/realmfs/internal/wire/pb"
)

// These answer reads from the metadata cache. Each reports whether it is done. If it is not, the
// caller asks a shard.

// consult runs find until it fails, or a read may use what it has found. It renews the leases if that is what it takes.
func (t *Tree[I]) consult(ctx context.Context, r reading, find func() (metacache.Origin, bool)) (found bool, err error) {
	for t.host.Err() == nil {
		from, found := find()
		if !found {
			return false, nil
		} else if t.mayUse(r, from.Source) {
			t.noteUse(r, from)
			return true, nil
		} else if r.walk == nil && t.LacksTerm(from.Source) {
			return false, nil // No renewal would help.
		}
		if err := t.renew(ctx, from.Source, r.walk); err != nil {
			return false, err
		}
	}
	return false, t.host.Err()
}

// cachedFile returns nil unless the cache has all that a caller wants of an inode.
func (t *Tree[I]) cachedFile(id ID, want Intent[I]) *metacache.File {
	file := t.cache.File(id)
	if file == nil || want.Uncached || want.of(file).Objects > 0 && (!file.Mapped || want.start >= objectmap.PageObjects) {
		return nil
	}
	return file
}

// of leaves the map of a file that this client has just changed to the first read. rsync opens each file only to set its mode.
func (want Intent[I]) of(file *metacache.File) Intent[I] {
	if want.Pin && file.Own {
		want.Objects = 0
	}
	return want
}

func (t *Tree[I]) statCached(ctx context.Context, id ID, want Intent[I]) (done bool, err error) {
	began := t.beginReading(ctx)
	if began.walk.hasFound(id) && !want.Pin && !want.Uncached && want.Objects == 0 && t.UseIfRecent(id, want.Use) {
		return true, nil
	}
	var file *metacache.File
	found, err := t.consult(ctx, began, func() (metacache.Origin, bool) {
		file = t.cachedFile(id, want)
		return t.cache.OriginOf(file), file != nil
	})
	if !found {
		return err != nil, err
	}
	return true, t.deliver(ctx, id, file.Inode, file.Objects, began.Stamp, want.of(file))
}

// lookupCached returns what lookupAtShard would.
func (t *Tree[I]) lookupCached(ctx context.Context, at Name, want Intent[I]) (elsewhere uint64, done bool, err error) {
	if want.Uncached {
		return 0, false, nil
	}
	began := t.beginReading(ctx)
	t.prefetch(ctx, at)
	var ino, tag uint64
	found, err := t.consult(ctx, began, func() (from metacache.Origin, known bool) {
		ino, tag, from, known = t.cache.Name(at.Dir, at.Name)
		return from, known && t.cache.HasDir(at.Dir, want.dirTag)
	})
	if !found {
		return 0, err != nil, err
	}
	want.noteEntry(foundName{tag: tag, isCached: true})
	if err := t.noteName(at, ino, began.Stamp); err != nil {
		return 0, true, err
	}
	id := at.Dir.Beside(ino)
	file := t.cachedFile(id, want)
	if file != nil && t.mayUse(began, t.cache.OriginOf(file).Source) {
		t.noteUse(began, t.cache.OriginOf(file))
		return 0, true, t.deliver(ctx, id, file.Inode, file.Objects, began.Stamp, want.of(file))
	}
	if id.IsDir() && id.Snapshot == 0 && !want.Pin {
		if t.usePlaced(ctx, id, began, want.Use) {
			return 0, true, nil
		}
	}
	// One call gives the name and the inode as of one moment, if they are on one shard.
	return ino, id.IsDir() || id.Shard() != at.Dir.Shard(), nil
}

// prefetch fetches the next page of a directory in which names keep being missed.
func (t *Tree[I]) prefetch(ctx context.Context, at Name) {
	if _, _, _, known := t.cache.Name(at.Dir, at.Name); known || t.sparesPage(at.Dir) {
		return
	}
	after, worthAPage := t.cache.NextPage(at.Dir, at.Name)
	if worthAPage {
		_, _, _ = t.fetchPage(ctx, at.Dir, after, DefaultListLimit, at.Dir.Snapshot != 0) // The lookup meets any error itself.
	}
}

// StatPlace shows a live directory to a function, with its latest name, parent, mode and owner.
// Under a place lease, its times and link count may be old.
func (t *Tree[I]) StatPlace(ctx context.Context, dir ID, use func(I)) error {
	if t.usePlaced(ctx, dir, t.beginReading(ctx), use) {
		return nil
	}
	return t.Stat(ctx, dir, Intent[I]{Use: use})
}

// usePlaced is StatPlace for a directory under a place lease. If it fails, the stat that follows meets any error itself.
func (t *Tree[I]) usePlaced(ctx context.Context, dir ID, began reading, use func(I)) bool {
	if t.needsTimes(dir, began) || began.walk.hasFound(dir) {
		return false // The whole record is needed, or is at hand.
	}
	record, _ := t.placed(ctx, dir, began)
	if record == nil {
		return false
	}
	n := t.Inode(dir)
	taken := t.Absorb(n, record, Stamp{Era: began.Era}) // This makes the record no more recent than it is.
	if !taken || t.needsTimes(dir, began) {
		return false
	}
	use(n)
	return true
}

// needsTimes reports whether the times that the table has of a directory may be too old for a read.
func (t *Tree[I]) needsTimes(dir ID, r reading) bool {
	if r.walk != nil && r.walk.SkipsTimes {
		return false
	}
	n, known := t.inodes[dir]
	return t.config.Term == 0 || !known || !n.committed().IsRecent()
}

// ConfirmDir reports whether a live directory is still there, if the cache can tell. If so, the
// host has had an answer of the directory's shard that is as fresh as a read must be.
func (t *Tree[I]) ConfirmDir(ctx context.Context, dir ID) (isThere bool, err error) {
	began := t.beginReading(ctx)
	if n, known := t.inodes[dir]; known && began.walk.hasFound(dir) {
		return n.committed().record.GetLinks() > 0, nil
	}
	record, err := t.placed(ctx, dir, began)
	return record != nil, err
}

// placed returns a live directory's record under a place lease that a read may use, or nil.
func (t *Tree[I]) placed(ctx context.Context, dir ID, began reading) (record *pb.Inode, _ error) {
	leased, err := t.consult(ctx, began, func() (from metacache.Origin, _ bool) {
		record, from = t.cache.Placed(dir)
		return from, record != nil
	})
	if !leased {
		return nil, err
	}
	return record, nil
}

// listCached returns no page unless it is done.
func (t *Tree[I]) listCached(ctx context.Context, dir ID, after string, limit int, inodes bool) (*pb.ListReply, Stamp, error) {
	began, page := t.beginReading(ctx), &pb.ListReply{}
	found, err := t.consult(ctx, began, func() (from metacache.Origin, known bool) {
		file := t.cache.File(dir)
		if file == nil {
			return from, false
		}
		page.Dir = file.Inode
		page.Entries, page.More, known = t.cache.Listing(dir, after, limit)
		return t.cache.OriginOf(file), known
	})
	if !found {
		return nil, began.Stamp, err
	}
	for i := 0; inodes && i < len(page.Entries); i++ {
		id := dir.Beside(page.Entries[i].Ino)
		file := t.cache.File(id)
		if file != nil && t.mayUse(began, t.cache.OriginOf(file).Source) {
			page.Inodes = append(page.Inodes, file.Inode)
		}
	}
	return page, began.Stamp, nil
}
