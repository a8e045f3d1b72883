package engine

import (
	"cmp"
	"math"
	"slices"
)

// MaxScrubStep is the most that one step of a scrub should read. It takes a spinning disk about as long as two seeks.
const MaxScrubStep = 4 << 20

// ScrubPlace is how far a pass over the segments has got. It stays valid through restarts.
type ScrubPlace struct {
	Next, End uint64 // The blobs that lie in [Next, End) have yet to be read.
}

// BeginScrub returns the start of a pass over the segments that there are now.
func (e *Engine) BeginScrub() ScrubPlace {
	return ScrubPlace{End: uint64(placeAt(segmentID(e.newest.Load()+1), 0))}
}

// Scrubber reads live blobs in the order in which they lie on the disk, past the kernel's cache. It reads each once,
// however many versions share it. A blob that compaction moves meanwhile is checked as it is copied.
type Scrubber struct {
	ScrubPlace
	e     *Engine
	ahead []namedBlob // The rest of the present segment.
	pass  Pass
}

type namedBlob struct {
	*blob
	id blobID
}

func (b *blob) dataStart() int64 { return b.at.offset() + int64(b.header) }
func (b *blob) dataEnd() int64   { return b.dataStart() + int64(b.size(b.present)) }

// NewScrubber goes on with a pass.
func (e *Engine) NewScrubber(from ScrubPlace) *Scrubber { return &Scrubber{ScrubPlace: from, e: e} }

// Done reports whether the pass has ended.
func (s *Scrubber) Done() bool { return s.Next >= s.End }

// Step makes one read of about so many bytes, or of one blob if that is larger. It returns the size of the read, and the
// versions that use a blob which seemed unsound. It marks none of them: Verify decides. After an error it must not be called again.
func (s *Scrubber) Step(bytes int64) (size int64, suspects []Held, err error) {
	before := s.ScrubPlace
	size, unsound, err := s.read(bytes)
	if err == nil {
		suspects, err = s.e.usersOf(unsound)
	}
	if err != nil {
		s.ScrubPlace = before
	}
	return size, suspects, err
}

func (s *Scrubber) read(bytes int64) (size int64, unsound []namedBlob, err error) {
	for len(s.ahead) == 0 {
		if err := s.listSegment(); err != nil || s.Done() {
			return 0, nil, err
		}
	}
	start, count := s.ahead[0].dataStart(), 1
	for count < len(s.ahead) && s.ahead[count].dataStart()-start < bytes {
		count++
	}
	last := s.ahead[count-1]
	size = last.dataEnd() - start
	run, err := s.e.readAt(last.at.segment(), start, int(size), &s.pass)
	if err != nil && !DiskFault(err) {
		return 0, nil, err
	}
	for _, b := range s.ahead[:count] {
		if live := b.live(); err != nil || !b.check(run[int(b.dataStart()-start)+b.position(live.first()):], live) {
			unsound = append(unsound, b)
		}
	}
	if s.ahead, s.Next = s.ahead[count:], uint64(last.at)+1; len(s.ahead) == 0 {
		s.Next = uint64(placeAt(last.at.segment()+1, 0))
	}
	return size, unsound, nil
}

// listSegment finds the blobs to read in the next segment that is in use. If there are none, it moves past that segment.
func (s *Scrubber) listSegment() error {
	var segment segmentID
	err := s.e.scan(usageKey(place(s.Next).segment()), []byte{'s' + 1}, func(key, _ []byte) (bool, error) {
		segment = segmentID(bigEndian.Uint32(key[1:]))
		return false, nil
	})
	if err != nil {
		return err
	}
	if segment == 0 || uint64(placeAt(segment, 0)) >= s.End {
		s.Next = s.End
		return nil
	}
	ids, err := s.e.blobsOf(segment)
	if err != nil {
		return err
	}
	for _, id := range ids {
		if b, err := get(s.e, s.e.db, blobKey(id), decodeBlob); err != nil {
			return err
		} else if b != nil && b.at.segment() == segment && uint64(b.at) >= s.Next {
			s.ahead = append(s.ahead, namedBlob{b, id})
		}
	}
	slices.SortFunc(s.ahead, func(a, b namedBlob) int { return cmp.Compare(a.at, b.at) })
	if len(s.ahead) == 0 {
		s.Next = uint64(placeAt(segment+1, 0))
	}
	return nil
}

// usersOf returns the versions outside the trash that use some blobs, unless those have moved or died since they were read.
func (e *Engine) usersOf(blobs []namedBlob) (users []Held, _ error) {
	shared := map[blobID]bool{}
	var groups []uint32
	for _, read := range blobs {
		b, err := get(e, e.db, blobKey(read.id), decodeBlob)
		if err != nil {
			return nil, err
		} else if b == nil || b.at != read.at {
			continue
		}
		origin, err := get(e, e.db, versionKey(b.origin), decodeLayout)
		switch {
		case err != nil:
			return nil, err
		case origin == nil || b.shared() || uses(origin.extents)[read.id] != b.live():
			shared[read.id], groups = true, append(groups, b.origin.Group)
		case !origin.inTrash():
			users = append(users, Held{b.origin, origin.marks&markDamaged != 0})
		}
	}
	// The index does not lead from a blob to its other users, but they are all in its group.
	slices.Sort(groups)
	for _, group := range slices.Compact(groups) {
		found, err := e.listWhere(ID{Group: group}, LastOf(group), math.MaxInt, func(l *layout) bool {
			return slices.ContainsFunc(l.extents, func(x extent) bool { return shared[x.blob] })
		})
		if err != nil {
			return nil, err
		}
		users = append(users, found...)
	}
	return users, nil
}
