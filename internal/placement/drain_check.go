package placement

import (
	"cmp"
	"fmt"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/realmfs/realmfs/internal/wire/pb"
)

// stranded reports whether all of a group's members are down, and one is among the given stores.
// A group is not stranded while a quorum of former members is up. A restored backup has such groups
// if their data has moved since it was made.
func (m *Map) stranded(group *pb.Group, stores []uint32) bool {
	return m.Up(group) == 0 && m.Up(&pb.Group{Members: group.Former}) < Quorum &&
		slices.ContainsFunc(group.Members, func(id uint32) bool { return slices.Contains(stores, id) })
}

// checkDrain refuses what could not be finished. Data is safe without it, since a
// store is removed only once its groups are whole elsewhere.
func checkDrain(m *Map, health map[uint32]Health, request *pb.ArrangeStoresRequest, policy Policy) error {
	proposed := &Map{Stores: slices.Clone(m.Stores), Groups: m.Groups, Sets: m.Sets, Coding: m.Coding}
	for _, id := range request.Stores {
		proposed.Stores[id-1] = proto.CloneOf(m.Store(id))
		proposed.Stores[id-1].Draining = true
	}
	p := newPlanner(proposed, health)
	if err := cmp.Or(p.checkLastCopies(request), checkRest(m, health, request.Stores, p.toMove(health, policy))); err != nil {
		return err
	}
	// Repair replaces a dead store wherever it can, and the coded data then moves to a width that fits.
	if m.Up(&pb.Group{Members: request.Stores}) == 0 {
		return nil
	}
	return p.rehearseDrain(policy.Backups || policy.Keeping || request.GivenUp)
}

// checkLastCopies refuses to write off stores that are down, while some data cannot be read without them.
func (p *planner) checkLastCopies(request *pb.ArrangeStoresRequest) error {
	leavers, emptyGroups := request.Stores, request.EmptyGroups
	const advice = "bring one of them back, or if they are gone for good: realmfs fsck --give-up"
	for _, group := range p.Groups {
		if p.stranded(group, leavers) && !slices.Contains(emptyGroups, group.Id) {
			return fmt.Errorf("that would lose data: stores %v hold the only copies of replica group %d, and all are down; %s", group.Members, group.Id, advice)
		}
	}
	// Repair may have given a column a new member already, which cannot get its pieces.
	readable := func(column *pb.Group, member uint32) bool {
		s := p.store(member)
		return !s.Down && s.with(column.Id).GetSourceless() == 0 || p.Up(&pb.Group{Members: column.Former}) > 0 || slices.Contains(emptyGroups, column.Id)
	}
	// The stores take a while to hear of a give-up. If it was of other data, the drain only waits: those that are out lose nothing by it.
	guarded := func(id uint32) bool { return slices.Contains(leavers, id) && (!request.GivenUp || !p.store(id).Out) }
	for _, set := range p.Sets {
		var awaited []uint32
		for _, column := range set {
			if !readable(column, column.Members[0]) {
				awaited = append(awaited, slices.DeleteFunc(Holders(column), func(id uint32) bool { return !p.store(id).Down })...)
			}
		}
		stalled := func(column *pb.Group) bool {
			return !p.store(column.Members[0]).Down && p.store(column.Members[0]).with(column.Id).GetStalled()
		}
		lacking := p.Margin(set[0], readable).Stores < 0 || slices.ContainsFunc(set, stalled)
		if lacking && slices.ContainsFunc(awaited, guarded) {
			return fmt.Errorf("that would lose data: set %d of coded data cannot be rebuilt without the stores %v, which are down; %s",
				set.ID(), slices.Compact(slices.Sorted(slices.Values(awaited))), advice)
		}
	}
	return nil
}

// toMove returns the bytes for which the drains need room now. Repair may have replaced a dead store since its last report.
// What is left of it can wait for the room that accepting a recovery frees, since that waits for its drain to begin.
func (p *planner) toMove(health map[uint32]Health, policy Policy) (bytes uint64) {
	for _, store := range p.Present() {
		if store.Draining && !store.Down {
			bytes += health[store.Id].Status.GetStoredBytes()
		}
	}
	for _, g := range p.all {
		for _, member := range g.Members {
			if leaver := p.store(member); leaver.Draining && leaver.Down && !policy.Unaccepted {
				bytes += g.bytes
			}
		}
	}
	return bytes
}

// checkRest looks at the stores that would be left, as a whole.
func checkRest(m *Map, health map[uint32]Health, leavers []uint32, toMove uint64) error {
	var before, working, after []*pb.Store
	var room uint64
	for _, store := range m.Present() {
		status := health[store.Id].Status
		if !store.Draining && !slices.Contains(leavers, store.Id) && !store.Down {
			after, room = append(after, store), room+status.GetFreeBytes()+status.GetGarbageBytes()
		}
		if !store.Draining {
			if before = append(before, store); !store.Down {
				working = append(working, store)
			}
		}
	}
	switch need := min(Replicas, countDomains(before)); {
	case len(after) < Replicas:
		return fmt.Errorf("that would leave %d working stores, and three copies need %d: add a store first", len(after), Replicas)
	case countDomains(after) < need:
		return fmt.Errorf("that would leave working stores in %d failure domains instead of %d: add a store in another domain first", countDomains(after), need)
	case countDomains(after) < min(WidthOf(m.Coding).Columns(), countDomains(working)): // Dead stores may go: that makes nothing worse.
		return fmt.Errorf("that would leave working stores in %d failure domains, and the %v code needs %d: add a store in another domain first",
			countDomains(after), WidthOf(m.Coding), WidthOf(m.Coding).Columns())
	case toMove > room:
		return fmt.Errorf("%d MiB would have to move, and the other stores have room for %d: add a store first", toMove>>20, room>>20)
	}
	return nil
}

// rehearseDrain finds a place for all that working stores are to give up, by the rule of the drain itself.
// The sets of an earlier code need none, since they are being emptied, unless some of their stripes must stay.
func (p *planner) rehearseDrain(stripesStay bool) error {
	width := p.CodeWidth()
	for _, g := range slices.SortedStableFunc(slices.Values(p.all), func(a, b *group) int { return cmp.Compare(b.bytes, a.bytes) }) {
		for _, member := range g.Members {
			if leaver := p.store(member); !leaver.Draining || leaver.Down {
				continue
			}
			switch heir := p.heir(g, member); {
			case heir != nil:
				p.swap(g, member, heir)
			case g.set == nil || p.SetOf(g.Id).Width() == width:
				return fmt.Errorf("store %d could not hand over all its data: the stores that have room are in failure domains that hold some of it already; "+
					"first add a store in the domain %q, or in a new one", member, p.store(member).Domain)
			case stripesStay:
				return fmt.Errorf("store %d has pieces of the earlier %v code, which have no other failure domain to go to: delete any files that were given up, "+
					"and wait until 'realmfs erasure status' has nothing to code, and the backups made until then have expired", member, p.SetOf(g.Id).Width())
			}
		}
	}
	return nil
}
