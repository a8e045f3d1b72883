package placement

import (
	"cmp"
	"math/rand/v2"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/realmfs/realmfs/internal/wire/pb"
)

const (
	// DownAfter is the silence after which clients are told to avoid a store.
	DownAfter = 3 * time.Second
	// OutAfter is the silence after which a store's groups get other members.
	// It outlasts a restart or a reboot, which need no copying.
	OutAfter = 60 * time.Second
	// groupsPerStore spreads a lost store's repair over many peers, yet keeps
	// groups few, so that three random failures rarely meet in one.
	groupsPerStore = 10

	// Moves that are no repair are paced: a store receives few groups at a time,
	// and one group in movingOneIn is on the move, or minMoving if that is more.
	maxArriving = 3
	movingOneIn = 10
	minMoving   = 4
	// worthMoving keeps disks of nearly one size from trading groups.
	worthMoving = 1.02
)

// Health is what the timeline's leader has lately heard from a store.
type Health struct {
	Silent time.Duration
	Status *pb.StoreStatus // Nil until it has reported to this leader.
}

// Plan returns the next change that the map needs, or nil. Positions in it are
// left for Stamp.
func Plan(m *Map, health map[uint32]Health) *pb.MapChange {
	if stores := planFlags(m, health); len(stores) > 0 {
		return &pb.MapChange{Stores: stores}
	}
	p := newPlanner(m, health)
	p.retireFormer()
	p.replaceOut()
	p.drain()
	// New groups are empty. Were they to fill a new store's share, no data would
	// move to it. So they wait until the old ones are spread out, unless they are needed.
	if p.empty || !p.writable() {
		p.addGroups()
	}
	if !slices.ContainsFunc(p.groups, p.Degraded) { // Repair comes first.
		p.rebalance()
	}
	if p.calm() {
		p.addGroups()
	}
	change := &pb.MapChange{}
	for i, group := range p.groups {
		if i >= len(m.Groups) || group != m.Groups[i] {
			change.Groups = append(change.Groups, group)
		}
	}
	if len(change.Groups) == 0 {
		return nil
	}
	return change
}

// Stamp gives a change its position, and reports whether it voids any
// acknowledgement: by changing members, or by ending an incarnation. A record
// asks for either with a zero in Since or Incarnation.
func Stamp(change *pb.MapChange, position uint64) (reshuffles bool) {
	change.Position = position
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

func planFlags(m *Map, health map[uint32]Health) (changed []*pb.Store) {
	for _, store := range m.Stores {
		h := health[store.Id]
		down, out, full, capacity := store.Down, store.Out, store.Full, store.Capacity
		if h.Silent >= DownAfter {
			// Nobody expects a draining store back, so repair need not wait.
			down, out = true, out || h.Silent >= OutAfter || store.Draining
		} else if h.Status.GetIncarnation() == store.Incarnation {
			down, full = false, h.Status.Full
			// Some file systems tell a slightly different size each time.
			if now := h.Status.CapacityBytes; !full && max(now, capacity)-min(now, capacity) > capacity/8 {
				capacity = now
			}
		}
		if store.Removed || down == store.Down && out == store.Out && full == store.Full && capacity == store.Capacity {
			continue
		}
		next := proto.CloneOf(store)
		next.Down, next.Out, next.Full, next.Capacity = down, out, full, capacity
		if out {
			// Shards stop queueing notices for it, so it must come back as a newcomer.
			next.Incarnation = 0
		}
		changed = append(changed, next)
	}
	return changed
}

type planner struct {
	*Map
	health   map[uint32]Health
	groups   []*pb.Group // As planned so far.
	load     map[uint32]int
	arriving map[uint32]int // By store, the groups that it is still copying.
	moving   int            // Groups that have former members.
	open     []*pb.Store    // Those that can take on a group.
	empty    bool           // No store is known to hold anything, so a move costs nothing.
}

func newPlanner(m *Map, health map[uint32]Health) *planner {
	p := &planner{Map: m, health: health, groups: slices.Clone(m.Groups), load: map[uint32]int{}, arriving: map[uint32]int{}, empty: true}
	for _, group := range m.Groups {
		for _, member := range group.Members {
			p.load[member]++
		}
		if len(group.Former) > 0 {
			p.moving++
			p.arriving[group.Members[Replicas-1]]++ // The newest comes last.
		}
	}
	for _, store := range m.Stores {
		if !store.Down && !store.Full && !store.Draining {
			p.open = append(p.open, store)
		}
		// One that has groups may hold anything until it has reported.
		if status := health[store.Id].Status; status.GetStoredBytes() > 0 || status == nil && p.load[store.Id] > 0 {
			p.empty = false
		}
	}
	// Ties are broken at random, so that groups overlap little.
	rand.Shuffle(len(p.open), func(i, j int) { p.open[i], p.open[j] = p.open[j], p.open[i] })
	return p
}

// whole reports whether all of a group's members hold all that it should.
func (p *planner) whole(group *pb.Group) bool {
	return group.Since != 0 && !slices.ContainsFunc(group.Members, func(member uint32) bool {
		store, status := p.Store(member), p.health[member].Status
		return store.Down || status.GetIncarnation() != store.Incarnation ||
			status.GetCaughtUp() < max(group.Since, store.Incarnation)
	})
}

// calm reports whether nothing is being repaired or moved.
func (p *planner) calm() bool {
	return p.moving == 0 && !slices.ContainsFunc(p.groups, func(group *pb.Group) bool { return !p.whole(group) })
}

// writable reports whether some group can take new data.
func (p *planner) writable() bool {
	return slices.ContainsFunc(p.groups, func(group *pb.Group) bool {
		return p.Up(group) >= Quorum && !slices.ContainsFunc(group.Members, func(id uint32) bool { return p.Store(id).Full })
	})
}

func (p *planner) retireFormer() {
	for i, group := range p.groups {
		if len(group.Former) > 0 && p.whole(group) {
			p.groups[i] = &pb.Group{Id: group.Id, Members: group.Members, Since: group.Since}
			p.moving--
			p.arriving[group.Members[Replicas-1]]--
		}
	}
}

func (p *planner) replaceOut() {
	for i, group := range p.groups {
		if p.Up(group) == 0 {
			continue // There is nobody to copy from.
		}
		for _, member := range group.Members {
			if !p.Store(member).Out {
				continue
			}
			if newcomer := p.choose(others(p.groups[i], member), 0); newcomer != nil {
				p.swap(i, member, newcomer.Id)
			}
		}
	}
}

func (p *planner) addGroups() {
	for len(p.open) >= Replicas && len(p.groups)*Replicas < len(p.open)*groupsPerStore {
		group := &pb.Group{Id: uint32(len(p.groups) + 1)}
		for range Replicas {
			member := p.choose(group.Members, 0).Id
			group.Members = append(group.Members, member)
			p.load[member]++
			// Moving it to a random place among its equals mixes the groups.
			i, j := slices.IndexFunc(p.open, func(s *pb.Store) bool { return s.Id == member }), rand.IntN(len(p.open))
			p.open[i], p.open[j] = p.open[j], p.open[i]
		}
		p.groups = append(p.groups, group)
	}
}

// movable yields, while the pace allows, the groups that have all their copies.
// The order is random, so that a store gets old groups and young ones alike.
func (p *planner) movable(yield func(int, *pb.Group) bool) {
	for _, i := range rand.Perm(len(p.groups)) {
		if !p.empty && p.moving >= max(minMoving, len(p.groups)/movingOneIn) {
			return
		}
		if group := p.groups[i]; len(group.Former) == 0 && p.whole(group) && !yield(i, group) {
			return
		}
	}
}

// move swaps a member, unless the newcomer has enough to copy for now.
func (p *planner) move(i int, leaver, newcomer uint32) {
	if p.empty || p.arriving[newcomer] < maxArriving {
		p.swap(i, leaver, newcomer)
	}
}

// drain would rather wait than have a group span fewer failure domains.
func (p *planner) drain() {
	if !slices.ContainsFunc(p.Stores, func(store *pb.Store) bool { return store.Draining && p.load[store.Id] > 0 }) {
		return
	}
	for i, group := range p.movable {
		for _, member := range group.Members {
			if !p.Store(member).Draining {
				continue
			}
			rest := others(group, member)
			if newcomer := p.choose(rest, p.groupBytes(member)); newcomer != nil && p.neighbours(newcomer, rest) <= p.neighbours(p.Store(member), rest) {
				p.move(i, member, newcomer.Id)
				break
			}
		}
	}
}

// rebalance changes at most one member of each group: to span more failure
// domains, or else to even out the load.
func (p *planner) rebalance() {
	if len(p.open) == 0 {
		return
	}
	least := p.burden(p.choose(nil, 0), +1) * worthMoving
	oneDomain := countDomains(p.open) == 1
	for i, group := range p.movable {
		// The most burdened goes first, or a group would move twice where once would do.
		for _, member := range slices.SortedFunc(slices.Values(group.Members), func(a, b uint32) int {
			return cmp.Compare(p.burden(p.Store(b), -1), p.burden(p.Store(a), -1))
		}) {
			leaver, rest := p.Store(member), others(group, member)
			crowded := p.neighbours(leaver, rest)
			if p.burden(leaver, -1) <= least && (crowded == 0 || oneDomain) {
				continue
			}
			newcomer := p.choose(rest, p.groupBytes(member))
			if newcomer != nil && cmp.Or(
				cmp.Compare(p.neighbours(newcomer, rest), crowded),
				cmp.Compare(p.burden(newcomer, +1)*worthMoving, p.burden(leaver, -1))) < 0 {
				p.move(i, member, newcomer.Id)
				break
			}
		}
	}
}

// burden is a store's groups per byte, half-way to one more (+1) or one fewer (-1).
// A move from a higher burden to a lower one lowers the sum of load²/capacity, so
// moves come to an end, with loads in proportion to capacities.
func (p *planner) burden(store *pb.Store, step int) float64 {
	return float64(2*p.load[store.Id]+step) / float64(max(store.Capacity, 1))
}

// groupBytes guesses at the size of a store's groups. Nobody counts each.
func (p *planner) groupBytes(store uint32) uint64 {
	return p.health[store].Status.GetStoredBytes() / uint64(p.load[store])
}

// choose returns the best store to join the given ones in a group of some size, or nil.
func (p *planner) choose(members []uint32, bytes uint64) (best *pb.Store) {
	var fewest int
	var least float64
	for _, store := range p.open {
		neighbours := p.neighbours(store, members)
		if best != nil && neighbours > fewest || slices.Contains(members, store.Id) {
			continue
		}
		burden := p.burden(store, +1)
		// One that filled up half-way could never finish.
		if (best == nil || neighbours < fewest || burden < least) &&
			p.health[store.Id].Status.GetFreeBytes() >= bytes*uint64(p.arriving[store.Id]+1) {
			best, fewest, least = store, neighbours, burden
		}
	}
	return best
}

func countDomains(stores []*pb.Store) int {
	domains := map[string]bool{}
	for _, store := range stores {
		domains[store.Domain] = true
	}
	return len(domains)
}

// neighbours counts the members in a store's failure domain.
func (p *planner) neighbours(store *pb.Store, members []uint32) (count int) {
	for _, member := range members {
		if p.Store(member).Domain == store.Domain {
			count++
		}
	}
	return count
}

func (p *planner) swap(i int, leaver, newcomer uint32) {
	group := p.groups[i]
	former := slices.DeleteFunc(slices.Clone(group.Former), func(id uint32) bool { return id == newcomer })
	p.groups[i] = &pb.Group{Id: group.Id, Members: append(others(group, leaver), newcomer), Former: append(former, leaver)}
	p.load[leaver]--
	p.load[newcomer]++
	p.arriving[newcomer]++
	if len(group.Former) == 0 {
		p.moving++
	}
}

func others(group *pb.Group, member uint32) []uint32 {
	return slices.DeleteFunc(slices.Clone(group.Members), func(id uint32) bool { return id == member })
}
