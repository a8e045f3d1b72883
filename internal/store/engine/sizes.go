package engine

import (
	"errors"
	"io/fs"
	"maps"
	"math"
	"slices"
	"strconv"
	"strings"
	"time"
)

// alwaysMeasured is how many of the newest segments a start asks the disk about. It takes the sizes of
// the others from the index, since each would cost a seek. If one of those has been cut short,
// the Prober finds out.
const alwaysMeasured = 1024

// findSegments learns which segments there are, how large they are, and what the index needs of them.
func (e *Engine) findSegments() error {
	present, err := e.listSegments()
	if err != nil {
		return err
	}
	if err := e.loadUsage(); err != nil {
		return err
	}
	someGone := len(e.segments) > len(present) // Others may then be short, as after a copy that was interrupted.
	for i, id := range present {
		s := e.segments[id]
		old := i < len(present)-alwaysMeasured && id < e.head.next.segment()
		if old && !someGone && s.footprint() > 0 && s.indexedSize >= s.footprint() {
			s.size, s.end = s.indexedSize, s.needed
			continue
		}
		info, err := e.config.FS.Stat(e.segmentPath(id))
		if err != nil {
			return err
		}
		s.end = min(info.Size(), math.MaxInt32)
		s.size = max(e.uncompressedSize(id, info), min(s.footprint(), s.end))
	}
	for id, s := range e.segments {
		e.catalog.update(id, s)
	}
	return nil
}

// uncompressedSize returns what a segment's file takes on the disk, which is less than its length if it has holes.
// What a file system saves by compression is not taken off, since that would hide the segment's garbage.
func (e *Engine) uncompressedSize(id segmentID, info fs.FileInfo) int64 {
	length, blocks := min(info.Size(), math.MaxInt32), allocated(info)
	if blocks > 0 && blocks < length {
		if file, err := e.config.FS.Open(e.segmentPath(id)); err == nil {
			defer file.Close()
			length -= bytesInHoles(file, length)
		}
	}
	return max(length, blocks)
}

// listSegments enters the segments that have a file, and returns them in order.
func (e *Engine) listSegments() (present []segmentID, _ error) {
	names, err := e.config.FS.List(e.path(segmentsDir))
	if err != nil {
		return nil, err
	}
	slices.Sort(names)
	now := time.Now()
	for _, name := range names {
		number, _ := strconv.ParseUint(strings.TrimSuffix(name, ".seg"), 16, 32)
		if id := segmentID(number); id != 0 && name == id.fileName() {
			_, unread := slices.BinarySearch(names, name+unreadSuffix)
			e.segments[id] = &segment{sealed: true, unread: unread, inherited: true, changed: now}
			present = append(present, id)
		}
	}
	return present, nil
}

func (e *Engine) loadUsage() error {
	err := e.scan([]byte{'s'}, []byte{'s' + 1}, func(key, value []byte) (_ bool, err error) {
		d := decoder{rest: key[1:]}
		id := segmentID(bigEndian.Uint32(d.bytes(4)))
		if e.segments[id] == nil {
			e.segments[id] = &segment{sealed: true}
		}
		e.segments[id].usage, err = decodeUsage(value)
		return true, errors.Join(err, d.finish())
	})
	if err != nil {
		return err
	}
	return e.scan([]byte{'z'}, []byte{'z' + 1}, func(key, value []byte) (bool, error) {
		k, v := decoder{rest: key[1:]}, decoder{rest: value}
		id, size := segmentID(bigEndian.Uint32(k.bytes(4))), int64(v.uint64())
		if s := e.segments[id]; s != nil {
			s.indexedSize = size
		}
		return true, errors.Join(k.finish(), v.finish())
	})
}

// saveSizes gives the index the sizes that it lacks, as it does when an earlier release has written it.
func (e *Engine) saveSizes() error {
	for few := range slices.Chunk(slices.Collect(maps.Keys(e.segments)), 4096) {
		err := e.update(func(c *change) {
			for _, id := range few {
				c.saveSize(id, e.segments[id])
			}
		})
		if err != nil {
			return err
		}
	}
	return nil
}

// saveSize keeps a segment's size in the index for as long as the segment is in use.
func (c *change) saveSize(id segmentID, s *segment) {
	switch used := s.footprint() > 0; {
	case used && s.indexedSize != s.size:
		s.indexedSize = s.size
		c.set(sizeKey(id), appendVarints(nil, uint64(s.size)))
	case !used && s.indexedSize != 0:
		s.indexedSize = 0
		c.delete(sizeKey(id))
	}
}
