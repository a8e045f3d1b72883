package metacache

import "github.com/realmfs/realmfs/internal/wire/pb"

const (
	// A reader that skips fewer than maxSkip entries still counts as going through the listing.
	maxSkip = 4
	// The window of entries to read ahead begins at firstWindow, and doubles with each file.
	firstWindow = 4
	maxWindow   = 32
)

// reading follows how a listed directory's files are being read. Its numbers are indexes into the listing.
type reading struct {
	indexes map[uint64]int // By inode. It covers the first indexed entries.
	indexed int
	next    int // The entry after the latest that was read, or 0.
	ahead   int // Entries before this have been offered.
	window  int
}

// ReadAhead notes that a file is being read. If its directory is being read in the order of the
// listing, it returns the first objects of the files that come next. They need no term, since
// the caller only fetches them, and a version never changes.
func (c *Cache) ReadAhead(file ID) (objects []*pb.Object) {
	known := c.files[file]
	if known == nil {
		return nil
	}
	h := known.holding
	r := &h.reading
	if r.indexes == nil {
		r.indexes = map[uint64]int{}
	}
	for ; r.indexed < len(h.listed); r.indexed++ {
		r.indexes[h.listed[r.indexed].Ino] = r.indexed
	}
	at, listed := r.indexes[file.Ino]
	if !listed || at == r.next-1 {
		return nil
	}
	if r.next > 0 && at >= r.next && at < r.next+maxSkip {
		r.window = min(max(2*r.window, firstWindow), maxWindow)
	} else {
		r.window, r.ahead = 0, 0
	}
	r.next = at + 1
	for r.ahead = max(r.ahead, r.next); r.ahead < min(r.next+r.window, len(h.listed)); r.ahead++ {
		sibling := c.files[ID{file.Snapshot, h.listed[r.ahead].Ino}]
		if sibling != nil && len(sibling.Objects) == 1 {
			objects = append(objects, sibling.Objects[0])
		}
	}
	return objects
}
