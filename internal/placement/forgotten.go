package placement

import (
	"maps"
	"slices"

	"github.com/realmfs/realmfs/internal/wire/pb"
)

// A recovery may go back to a map that lacks some groups and sets. While it is pending, the stores report what they hold
// of those as unshared. The planner forms them again, around those stores, so that repair covers their data.

// forgotten is what the stores that are up hold beyond the map.
type forgotten struct {
	lastGroup uint32
	// widths has an entry for each set of which a store holds something. It is zero unless a store has a description.
	widths map[uint32]Width
}

// findForgotten believes such reports only while a recovery is pending: a false one could ask for millions of groups.
func (p *planner) findForgotten(policy Policy) forgotten {
	f := forgotten{widths: map[uint32]Width{}}
	if !policy.Keeping {
		return f
	}
	for _, s := range p.stores {
		for _, held := range s.Status.GetGroups() {
			switch {
			case s.Down || !held.Unshared || p.Group(held.Id) != nil:
			case !IsColumn(held.Id):
				f.lastGroup = max(f.lastGroup, held.Id)
			case f.widths[SetID(held.Id)] == Width{}:
				f.widths[SetID(held.Id)] = WidthOf(held)
			}
		}
	}
	return f
}

// formForgottenSets forms the sets up to the last whose width is known. The numbers have no gaps,
// so one of unknown width gets that of the next. Sets are formed in batches of one width.
func (p *planner) formForgottenSets(f forgotten) (columns []*pb.Group) {
	counts, formed := map[uint32]float64{}, uint32(len(p.Sets))
	for _, id := range slices.Sorted(maps.Keys(f.widths)) {
		width := f.widths[id]
		if width.Data == 0 {
			continue
		}
		if len(p.working) < width.Columns() {
			break
		}
		for ; formed < id; formed++ {
			columns = append(columns, p.formSet(formed+1, width, counts)...)
		}
	}
	return columns
}

// holdersOf returns those of some stores that hold data of a group which is being formed, in failure domains of their own.
// Only after a recovery are there any.
func holdersOf(group uint32, stores []*store) (holders []*store) {
	for _, s := range stores {
		if s.with(group).GetUnshared() && !slices.ContainsFunc(holders, func(other *store) bool { return other.Domain == s.Domain }) {
			holders = append(holders, s)
		}
	}
	return holders
}
