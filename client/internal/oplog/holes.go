package oplog

import (
	"cmp"
	"slices"

	"github.com/realmfs/realmfs/internal/realm"
)

// Hole is the bytes [From, To) of a file. An object can only lose its end, so To is
// always a multiple of realm.ObjectSize.
type Hole struct{ From, To uint64 }

// spares returns how many bytes at the start of an object the hole leaves.
func (h Hole) spares(index uint64) int {
	if index*realm.ObjectSize >= h.To {
		return realm.ObjectSize
	}
	return Share(h.From, index)
}

// Punch makes a hole, and leaves the size as it is. A patch that loses bytes no longer counts as sent.
func (d *Delta) Punch(hole Hole) {
	d.trimPatches(hole.spares)
	d.Holes = slices.DeleteFunc(d.Holes, func(other Hole) bool {
		touches := other.From <= hole.To && hole.From <= other.To
		if touches {
			hole = Hole{min(hole.From, other.From), max(hole.To, other.To)}
		}
		return touches
	})
	d.Holes = append(d.Holes, hole)
	slices.SortFunc(d.Holes, func(a, b Hole) int { return cmp.Compare(a.From, b.From) })
	d.absorbHoles()
	d.Cost += extentCost
}

// absorbHoles lowers Kept in place of the holes that reach it.
func (d *Delta) absorbHoles() {
	for len(d.Holes) > 0 && d.Holes[len(d.Holes)-1].To >= d.Kept {
		d.Kept = min(d.Kept, d.Holes[len(d.Holes)-1].From)
		d.Holes = d.Holes[:len(d.Holes)-1]
	}
}

// KeptOf returns how many of an object's earlier bytes the delta keeps.
func (d *Delta) KeptOf(index uint64) int {
	kept := Share(d.Kept, index)
	for _, hole := range d.Holes {
		kept = min(kept, hole.spares(index))
	}
	return kept
}
