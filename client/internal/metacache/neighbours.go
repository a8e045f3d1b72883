package metacache

import (
	"iter"

	"github.com/realmfs/realmfs/internal/wire"
	"github.com/realmfs/realmfs/internal/wire/pb"
)

const (
	// maxNeighbours is how many entries one search for neighbours visits.
	maxNeighbours = 192
	// maxClimb is how many directories above a file still count as its neighbourhood.
	maxClimb = 5
)

// Neighbours yields the objects of the cached one-object files that lie near an inode, the nearest first: those that
// follow it in its directory, those before it, and then likewise those around that directory. They need no term,
// since the caller only fetches them, and a version never changes.
func (c *Cache) Neighbours(snapshot uint64, inode *pb.Inode) iter.Seq[*pb.Object] {
	return func(yield func(*pb.Object) bool) {
		s := neighbourSearch{cache: c, snapshot: snapshot, yield: yield, left: maxNeighbours}
		from := inode
		for climbed := 0; climbed < maxClimb && len(from.GetParents()) > 0; climbed++ {
			dir := ID{snapshot, from.Parents[len(from.Parents)-1]}
			h := s.listing(dir)
			if h == nil {
				return
			}
			at, found := h.search(string(from.Name))
			after := h.listed[at:]
			if found {
				after = after[1:]
			}
			if !s.visit(after) || !s.visit(h.listed[:at]) || c.files[dir] == nil {
				return
			}
			from = c.files[dir].Inode
		}
	}
}

type neighbourSearch struct {
	cache    *Cache
	snapshot uint64
	yield    func(*pb.Object) bool
	left     int
}

// listing does not count as a use.
func (s *neighbourSearch) listing(dir ID) *holding {
	return s.cache.holdings[treeOf(dir)][wire.ContentsLease(dir.Ino)]
}

// visit goes through entries depth first, and reports whether the search goes on.
func (s *neighbourSearch) visit(entries []*pb.Entry) bool {
	for _, entry := range entries {
		if s.left--; s.left < 0 {
			return false
		}
		id := ID{s.snapshot, entry.Ino}
		if id.IsDir() {
			if h := s.listing(id); h != nil && !s.visit(h.listed) {
				return false
			}
		} else if file := s.cache.files[id]; file != nil && len(file.Objects) == 1 && !s.yield(file.Objects[0]) {
			return false
		}
	}
	return true
}
