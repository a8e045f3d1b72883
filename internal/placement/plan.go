package placement

import (
	"cmp"
	"math/rand/v2"
	"slices"

	"github.com/realmfs/realmfs/internal/wire/pb"
)

const (
	// Data moves in whole groups, so a store can be brought no nearer to its share than
	// one group. With groupsPerStore, that is about 4%. More would even out better, but
	// make it likelier that three random failures meet in one group.
	groupsPerStore = 24
	// Among unequal stores the smallest gets minGroupsPerStore, unless that takes more
	// than maxGroupsPerStore for the average store.
	minGroupsPerStore, maxGroupsPerStore = 16, 48

	// Moves that are no repair are paced: a store receives few groups at a time,
	// and one group in movingOneIn is on the move, or minMoving if that is more.
	maxArriving = 8
	movingOneIn = 10
	minMoving   = 10
	// tolerance is how far from its share a store may be before groups move for its sake.
	tolerance = 0.03
	// worthMoving keeps disks of nearly one size from trading groups.
	worthMoving = 1.005
)

// Plan returns the next change that the map needs, or nil. Positions in it are
// left for Stamp.
func Plan(m *Map, health map[uint32]Health, policy Policy) *pb.MapChange {
	if stores := planFlags(m, health, policy); len(stores) > 0 {
		return &pb.MapChange{Stores: stores}
	}
	p := newPlanner(m, health)
	p.retireFormer()
	p.recallFormer()
	p.giveBack()
	p.repair()
	p.restoreQuorums()
	p.replaceCutOff()
	p.drain()
	// New groups are empty. Were they to fill a new store's share, no data would
	// move to it. So they wait until the old ones are spread out, unless they are needed.
	if p.empty || !p.writable() {
		p.addGroups(p.groupsWanted())
	}
	p.addGroupsWithRoom()
	lost := p.findForgotten(policy)
	p.addGroups(int(lost.lastGroup))
	waiting := p.awaitsStores(policy)
	if !p.repairing() {
		p.widen()
		if !waiting {
			p.rebalance()
		}
	}
	calm := !waiting && p.calm()
	if calm {
		p.addGroups(p.groupsWanted())
	}
	change := &pb.MapChange{}
	for _, group := range p.all {
		if group.Group != m.Group(group.Id) {
			change.Groups = append(change.Groups, group.Group)
		}
	}
	columns := p.formForgottenSets(lost)
	if len(columns) == 0 {
		columns = p.newColumns(calm && !policy.Keeping)
	}
	if change.Groups = append(change.Groups, columns...); len(change.Groups) == 0 {
		return nil
	}
	return change
}

// Stamp gives a change its position, and reports whether it voids any
// acknowledgement: by changing members, or by ending an incarnation. A record
// asks for either with a zero in Since or Incarnation.
func Stamp(change *pb.MapChange, position uint64) (reshuffles bool) {
	change.Position = position
	if change.Coding != nil {
		change.Coding.Changed = position
	}
	for _, store := range change.Stores {
		if store.Changed = position; store.Incarnation == 0 {
			store.Incarnation, reshuffles = position, true
		}
	}
	for _, group := range change.Groups {
		if group.Changed = position; group.Since == 0 {
			group.Since, reshuffles = position, true
		}
	}
	return reshuffles
}

// retireFormer lets a whole group's former members go, except those that widen it, or hold what its members may lack.
// An idle set has nothing to widen, so it does not wait for a store that is out. If that returns with pieces, recallFormer lists it again.
func (p *planner) retireFormer() {
	for _, g := range p.all {
		if len(g.Former) == 0 || !p.whole(g) {
			continue
		}
		needed := slices.DeleteFunc(slices.Clone(g.Former), func(id uint32) bool {
			widens := p.Widens(g.Group, id) && (!g.idle || !p.store(id).Out)
			return !widens && !p.store(id).hasUnshared(g.Id)
		})
		if len(needed) < len(g.Former) {
			g.edit().Former = needed
		}
	}
}

// recallFormer lists a store again that has left a group, and has copies that the group may need.
// Only listed stores are read, are copied from, and cannot be removed.
func (p *planner) recallFormer() {
	for _, g := range p.all {
		precarious, narrow := p.precarious(g), p.Narrow(g.Group)
		if !precarious && !narrow && !p.unshared[g.Id] {
			continue
		}
		for _, s := range p.stores {
			needed := s.hasUnshared(g.Id) || precarious || narrow && p.Widens(g.Group, s.Id)
			if needed && !s.Down && s.with(g.Id).GetBytes() > 0 && !slices.Contains(Holders(g.Group), s.Id) {
				g.edit().Former = append(slices.Clone(g.Former), s.Id)
			}
		}
	}
}

// precarious reports whether a copy outside a group may be the last, or the last but one.
func (p *planner) precarious(g *group) bool {
	sourceless := func(id uint32) bool {
		return p.store(id).current(g.Group) && p.store(id).with(g.Id).GetSourceless() > 0
	}
	return !p.whole(g) && (p.Up(g.Group) < QuorumOf(g.Id) || slices.ContainsFunc(g.Members, sourceless))
}

// repair replaces the members that cannot hold their group: those that are out, those that
// it cannot wait for, and those that have no room for what they lack. It is not paced. The
// largest groups choose first, since the small ones fit into what is left.
func (p *planner) repair() {
	needy := slices.DeleteFunc(slices.Clone(p.all), func(g *group) bool {
		return !slices.ContainsFunc(g.Members, func(id uint32) bool { return p.unfit(g, id) })
	})
	slices.SortStableFunc(needy, func(a, b *group) int { return cmp.Compare(b.bytes, a.bytes) })
	for _, g := range needy {
		for _, member := range g.Members {
			if !p.unfit(g, member) {
				continue
			}
			rest, newcomer := g.beside(member), p.choose(g, member, p.open, (*store).freeBytes)
			if newcomer == nil || p.neighbours(newcomer, rest) > 0 {
				// A third copy, or a third domain, counts for more than the room that is kept for writes under way.
				tight := p.choose(g, member, p.working, (*store).roomBytes)
				if newcomer == nil || tight != nil && p.neighbours(tight, rest) < p.neighbours(newcomer, rest) {
					newcomer = tight
				}
			}
			if newcomer != nil {
				p.swap(g, member, newcomer)
			}
		}
	}
}

// restoreQuorums gives a member in another failure domain to each group that takes no writes because those
// that are up share one. All groups may be so when a cluster gets its third domain. Like repair, it is not paced.
func (p *planner) restoreQuorums() {
	for _, g := range p.groups {
		if g.Since == 0 || p.Writable(g.Group) || p.Up(g.Group) == 0 { // One member changes at a time.
			continue
		}
		expected := slices.DeleteFunc(slices.Clone(g.Members), func(id uint32) bool { return p.store(id).absent() })
		if leaver, newcomer := p.widening(g, expected); newcomer != nil {
			p.swap(g, leaver, newcomer)
		}
	}
}

// replaceCutOff tries another newcomer where the last cannot reach the group's other stores.
// The fault may be theirs, so no store gets a second try, and the other members stay.
func (p *planner) replaceCutOff() {
	for _, g := range p.all {
		newest := p.store(g.newest())
		if len(g.Former) == 0 || !newest.current(g.Group) || !newest.with(g.Id).GetCutOff() {
			continue
		}
		untried := slices.DeleteFunc(slices.Clone(p.open), func(s *store) bool { return slices.Contains(g.Former, s.Id) })
		rest, newcomer := g.beside(newest.Id), p.choose(g, newest.Id, untried, (*store).freeBytes)
		if newcomer == nil || p.neighbours(newcomer, rest) > p.neighbours(newest, rest) {
			continue
		}
		if slices.ContainsFunc(rest, func(id uint32) bool { return p.store(id).caughtUp(g.Group) }) {
			p.swap(g, newest.Id, newcomer)
		}
	}
}

// unfit reports whether a member must be replaced, and there is a store to copy from.
// A group whose stores are all away waits for them, unless an operator drains them.
func (p *planner) unfit(g *group, member uint32) bool {
	s := p.store(member)
	if s.Out || p.cannotWaitFor(g, s) {
		return g.measured || s.Draining
	}
	return !s.Down && s.Status.GetOutOfRoom() && s.with(g.Id).GetMissing() > s.with(g.Id).GetSourceless()
}

// groupsWanted returns how many groups the stores that are open call for.
func (p *planner) groupsWanted() int {
	if len(p.open) < Replicas {
		return 0
	}
	total, smallest := 0.0, p.open[0].capacity()
	for _, s := range p.open {
		total, smallest = total+s.capacity(), min(smallest, s.capacity())
	}
	places := min(max(int(minGroupsPerStore*total/smallest), groupsPerStore*len(p.open)), maxGroupsPerStore*len(p.open))
	return places / Replicas
}

// addGroups forms groups until there are so many. Clients fill all groups alike, so
// these are dealt out by count, whatever the stores hold already. It forms no narrow group:
// that would fill up, and there might never be room to widen it.
func (p *planner) addGroups(wanted int) {
	if !p.canFormGroup(records(p.open)) {
		return
	}
	for len(p.groups) < wanted {
		g := &group{Group: &pb.Group{Id: uint32(len(p.groups) + 1)}}
		holders := holdersOf(g.Id, p.working)
		for _, s := range holders[:min(len(holders), Replicas)] {
			g.Members = append(g.Members, s.Id)
			p.enter(g, s)
		}
		for len(g.Members) < Replicas {
			best, fewest := -1, 0
			for i, s := range p.open {
				neighbours := p.neighbours(s, g.Members)
				if !slices.Contains(g.Members, s.Id) &&
					(best < 0 || neighbours < fewest || neighbours == fewest && s.crowding() < p.open[best].crowding()) {
					best, fewest = i, neighbours
				}
			}
			g.Members = append(g.Members, p.open[best].Id)
			p.enter(g, p.open[best])
			// Moving it to a random place among its equals mixes the groups.
			other := rand.IntN(len(p.open))
			p.open[best], p.open[other] = p.open[other], p.open[best]
		}
		p.groups, p.all = append(p.groups, g), append(p.all, g)
	}
}

// addGroupsWithRoom lets writes go on when every group has a full member, though there
// are stores with room in enough failure domains.
func (p *planner) addGroupsWithRoom() {
	if len(p.open) < Replicas || slices.ContainsFunc(p.groups, func(g *group) bool { return p.HasRoom(g.Group) }) {
		return
	}
	p.addGroups(min(len(p.groups)+len(p.open), mostGroups(len(p.working))))
}

func mostGroups(stores int) int { return 2 * maxGroupsPerStore * stores / Replicas }

// CanGainRoom reports whether Plan will see to a group with room, if these stores are full.
func (m *Map) CanGainRoom(full func(store uint32) bool) bool {
	working := slices.DeleteFunc(slices.Clone(m.Stores), func(s *pb.Store) bool { return s.Down || s.Draining || s.Removed })
	most := mostGroups(len(working))
	return len(m.Groups) < most && m.canFormGroup(slices.DeleteFunc(working, func(s *pb.Store) bool { return full(s.Id) }))
}

func (m *Map) canFormGroup(open []*pb.Store) bool {
	return len(open) >= Replicas && countDomains(open) >= m.domainsWanted()
}

// paced yields the groups, for as long as the pace allows another move. The order is
// random, so that a store gets old groups and young ones alike.
func (p *planner) paced(yield func(*group) bool) {
	for _, i := range rand.Perm(len(p.all)) {
		if !p.empty && p.moving >= max(minMoving, len(p.groups)/movingOneIn) || !yield(p.all[i]) {
			return
		}
	}
}

// move swaps a member, unless the newcomer has enough to copy for now.
func (p *planner) move(g *group, leaver uint32, newcomer *store) {
	if p.empty || newcomer.arriving < maxArriving {
		p.swap(g, leaver, newcomer)
	}
}

// drain moves groups off the stores that are to leave. It asks nothing of the leaver,
// which may be sick, but the two that stay must have all that they can get. It would
// rather wait than have a group span fewer failure domains.
func (p *planner) drain() {
	if !slices.ContainsFunc(p.stores, func(s *store) bool { return s.leaving() && s.groups+s.columns > 0 }) {
		return
	}
	for g := range p.paced {
		for _, member := range g.Members {
			leaver, rest := p.store(member), g.beside(member)
			if !leaver.leaving() || slices.ContainsFunc(rest, func(id uint32) bool { return !p.store(id).hasAllItCan(g.Group) }) {
				continue
			}
			if newcomer := p.heir(g, member); newcomer != nil {
				p.move(g, member, newcomer)
				break
			}
		}
	}
}

// heir returns the store that is to take a leaver's place, or nil if none may.
func (p *planner) heir(g *group, leaver uint32) *store {
	rest, newcomer := g.beside(leaver), p.choose(g, leaver, p.open, (*store).freeBytes)
	if newcomer != nil && !g.idle && p.neighbours(newcomer, rest) > p.neighbours(p.store(leaver), rest) {
		return nil
	}
	return newcomer
}

// widen gives each narrow group a member in another failure domain.
func (p *planner) widen() {
	for g := range p.paced {
		if !p.Narrow(g.Group) || !p.whole(g) {
			continue
		}
		if leaver, newcomer := p.widening(g, g.spread()); newcomer != nil {
			p.move(g, leaver, newcomer)
		}
	}
}

// widening returns a member that shares its failure domain, and a store for its place that is apart
// from some others, or nil. A former member comes first, since it has the least to copy.
func (p *planner) widening(g *group, apartFrom []uint32) (leaver uint32, newcomer *store) {
	crowded := slices.DeleteFunc(slices.Clone(g.Members), func(id uint32) bool { return p.neighbours(p.store(id), g.spread()) == 1 })
	if len(crowded) == 0 {
		return 0, nil
	}
	if behind := slices.DeleteFunc(slices.Clone(crowded), func(id uint32) bool { return p.store(id).caughtUp(g.Group) }); len(behind) > 0 {
		crowded = behind
	}
	leaver = slices.MaxFunc(crowded, func(a, b uint32) int {
		return cmp.Compare(p.store(a).burden(-p.weight(g)), p.store(b).burden(-p.weight(g)))
	})
	elsewhere := slices.DeleteFunc(slices.Clone(p.open), func(s *store) bool { return p.neighbours(s, apartFrom) > 0 })
	former := slices.DeleteFunc(slices.Clone(elsewhere), func(s *store) bool { return !slices.Contains(g.Former, s.Id) })
	return leaver, cmp.Or(p.choose(g, leaver, former, (*store).freeBytes), p.choose(g, leaver, elsewhere, (*store).freeBytes))
}

// rebalance changes at most one member of each group, to bring a store nearer to its share.
func (p *planner) rebalance() {
	if len(p.working) == 0 || len(p.groups) == 0 {
		return
	}
	var load, capacity float64
	for _, s := range p.working {
		load, capacity = load+s.load, capacity+s.capacity()
	}
	high, low := load/capacity*(1+tolerance), load/capacity*(1-tolerance)
	least := slices.MinFunc(p.working, func(a, b *store) int { return cmp.Compare(a.burden(0), b.burden(0)) }).burden(0)
	reachable := slices.DeleteFunc(slices.Clone(p.open), func(s *store) bool { return s.Complainers > 0 })
	for g := range p.paced {
		if len(g.Former) > 0 || !p.whole(g) {
			continue
		}
		weight := p.weight(g)
		// The most burdened goes first, or a group would move twice where once would do.
		for _, member := range slices.SortedFunc(slices.Values(g.Members), func(a, b uint32) int {
			return cmp.Compare(p.store(b).burden(-weight), p.store(a).burden(-weight))
		}) {
			leaver := p.store(member)
			evens := func(before, after float64) bool {
				return weight >= p.slight && (leaver.burden(0) > high || before < low) && after*worthMoving < leaver.burden(-weight)
			}
			if !evens(least, least) {
				continue
			}
			rest := g.beside(member)
			suits := func(s *store) bool {
				return s != nil && p.neighbours(s, rest) <= p.neighbours(leaver, rest) && evens(s.burden(0), s.burden(weight))
			}
			newcomer := p.choose(g, member, reachable, (*store).freeBytes)
			if !suits(newcomer) && leaver.Full {
				// On a full cluster even the emptiest store may have no room for a group outside its margin.
				newcomer = p.choose(g, member, p.working, func(s *store) uint64 { return s.roomBytes() / 2 })
			}
			if suits(newcomer) {
				p.move(g, member, newcomer)
				break
			}
		}
	}
}

// choose returns the best store to take a member's place, or nil if none has room.
func (p *planner) choose(g *group, leaver uint32, among []*store, room func(*store) uint64) (best *store) {
	rest, weight, fewest := g.beside(leaver), p.weight(g), 0
	cost := func(s *store) float64 { return s.burden(weight) }
	if g.set == nil && weight < p.slight {
		cost = (*store).crowding
	}
	for _, s := range among {
		neighbours := p.neighbours(s, rest)
		better := best == nil || neighbours < fewest || neighbours == fewest && cost(s) < cost(best)
		// A former member that is full has most likely been replaced for that.
		if !better || slices.Contains(g.Members, s.Id) || s.Full && slices.Contains(g.Former, s.Id) {
			continue
		}
		if g.DataColumns == 1 && slices.Contains(rest, s.Id) {
			continue // There is no narrower code for its data to move to.
		}
		if s.coming+s.needs(g) <= room(s) {
			best, fewest = s, neighbours
		}
	}
	return best
}

func (p *planner) swap(g *group, leaver uint32, newcomer *store) {
	if !g.moving {
		g.moving = true
		p.moving++
	}
	former := slices.DeleteFunc(slices.Clone(g.Former), func(id uint32) bool { return id == newcomer.Id })
	g.Group = &pb.Group{
		Id: g.Id, Members: append(others(g.Group, leaver), newcomer.Id), Former: append(former, leaver),
		Displaced: displacedAfter(g.Group, p.store(leaver), newcomer), DataColumns: g.DataColumns,
	}
	p.count(g, p.store(leaver), -1)
	p.enter(g, newcomer)
	newcomer.arriving++
}

func others(group *pb.Group, member uint32) []uint32 {
	return slices.DeleteFunc(slices.Clone(group.Members), func(id uint32) bool { return id == member })
}
