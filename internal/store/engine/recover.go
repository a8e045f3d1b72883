package engine

import (
	"errors"
	"fmt"
	"io"
	"maps"
	"math"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/realmfs/realmfs/internal/process/durable"
	"github.com/realmfs/realmfs/internal/realm"
)

// recover brings the index up to date with the segments.
func (e *Engine) recover(rebuild bool) (err error) {
	if e.head, err = get(e, e.db, []byte(headKey), decodeHead); err != nil {
		return err
	}
	if err := e.findSegments(); err != nil {
		return err
	}
	if err := e.checkPunches(rebuild); err != nil {
		return err
	}
	if e.paired != nil && !rebuild {
		if err := e.checkPairing(); err != nil {
			return err
		}
	}
	if err := errors.Join(e.loadGroupSizes(), e.loadTrash(), e.saveSizes()); err != nil {
		return err
	}
	// A process that was killed may have left entries that are not durable yet.
	if err := errors.Join(durable.SyncDir(e.config.FS, e.path(segmentsDir)), durable.SyncDir(e.config.FS, e.config.Dir)); err != nil {
		return err
	}
	e.newest.Store(uint32(e.head.next.segment()))
	cut := false
	for id, segment := range e.segments {
		e.newest.Store(max(e.newest.Load(), uint32(id)))
		e.space.took(segment.size)
		cut = cut || segment.needed > segment.end
	}
	if err := errors.Join(e.recallLacking(), e.recallLastRun()); err != nil {
		return err
	}
	if rebuild {
		err = e.rebuild()
	} else {
		err = e.replay()
	}
	if err != nil {
		return err
	}
	for id, segment := range e.segments {
		if segment.unread {
			e.config.Log.Error("keeping a segment that could not all be read, since it may hold a last copy: "+
				"mend the disk and remove the index to have it read again, or remove the mark once the cluster is healthy",
				"mark", e.segmentPath(id)+unreadSuffix)
		}
	}
	if cut {
		return e.markCutOff()
	}
	return nil
}

// replay enters the sound records that came after the last checkpoint. What is not sound
// is a torn tail, which nobody was told of, or damage, which repair makes up for.
func (e *Engine) replay() error {
	from := e.head.next
	for _, id := range slices.Sorted(maps.Keys(e.segments)) {
		if id < from.segment() {
			continue
		}
		err := e.walk(max(from, placeAt(id, 0)), true, func(c *change, f found) {
			c.replay(f, from)
			e.head.next = f.end()
		})
		if err != nil {
			return err
		}
	}
	return nil
}

// replay leaves a blob that was being moved at its old place, since the copy may lack blocks that
// a later write shares. If that place is gone, the index is older than the last checkpoint.
func (c *change) replay(f found, from place) {
	if !f.sound {
		return
	}
	if f.moved == 0 {
		c.put(f.record, f.at, f.header)
		return
	}
	b := c.blob(f.moved)
	if b == nil && place(f.moved) >= from || b != nil && c.e.cutOff(b) {
		c.err = errors.Join(c.err, fmt.Errorf("%w: the index does not know that blob %x has moved", errMalformed, f.moved))
	}
}

// cutOff reports whether a blob lies in a segment that is short or gone.
func (e *Engine) cutOff(b *blob) bool {
	segment := e.segments[b.at.segment()]
	return segment == nil || b.dataEnd() > segment.end
}

// found is a record in a segment.
type found struct {
	*record
	at     place
	header int  // Its length.
	sound  bool // Its blocks were read, and are.
}

func (f found) end() place { return f.at + place(f.header+f.size(f.present)) }

// walk makes a change for each record from a place to the end of its segment.
func (e *Engine) walk(from place, checkBlocks bool, visit func(*change, found)) error {
	id := from.segment()
	end := placeAt(id, e.segments[id].end)
	if from >= end {
		return nil
	}
	file, err := e.config.FS.Open(e.segmentPath(id))
	if err != nil {
		return err
	}
	defer file.Close()
	// Only what is on the disk may count: the last run may have been killed before
	// its sync, or have seen it fail.
	if err := file.SyncData(); err != nil {
		return fmt.Errorf("syncing %s: %w", e.segmentPath(id), err)
	}
	forgetCache(file)
	buffer := make([]byte, maxHeader+realm.ObjectSize)
	for at := from; at < end; {
		f, err := e.readRecord(file, at, buffer, checkBlocks)
		if DiskFault(err) {
			err = e.markUnread(id)
		}
		if err != nil {
			return fmt.Errorf("reading %s: %w", e.segmentPath(id), err)
		}
		if f.record == nil {
			at = placeAt(id, roundUp(at.offset()+1))
			continue
		}
		if err := e.update(func(c *change) { visit(c, f) }); err != nil {
			return err
		}
		at = f.end()
	}
	return nil
}

// markUnread keeps a segment from being taken for garbage, in this run and later ones.
func (e *Engine) markUnread(id segmentID) error {
	if e.segments[id].unread {
		return nil
	}
	e.segments[id].unread = true
	e.catalog.update(id, e.segments[id])
	if err := e.beWary(); err != nil {
		return err
	}
	return e.mark(e.path(segmentsDir), e.config.FS.PathBase(e.segmentPath(id))+unreadSuffix)
}

// readRecord gives no record if none starts here. It may give one with an error, which is then about its blocks.
func (e *Engine) readRecord(file vfs.File, at place, buffer []byte, checkBlocks bool) (_ found, err error) {
	read := func(into []byte, offset int64) []byte {
		n, failure := file.ReadAt(into, offset)
		if failure != nil && !errors.Is(failure, io.EOF) {
			err = failure
		}
		return into[:n]
	}
	r, header, malformed := decodeRecord(read(buffer[:maxHeader], at.offset()), e.config.Salt, at)
	if malformed != nil {
		return found{}, err
	}
	f := found{record: r, at: at, header: header}
	if checkBlocks {
		data := read(buffer[:r.size(r.present)], at.offset()+int64(header))
		f.sound = len(data) == r.size(r.present) && r.check(data, r.present)
	}
	return f, err
}

// markCutOff finds the versions that lay in segments that are short or gone.
func (e *Engine) markCutOff() error {
	for after := (ID{}); ; {
		page, err := e.List(after, LastOf(math.MaxUint32), 1024)
		if err != nil || len(page) == 0 {
			return err
		}
		lost := map[ID][]extent{}
		for _, held := range page {
			v, err := e.view(held.ID, Range{0, realm.ObjectSize})
			if err != nil {
				return err
			}
			v.close()
			for _, b := range v.blobs {
				if e.cutOff(b) {
					lost[held.ID] = v.extents
				}
			}
		}
		if count, err := e.noteDamage(lost); err != nil {
			return err
		} else if count > 0 {
			e.config.Log.Warn("versions lay in segments that are short or gone", "count", count)
		}
		after = page[len(page)-1].ID
	}
}
