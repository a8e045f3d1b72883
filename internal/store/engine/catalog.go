package engine

import (
	"cmp"
	"iter"

	"github.com/RaduBerinde/btreemap"
)

// maxSurveyed bounds the segments that one turn of the upkeep looks at in a ranking, since writes wait meanwhile.
const maxSurveyed = 256

// catalog keeps sums and rankings of the segments, so that nothing has to visit them all
// while writes wait: a disk of 20 TB has 300,000. Engine.mu guards it.
type catalog struct {
	stored, garbage int64 // The sums of segment.data and of segment.reclaimable.
	unsealed        map[segmentID]*segment
	// The sealed segments that are dead or worth compacting. A wary engine passes over the inherited ones.
	inherited, fresh ranking
}

// entry is what the catalog has recorded of one segment.
type entry struct {
	stored, garbage int64
	rank            rank // Zero if it is in no ranking.
}

// rank puts dead segments first, and then those with the least to copy. Failures count
// for more than the live share, or a few rotten segments would take every turn.
type rank struct {
	failures int
	live     float64
	id       segmentID
}

func (r rank) compare(other rank) int {
	return cmp.Or(cmp.Compare(r.failures, other.failures), cmp.Compare(r.live, other.live), cmp.Compare(r.id, other.id))
}

type ranking struct {
	*btreemap.BTreeMap[rank, *segment]
}

func newCatalog() catalog {
	empty := func() ranking { return ranking{btreemap.New[rank, *segment](16, rank.compare)} }
	return catalog{unsealed: map[segmentID]*segment{}, inherited: empty(), fresh: empty()}
}

// update must follow every change to a segment, except the growth of an unsealed one.
func (c *catalog) update(id segmentID, s *segment) {
	c.remove(id, s)
	s.entry = entry{stored: s.data, garbage: s.reclaimable()}
	c.stored += s.entry.stored
	c.garbage += s.entry.garbage
	switch {
	case !s.sealed:
		c.unsealed[id] = s
	case s.unread:
	case s.footprint() == 0:
		s.entry.rank = rank{id: id}
	case s.entry.garbage > 0 && s.needed <= s.end:
		s.entry.rank = rank{s.failures, float64(s.footprint()) / float64(s.size), id}
	}
	if s.entry.rank != (rank{}) {
		c.rankingOf(s).ReplaceOrInsert(s.entry.rank, s)
	}
}

func (c *catalog) remove(id segmentID, s *segment) {
	c.stored -= s.entry.stored
	c.garbage -= s.entry.garbage
	delete(c.unsealed, id)
	if s.entry.rank != (rank{}) {
		c.rankingOf(s).Delete(s.entry.rank)
	}
	s.entry = entry{}
}

func (c *catalog) rankingOf(s *segment) ranking {
	if s.inherited {
		return c.inherited
	}
	return c.fresh
}

// rankings returns those whose segments may be freed now.
func (e *Engine) rankings() []ranking {
	if e.wary.Load() {
		return []ranking{e.catalog.fresh}
	}
	return []ranking{e.catalog.inherited, e.catalog.fresh}
}

// below yields, in order, the first segments whose live share is under a limit.
func (r ranking) below(live float64) iter.Seq2[rank, *segment] {
	return func(yield func(rank, *segment) bool) {
		var last rank
		for range maxSurveyed {
			next, s := r.after(last)
			if s == nil || next.live < live && !yield(next, s) {
				return
			}
			if last = next; next.live >= live {
				last = rank{failures: next.failures + 1}
			}
		}
	}
}

// after returns the segment that follows a rank, or nil.
func (r ranking) after(last rank) (rank, *segment) {
	for next, s := range r.Ascend(btreemap.GT(last), btreemap.Max[rank]()) {
		return next, s
	}
	return rank{}, nil
}
