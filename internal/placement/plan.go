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
	p.addGroups()
	if p.calm() {
		p.rebalance()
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
		down, out, full := store.Down, store.Out, store.Full
		if h.Silent >= DownAfter {
			down, out = true, out || h.Silent >= OutAfter
		} else if h.Status.GetIncarnation() == store.Incarnation {
			down, full = false, h.Status.Full
		}
		if down == store.Down && out == store.Out && full == store.Full {
			continue
		}
		next := proto.CloneOf(store)
		next.Down, next.Out, next.Full = down, out, full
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
	health map[uint32]Health
	groups []*pb.Group // As planned so far.
	load   map[uint32]int
	open   []*pb.Store // Those that can take on a group.
}

func newPlanner(m *Map, health map[uint32]Health) *planner {
	p := &planner{Map: m, health: health, groups: slices.Clone(m.Groups), load: map[uint32]int{}}
	for _, group := range m.Groups {
		for _, member := range group.Members {
			p.load[member]++
		}
	}
	for _, store := range m.Stores {
		if !store.Down && !store.Full {
			p.open = append(p.open, store)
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
	return !slices.ContainsFunc(p.groups, func(group *pb.Group) bool { return len(group.Former) > 0 || !p.whole(group) })
}

func (p *planner) retireFormer() {
	for i, group := range p.groups {
		if len(group.Former) > 0 && p.whole(group) {
			p.groups[i] = &pb.Group{Id: group.Id, Members: group.Members, Since: group.Since}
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
			if newcomer := p.choose(others(p.groups[i], member)); newcomer != nil {
				p.swap(i, member, newcomer.Id)
			}
		}
	}
}

func (p *planner) addGroups() {
	for len(p.open) >= Replicas && len(p.groups)*Replicas < len(p.open)*groupsPerStore {
		group := &pb.Group{Id: uint32(len(p.groups) + 1)}
		for range Replicas {
			member := p.choose(group.Members).Id
			group.Members = append(group.Members, member)
			p.load[member]++
			// Moving it to a random place among its equals mixes the groups.
			i, j := slices.IndexFunc(p.open, func(s *pb.Store) bool { return s.Id == member }), rand.IntN(len(p.open))
			p.open[i], p.open[j] = p.open[j], p.open[i]
		}
		p.groups = append(p.groups, group)
	}
}

// rebalance changes at most one member of each group: to span more failure
// domains, or else to even out the load.
func (p *planner) rebalance() {
	if len(p.open) == 0 {
		return
	}
	least := p.load[p.choose(nil).Id]
	domains := map[string]bool{}
	for _, store := range p.open {
		domains[store.Domain] = true
	}
	for i, group := range p.groups {
		for _, member := range group.Members {
			rest := others(group, member)
			crowded := p.neighbours(p.Store(member), rest)
			if p.load[member] < least+2 && (crowded == 0 || len(domains) == 1) {
				continue
			}
			newcomer := p.choose(rest)
			if newcomer != nil && cmp.Or(
				cmp.Compare(p.neighbours(newcomer, rest), crowded),
				cmp.Compare(p.load[newcomer.Id]+1, p.load[member])) < 0 {
				p.swap(i, member, newcomer.Id)
				break
			}
		}
	}
}

// choose returns the best store to join the given ones, or nil.
func (p *planner) choose(members []uint32) (best *pb.Store) {
	for _, store := range p.open {
		if !slices.Contains(members, store.Id) && (best == nil || cmp.Or(
			cmp.Compare(p.neighbours(store, members), p.neighbours(best, members)),
			cmp.Compare(p.load[store.Id], p.load[best.Id])) < 0) {
			best = store
		}
	}
	return best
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
}

func others(group *pb.Group, member uint32) []uint32 {
	return slices.DeleteFunc(slices.Clone(group.Members), func(id uint32) bool { return id == member })
}
