package engine

import (
	"cmp"
	"context"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// minHole keeps the file system's free space from being cut into small pieces.
const minHole = 256 << 10

// span is a range of a segment's file.
type span struct{ start, end int64 }

// reclaim frees a segment's garbage. A nearly full store cannot wait until half of a segment is dead,
// and would copy up to 19 bytes for each that it frees. So it first tries to punch holes.
func (e *Engine) reclaim(ctx context.Context, victim segmentID, hurry bool) error {
	if e.space.nearlyFull() && e.punch(ctx, victim) {
		return nil
	}
	return e.compact(ctx, victim, hurry)
}

// punch turns a sealed segment's dead records into holes, and reports whether that has freed half of
// its garbage. It reports no error, since compaction then follows, and meets the same one.
func (e *Engine) punch(ctx context.Context, id segmentID) bool {
	e.mu.RLock()
	s := e.segments[id]
	size, footprint := s.size, s.footprint()
	e.mu.RUnlock()
	enough := (size - footprint + 1) / 2
	// Once half of a file's length is dead it is copied after all, or files would shrink and multiply.
	info, err := e.config.FS.Stat(e.segmentPath(id))
	if err != nil || allocated(info) == 0 || footprint < info.Size()/2 {
		return false
	}
	live, err := e.liveRecords(id)
	holes, total := holesBetween(live, info.Size())
	// As before a removal, neither a crash nor a reader may still need what was found dead.
	if err != nil || total-max(info.Size()-size, 0) < enough || e.checkpoint(ctx) != nil || s.readers.Load() > 0 {
		return false
	}
	return e.makeHoles(id, holes) >= enough
}

// liveRecords returns the records that the index needs of a segment, in order.
func (e *Engine) liveRecords(segment segmentID) (live []span, _ error) {
	ids, err := e.blobsOf(segment)
	if err != nil {
		return nil, err
	}
	for _, id := range ids {
		b, err := get(e, e.db, blobKey(id), decodeBlob)
		if err != nil {
			return nil, err
		}
		if b != nil && b.at.segment() == segment {
			live = append(live, span{b.at.offset(), b.dataEnd()})
		}
	}
	slices.SortFunc(live, func(a, b span) int { return cmp.Compare(a.start, b.start) })
	return live, nil
}

// holesBetween returns the whole pages between live records. A rebuild finds a record that starts
// within a page only by way of the one before it, so the gap before such a record stays.
func holesBetween(live []span, length int64) (holes []span, total int64) {
	var start int64
	for _, next := range append(live, span{start: length}) {
		if next.start%pageSize == 0 && next.start-start >= minHole {
			holes, total = append(holes, span{start, next.start}), total+next.start-start
		}
		start = roundUp(next.end)
	}
	return holes, total
}

// makeHoles returns how much the file system has taken back, which is nothing if it has no holes.
func (e *Engine) makeHoles(id segmentID, holes []span) (freed int64) {
	file, err := e.config.FS.OpenReadWrite(e.segmentPath(id), vfs.WriteCategoryUnspecified)
	if err != nil {
		return 0
	}
	defer file.Close()
	for _, hole := range holes {
		punchHole(file, hole)
	}
	info, err := file.Stat()
	if err != nil {
		return 0
	}
	_ = e.update(func(c *change) { // A failure stops the engine.
		s := e.segments[id]
		freed = s.size - s.taken(info)
		s.size -= freed
		e.catalog.update(id, s)
		c.saveSize(id, s)
	})
	e.space.took(-freed)
	return freed
}
