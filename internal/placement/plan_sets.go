package placement

import (
	"cmp"
	"math/rand/v2"
	"slices"

	"github.com/realmfs/realmfs/internal/wire/pb"
)

// columnsPerStore has the same reasons as groupsPerStore.
const columnsPerStore = 24

// surveySet gives all columns of a set one size. They are filled alike, and nobody can measure one whose store is dead.
func (p *planner) surveySet(set Set, idle bool) {
	var bytes uint64
	var measured bool
	for _, column := range set {
		own, known := p.measure(column)
		bytes, measured = max(bytes, own), measured || known
	}
	columns := make([]*group, len(set))
	for i, column := range set {
		columns[i] = &group{Group: column, bytes: bytes, measured: measured, set: columns, idle: idle}
		p.charge(columns[i])
	}
	p.all = append(p.all, columns...)
}

// beside returns the stores with which a member should share no failure domain.
func (g *group) beside(member uint32) (stores []uint32) {
	if g.set == nil {
		return others(g.Group, member)
	}
	for _, column := range g.set {
		if column != g {
			stores = append(stores, column.Members...)
		}
	}
	return stores
}

// spread returns a group's members, or those of all columns of its set, in order.
func (g *group) spread() (stores []uint32) {
	if g.set == nil {
		return g.Members
	}
	for _, column := range g.set {
		stores = append(stores, column.Members...)
	}
	return stores
}

// safeWith returns how many of those stores must be sound for the data to outlast one more failure.
func (g *group) safeWith() int {
	if g.set == nil {
		return Quorum
	}
	return int(g.DataColumns) + 1
}

// newColumns forms the sets that the stores call for. Shards fill all sets alike, so columns are dealt out by count.
// Like groups, further sets wait until the old ones are spread out.
func (p *planner) newColumns(calm bool) (columns []*pb.Group) {
	width, have, counts := p.CodeWidth(), 0, map[uint32]float64{}
	for _, set := range p.Sets {
		if set.Width() == width {
			have++
			for _, column := range set {
				counts[column.Members[0]]++
			}
		}
	}
	span := width.Columns()
	if span == Replicas {
		span = p.domainsWanted() // Like copies, it makes do with the domains that there are.
	}
	if width.Data == 0 || have > 0 && !calm || len(p.working) < width.Columns() || countDomains(records(p.working)) < span {
		return nil
	}
	for n := range max(columnsPerStore*len(p.working)/width.Columns()-have, 0) {
		columns = append(columns, p.formSet(uint32(len(p.Sets)+n+1), width, counts)...)
	}
	return columns
}

// formSet gives each column a store, and adds those to the stores' counts. A store that holds a column's data keeps it.
func (p *planner) formSet(id uint32, width Width, counts map[uint32]float64) []*pb.Group {
	candidates := slices.Clone(p.working)
	rand.Shuffle(len(candidates), func(i, j int) { candidates[i], candidates[j] = candidates[j], candidates[i] })
	columns, taken := make([]*pb.Group, width.Columns()), map[string]int{}
	give := func(index int, member *store) {
		counts[member.Id]++
		taken[member.Domain]++
		candidates = slices.DeleteFunc(candidates, func(s *store) bool { return s == member })
		columns[index] = &pb.Group{Id: columnID(id, index), Members: []uint32{member.Id}, DataColumns: uint32(width.Data)}
	}
	for index := range columns {
		if holders := holdersOf(columnID(id, index), candidates); len(holders) > 0 {
			give(index, holders[0])
		}
	}
	for index := range columns {
		if columns[index] == nil {
			give(index, slices.MinFunc(candidates, func(a, b *store) int {
				return cmp.Or(taken[a.Domain]-taken[b.Domain], cmp.Compare((counts[a.Id]+0.5)/a.capacity(), (counts[b.Id]+0.5)/b.capacity()))
			}))
		}
	}
	return columns
}
