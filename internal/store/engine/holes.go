package engine

import (
	"cmp"
	"context"
	"errors"
	"io"
	"io/fs"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/realmfs/realmfs/internal/process/durable"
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
	live, complete := e.liveRecords(id)
	holes, total := holesBetween(live, info.Size())
	if !complete || total-max(info.Size()-size, 0) < enough {
		return false
	}
	// As before a removal, neither a crash nor a reader may still need what was found dead.
	if e.countPunch(ctx) != nil || s.readers.Load() > 0 {
		return false
	}
	return e.makeHoles(id, holes) >= enough
}

// liveRecords returns the records that the index needs of a segment, in order.
// The list is complete only if it accounts for all that the index has counted in that segment.
func (e *Engine) liveRecords(segment segmentID) (live []span, complete bool) {
	ids, err := e.blobsOf(segment)
	if err != nil {
		return nil, false
	}
	var footprint int64
	for _, id := range ids {
		b, err := get(e, e.db, blobKey(id), decodeBlob)
		if err != nil {
			return nil, false
		}
		if b != nil && b.at.segment() == segment {
			live = append(live, span{b.at.offset(), b.dataEnd()})
			footprint += b.footprint()
		}
	}
	slices.SortFunc(live, func(a, b span) int { return cmp.Compare(a.start, b.start) })
	e.mu.RLock()
	defer e.mu.RUnlock()
	return live, footprint >= e.segments[segment].footprint()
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
	size := e.uncompressedSize(id, info)
	_ = e.update(func(c *change) { // A failure stops the engine.
		s := e.segments[id]
		freed = s.size - max(size, min(s.footprint(), s.size))
		s.size -= freed
		e.catalog.update(id, s)
		c.saveSize(id, s)
	})
	e.space.took(-freed)
	return freed
}

// countPunch makes the index durable before holes are made. An earlier state of the index, which pebble opens without
// a word if its manifest is damaged, may need the dead records for its replay. So both the index and a file count the punches.
func (e *Engine) countPunch(ctx context.Context) error {
	count, err := get(e, e.db, []byte(punchesKey), decodeNumber)
	if err != nil {
		return err
	}
	next := appendVarints(nil, count+1)
	if err := e.update(func(c *change) { c.set([]byte(punchesKey), next) }); err != nil {
		return err
	}
	if err := e.checkpoint(ctx); err != nil {
		return err
	}
	return durable.WriteFile(e.config.FS, e.config.Dir, punchesFile, next)
}

// checkPunches has the index rebuilt if it is older than the latest holes.
func (e *Engine) checkPunches(rebuilding bool) error {
	file, err := e.config.FS.Open(e.path(punchesFile))
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	defer file.Close()
	// A damaged file says nothing against the index, and the next punch replaces it.
	data, _ := io.ReadAll(io.LimitReader(file, pageSize))
	made, _ := decodeNumber(data)
	if rebuilding {
		return e.update(func(c *change) { c.set([]byte(punchesKey), appendVarints(nil, made)) })
	}
	known, err := get(e, e.db, []byte(punchesKey), decodeNumber)
	if err == nil && known < made {
		return e.damagedIndex(errors.New("it is older than the holes in the segments"))
	}
	return err
}
