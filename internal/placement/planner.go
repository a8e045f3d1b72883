package placement

import (
	"math/rand/v2"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/realmfs/realmfs/internal/wire/pb"
)

// emptyShare is the share of a store's capacity that its groups count for while they
// hold nothing. So a cluster with little data evens out the number of groups, which
// spreads the writes, and moves nothing for the sake of a few bytes.
const emptyShare = 0.02

// planner is the cluster as one call of Plan sees it, with the changes planned so far.
type planner struct {
	*Map
	stores  []*store // By id, from 1.
	groups  []*group // Likewise.
	all     []*group // The groups, and the columns.
	working []*store // Those that are up, and are not to leave.
	open    []*store // Those of them that are not full.

	unshared map[uint32]bool // The groups that some store has reported so.

	moving      int     // Groups that are being copied to a new member.
	empty       bool    // No store is known to hold anything, so a move costs nothing.
	emptyWeight float64 // What a group weighs beyond its bytes.
	// slight is the weight below which a group evens out little. Placed by weight, such groups would
	// gather on a few stores, with their coming writes, and pass for data that those do not have.
	slight float64
}

type store struct {
	*pb.Store
	Health
	groups   int
	columns  int
	load     float64 // The weight of its groups.
	arriving int     // Groups that it is copying as their newest member.
	coming   uint64  // Bytes that it has yet to copy.
}

type group struct {
	*pb.Group
	bytes    uint64   // The most that any of its stores holds.
	measured bool     // Some store of the group is up, and has reported.
	moving   bool     // It counts in planner.moving.
	set      []*group // Only of a column: all columns of its set.
	idle     bool     // Only of a column: see Map.Idle.
}

// edit gives the group a record of its own, and returns it. The map's records never change.
func (g *group) edit() *pb.Group {
	g.Group = proto.CloneOf(g.Group)
	return g.Group
}

func newPlanner(m *Map, health map[uint32]Health) *planner {
	p := &planner{Map: m, empty: true, unshared: map[uint32]bool{}}
	var capacity float64
	for _, record := range m.Stores {
		s := &store{Store: record, Health: health[record.Id]}
		p.stores = append(p.stores, s)
		for _, held := range s.Status.GetGroups() {
			if held.Unshared {
				p.unshared[held.Id] = true
			}
		}
		if !s.Down && !s.leaving() {
			p.working, capacity = append(p.working, s), capacity+s.capacity()
		}
	}
	// Ties are broken at random, so that groups overlap little.
	rand.Shuffle(len(p.working), func(i, j int) { p.working[i], p.working[j] = p.working[j], p.working[i] })
	p.open = slices.DeleteFunc(slices.Clone(p.working), func(s *store) bool { return s.Full })
	p.emptyWeight = emptyShare * capacity / float64(max(len(p.working), 1)*groupsPerStore)
	for _, record := range m.Groups {
		g := &group{Group: record}
		g.bytes, g.measured = p.measure(record)
		p.charge(g)
		p.groups, p.all = append(p.groups, g), append(p.all, g)
	}
	idle := m.Idle(func(id uint32) *pb.StoreStatus { return health[id].Status })
	for _, set := range m.Sets {
		p.surveySet(set, idle[set.ID()])
	}
	for _, s := range p.working {
		p.slight += s.load / float64(Replicas*max(len(p.groups), 1)) / 4
	}
	for _, s := range p.stores {
		// One that has groups may hold anything until it has reported.
		if s.Status.GetStoredBytes() > 0 || s.Status == nil && s.groups > 0 {
			p.empty = false
		}
	}
	return p
}

func (p *planner) measure(record *pb.Group) (bytes uint64, measured bool) {
	for _, id := range Holders(record) {
		if s := p.store(id); !s.Down && s.Status != nil {
			bytes, measured = max(bytes, s.with(record.Id).GetBytes()), true
		}
	}
	return bytes, measured
}

// newest returns the member that has joined last.
func (g *group) newest() uint32 { return g.Members[len(g.Members)-1] }

// charge adds a group to its members' loads.
func (p *planner) charge(g *group) {
	for _, id := range g.Members {
		p.enter(g, p.store(id))
	}
	// A move that cannot go on takes no part of the pace, or a few would stop all others.
	if g.moving = len(g.Former) > 0 && !p.atRest(g); g.moving {
		p.moving++
		p.store(g.newest()).arriving++
	}
}

func (p *planner) enter(g *group, s *store) {
	p.count(g, s, +1)
	if !s.caughtUp(g.Group) {
		s.coming += s.needs(g)
	}
}

// count is for a store that enters a group (+1) or leaves it (-1).
func (p *planner) count(g *group, s *store, change int) {
	if s.load += float64(change) * p.weight(g); g.set == nil {
		s.groups += change
	} else {
		s.columns += change
	}
}

func (p *planner) store(id uint32) *store { return p.stores[id-1] }

// weight counts only the bytes of a column, since clients do not write to it.
func (p *planner) weight(g *group) float64 {
	if g.set != nil {
		return float64(g.bytes)
	}
	return float64(g.bytes) + p.emptyWeight
}

// whole reports whether all of a group's members hold all that it should.
func (p *planner) whole(g *group) bool {
	return !slices.ContainsFunc(g.Members, func(id uint32) bool { return !p.store(id).caughtUp(g.Group) })
}

// atRest reports whether a group is whole, or as near to that as it can get for now.
func (p *planner) atRest(g *group) bool {
	return !slices.ContainsFunc(g.Members, func(id uint32) bool {
		s := p.store(id)
		return !s.absent() && !s.hasAllItCan(g.Group) && !s.Status.GetOutOfRoom()
	})
}

// repairing reports whether a store has just gone down, or is being replaced. A repair
// that is stuck does not count: evening out may make the room that it needs.
func (p *planner) repairing() bool {
	return slices.ContainsFunc(p.all, func(g *group) bool { return p.Degraded(g.Group) && !p.atRest(g) })
}

// calm reports whether nothing is being repaired or moved, or is about to be.
func (p *planner) calm() bool {
	return p.moving == 0 && !slices.ContainsFunc(p.open, func(s *store) bool { return s.Status == nil || s.Complainers > 0 }) &&
		!slices.ContainsFunc(p.all, func(g *group) bool { return !p.atRest(g) })
}

// writable reports whether some group can take new data.
func (p *planner) writable() bool {
	return slices.ContainsFunc(p.groups, func(g *group) bool { return p.Writable(g.Group) && p.HasRoom(g.Group) })
}

// neighbours counts the members in a store's failure domain.
func (p *planner) neighbours(s *store, members []uint32) (count int) {
	for _, member := range members {
		if p.store(member).Domain == s.Domain {
			count++
		}
	}
	return count
}

func (s *store) leaving() bool { return s.Draining || s.starts >= maxStarts }

// hasUnshared is false of a store that is down, which says so again when it is back.
func (s *store) hasUnshared(group uint32) bool { return !s.Down && s.with(group).GetUnshared() }

// current reports whether the store's last report tells of a group as it is now.
func (s *store) current(group *pb.Group) bool {
	return !s.Down && group.Since != 0 && s.Status.GetIncarnation() == s.Incarnation &&
		max(s.Status.GetMapPosition(), s.Status.GetCaughtUp()) >= max(group.Since, s.Incarnation)
}

func (s *store) caughtUp(group *pb.Group) bool {
	return s.current(group) && !s.with(group.Id).GetBehind()
}

// hasAllItCan is true also of a store that lacks only versions which nobody can give it.
func (s *store) hasAllItCan(group *pb.Group) bool {
	return s.caughtUp(group) || s.current(group) && s.with(group.Id).GetStalled()
}

// needs returns the room that the store needs for the rest of a group. The extra
// is for its index, and for padding.
func (s *store) needs(g *group) uint64 {
	rest := g.bytes - min(s.with(g.Id).GetBytes(), g.bytes)
	return rest + rest/32
}

// freeBytes is what the store can take before it is full, and roomBytes before its disk is.
func (s *store) freeBytes() uint64 { return s.Status.GetFreeBytes() + s.Status.GetGarbageBytes() }
func (s *store) roomBytes() uint64 { return s.Status.GetRoomBytes() }

func (s *store) capacity() float64 { return float64(max(s.Capacity, 1)) }

// burden is a store's load per byte of capacity, half-way through a change of that load.
// A move from a higher burden to a lower one lowers the sum of load²/capacity, so
// moves come to an end, with loads in proportion to capacities.
func (s *store) burden(change float64) float64 { return (s.load + change/2) / s.capacity() }

// crowding is like burden, for the number of groups, half-way to one more.
func (s *store) crowding() float64 { return (float64(s.groups) + 0.5) / s.capacity() }

func records(stores []*store) []*pb.Store {
	records := make([]*pb.Store, len(stores))
	for i, s := range stores {
		records[i] = s.Store
	}
	return records
}

func countDomains(stores []*pb.Store) int {
	domains := map[string]bool{}
	for _, store := range stores {
		domains[store.Domain] = true
	}
	return len(domains)
}
