package engine

import (
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"slices"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/realmfs/realmfs/internal/process/durable"
)

// A rebuild cannot follow the log's order, as a replay does. Compaction moves a blob
// behind the versions that share it, and the version that brought it may be long gone.
// So it enters every blob first, with one user of its own, then every version, and then
// takes its own users away. Versions that were dropped come back, for the owner to drop again.

// skippedSegments is how many numbers a rebuild leaves out. A record in a side segment may name a blob
// of a later segment that is gone, and may be one that this rebuild cannot read. Were that number given
// out again, the next rebuild would take the new blob for the old. The log would have to grow by
// a terabyte, or by 256 times the store's capacity, during one compaction to get so far ahead.
const skippedSegments = 1 << 14

// prepareRebuild reports whether the index must be rebuilt, and if so clears the way. A
// file says so until the new index is durable, since half of one would pass for whole.
func (e *Engine) prepareRebuild() (bool, error) {
	disk := e.config.FS
	names, err := disk.List(e.config.Dir)
	if err != nil {
		return false, err
	}
	if slices.Contains(names, rebuildingFile) {
		return true, disk.RemoveAll(e.indexPath())
	}
	if files, err := e.indexFiles(e.indexPath()); err != nil || files != nil {
		return false, err
	}
	if files, err := disk.List(e.path(segmentsDir)); err != nil || !slices.ContainsFunc(files, namesSegment) {
		return false, err
	}
	e.config.Log.Warn("rebuilding the index from the segments", "cause", "there is none in "+e.indexPath())
	return true, e.discardIndex()
}

// namesManifest is true of the file without which pebble would start an empty index.
func namesManifest(name string) bool { return strings.HasPrefix(name, "marker.manifest.") }

func namesSegment(name string) bool { return strings.HasSuffix(name, ".seg") }

// discardIndex has the next Open rebuild the index.
func (e *Engine) discardIndex() error {
	if err := e.mark(e.config.Dir, rebuildingFile); err != nil {
		return err
	}
	return e.config.FS.RemoveAll(e.indexPath())
}

// mark makes an empty or a tiny file, which even a full disk has room for once the ballast is gone.
func (e *Engine) mark(dir, name string, contents ...byte) error {
	create := func() error {
		file, err := e.config.FS.Create(e.config.FS.PathJoin(dir, name), vfs.WriteCategoryUnspecified)
		if err != nil {
			return err
		}
		if len(contents) > 0 {
			_, err = file.Write(contents)
		}
		return errors.Join(err, file.Sync(), file.Close(), durable.SyncDir(e.config.FS, dir))
	}
	err := create()
	if outOfSpace(err) && e.ranOut() {
		return create()
	}
	return err
}

// rebuild fills an empty index from the segments.
func (e *Engine) rebuild() error {
	if err := e.beWary(); err != nil {
		return err
	}
	ids := slices.Sorted(maps.Keys(e.segments))
	unsound := map[blobID]bool{}
	for _, id := range ids {
		e.segments[id].unread = false
		e.catalog.update(id, e.segments[id])
		if err := e.walk(placeAt(id, 0), true, func(c *change, f found) { c.holdBlob(f, unsound) }); err != nil {
			return err
		}
	}
	for _, id := range ids {
		err := e.walk(placeAt(id, 0), false, func(c *change, f found) { c.enterVersion(f, unsound) })
		if err != nil {
			return err
		}
	}
	if err := e.update(func(*change) { e.head.next = placeAt(segmentID(e.newest.Add(skippedSegments)), 0) }); err != nil {
		return err
	}
	for _, id := range ids {
		if err := e.letGoOfBlobs(id); err != nil {
			return err
		}
	}
	if err := e.checkpoint(e.stopped); err != nil {
		return err
	}
	for _, id := range ids {
		if !e.segments[id].unread {
			if err := e.config.FS.Remove(e.segmentPath(id) + unreadSuffix); err != nil && !errors.Is(err, fs.ErrNotExist) {
				return err
			}
		}
	}
	if err := e.config.FS.Remove(e.path(rebuildingFile)); err != nil {
		return fmt.Errorf("ending the rebuild: %w", err)
	}
	return durable.SyncDir(e.config.FS, e.config.Dir)
}

// holdBlob enters a record's blob, unless a better copy is there: a sound one, or else one
// with more blocks. An unsound blob is entered too, since its other blocks may be the last.
func (c *change) holdBlob(f found, unsound map[blobID]bool) {
	id := f.blobID(f.at)
	if f.present == 0 {
		return
	}
	if old := c.blob(id); old != nil {
		wasSound, hadMore := !unsound[id], old.present != f.present && old.present.covers(f.present)
		if wasSound && !f.sound || wasSound == f.sound && hadMore {
			return
		}
		c.account(old, -1)
		c.delete(movedKey(old.at.segment(), id))
	}
	if delete(unsound, id); !f.sound {
		unsound[id] = true
	}
	c.addBlob(id, f.blob(f.at, f.header))
	c.use(c.blobs[id], f.present, +1)
}

// enterVersion takes the latest description of a version whose blobs are all there,
// unless an earlier one has sounder blobs.
func (c *change) enterVersion(f found, unsound map[blobID]bool) {
	r := f.record
	if r.layout == nil {
		return
	}
	if r.layout.own(f.blobID(f.at)); c.namesRepeatedID(f) {
		return
	}
	r.layout.marks = 0
	if slices.ContainsFunc(r.layout.extents, func(x extent) bool { return unsound[x.blob] }) {
		if old := c.version(r.id); old != nil && old.marks&markDamaged == 0 {
			return
		}
		r.layout.marks = markDamaged
	}
	if r.layout.complete(c.blob) {
		c.enter(r.id, r.layout)
	}
}

// namesRepeatedID is for the disks of early releases, whose rebuilds skipped no numbers. A record names blobs that
// are later than itself only after a repair of its version, and the latest is then that repair's.
func (c *change) namesRepeatedID(f found) bool {
	var latest blobID
	for _, x := range f.layout.extents {
		latest = max(latest, x.blob)
	}
	b := c.blob(latest)
	return place(latest) > f.at && b != nil && b.origin != f.id
}

// letGoOfBlobs takes away the users that holdBlob gave to the blobs of a segment.
func (e *Engine) letGoOfBlobs(segment segmentID) error {
	ids, err := e.blobsOf(segment)
	if err != nil {
		return err
	}
	for few := range slices.Chunk(ids, 256) {
		err := e.update(func(c *change) {
			for _, id := range few {
				if b := c.blob(id); b != nil && b.at.segment() == segment {
					c.use(b, b.present, -1)
				}
			}
		})
		if err != nil {
			return err
		}
	}
	return nil
}
