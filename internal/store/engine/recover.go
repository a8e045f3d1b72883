package engine

import (
	"errors"
	"fmt"
	"io"
	"maps"
	"math"
	"slices"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/realmfs/realmfs/internal/durable"
	"github.com/realmfs/realmfs/internal/realm"
)

// recover brings the index up to date with the segments. An empty index starts
// from the first, which rebuilds it.
func (e *Engine) recover() (err error) {
	if e.head, err = get(e, e.db, []byte(headKey), decodeHead); err != nil {
		return err
	}
	if err := e.findSegments(); err != nil {
		return err
	}
	if err := e.loadGroupSizes(); err != nil {
		return err
	}
	// A process that was killed may have left entries that are not durable yet.
	if err := errors.Join(durable.SyncDir(e.config.FS, e.path(segmentsDir)), durable.SyncDir(e.config.FS, e.config.Dir)); err != nil {
		return err
	}
	from, cut := e.head.next, false
	e.newest.Store(uint32(from.segment()))
	for _, id := range slices.Sorted(maps.Keys(e.segments)) {
		segment := e.segments[id]
		e.newest.Store(max(e.newest.Load(), uint32(id)))
		e.space.took(segment.size)
		cut = cut || segment.needed > segment.end
		if start := max(from, placeAt(id, 0)); start < placeAt(id, segment.end) {
			if err := e.replay(start, segment.end); err != nil {
				return fmt.Errorf("replaying %s: %w", e.segmentPath(id), err)
			}
		}
	}
	if cut {
		return e.markCutOff()
	}
	return nil
}

func (e *Engine) findSegments() error {
	fs := e.config.FS
	names, err := fs.List(e.path(segmentsDir))
	if err != nil {
		return err
	}
	for _, name := range names {
		var id segmentID
		if _, err := fmt.Sscanf(name, "%x.seg", &id); err != nil || id == 0 || name != fs.PathBase(e.segmentPath(id)) {
			continue
		}
		info, err := fs.Stat(e.segmentPath(id))
		if err != nil {
			return err
		}
		end := min(info.Size(), math.MaxInt32)
		e.segments[id] = &segment{size: max(end, allocated(info)), end: end, sealed: true, changed: time.Now()}
	}
	return e.scan([]byte{'s'}, []byte{'s' + 1}, func(key, value []byte) (bool, error) {
		d := decoder{rest: key[1:]}
		id := segmentID(bigEndian.Uint32(d.bytes(4)))
		if e.segments[id] == nil {
			e.segments[id] = &segment{sealed: true}
		}
		var err error
		e.segments[id].usage, err = decodeUsage(value)
		return true, errors.Join(err, d.finish())
	})
}

// replay enters the sound records of one segment. What is not sound is a torn
// tail, which nobody was told of, or damage, which repair makes up for.
func (e *Engine) replay(from place, size int64) error {
	file, err := e.config.FS.Open(e.segmentPath(from.segment()))
	if err != nil {
		return err
	}
	defer file.Close()
	// Only what is on the disk may count: the last run may have been killed before
	// its sync, or have seen it fail.
	if err := file.SyncData(); err != nil {
		return err
	}
	forgetCache(file)
	buffer := make([]byte, maxHeader+realm.ObjectSize)
	for offset := from.offset(); offset < size; {
		at := placeAt(from.segment(), offset)
		r, header, sound, err := e.readRecord(file, at, buffer)
		if err != nil {
			return err
		}
		if r == nil {
			offset = roundUp(offset + 1)
			continue
		}
		offset += int64(header + r.size(r.present))
		err = e.update(func(c *change) {
			c.replay(r, at, header, sound)
			e.head.next = placeAt(from.segment(), offset)
		})
		if err != nil {
			return err
		}
	}
	return nil
}

// readRecord returns nil if no record starts here. It is sound if its blocks are.
func (e *Engine) readRecord(file vfs.File, at place, buffer []byte) (r *record, header int, sound bool, err error) {
	read := func(into []byte, offset int64) []byte {
		n, failure := file.ReadAt(into, offset)
		if !errors.Is(failure, io.EOF) && !errors.Is(failure, syscall.EIO) {
			err = failure
		}
		return into[:n]
	}
	r, header, malformed := decodeRecord(read(buffer[:maxHeader], at.offset()), e.config.Salt, at)
	if err != nil || malformed != nil {
		return nil, 0, false, err
	}
	data := read(buffer[:r.size(r.present)], at.offset()+int64(header))
	return r, header, len(data) == r.size(r.present) && r.check(data, r.present), err
}

func (c *change) replay(r *record, at place, header int, sound bool) {
	switch {
	case !sound:
	case r.moved == 0:
		c.put(r, at, header)
	case c.blob(r.moved) != nil:
		// Its old place is still sound. The copy may lack blocks that a later write shares.
	case r.layout != nil && c.version(r.id) == nil:
		c.put(r, at, header) // The first record went with its segment.
	}
}

// markCutOff finds the versions that lay in segments that are short or gone.
func (e *Engine) markCutOff() error {
	for after := (ID{}); ; {
		page, err := e.List(after, LastOf(math.MaxUint32), 1024)
		if err != nil || len(page) == 0 {
			return err
		}
		var lost []ID
		for _, held := range page {
			v, err := e.view(held.ID, Range{0, realm.ObjectSize})
			if err != nil {
				return err
			}
			v.close()
			for _, b := range v.blobs {
				if b.at.offset()+int64(b.header)+int64(b.size(b.present)) > e.segments[b.at.segment()].end {
					lost = append(lost, held.ID)
				}
			}
		}
		if count, err := e.noteDamage(lost...); err != nil {
			return err
		} else if count > 0 {
			e.config.Log.Warn("versions lay in segments that are short or gone", "count", count)
		}
		after = page[len(page)-1].ID
	}
}
