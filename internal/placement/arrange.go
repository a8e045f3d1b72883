package placement

import (
	"fmt"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/realmfs/realmfs/internal/wire/pb"
)

// Present returns the stores that have not been removed.
func (m *Map) Present() []*pb.Store {
	return slices.DeleteFunc(slices.Clone(m.Stores), (*pb.Store).GetRemoved)
}

// Duties returns, by store, how many groups rely on it: as a member, or as a former
// one whose copies are still needed. A store that has none holds nothing of value.
func (m *Map) Duties() map[uint32]int {
	duties := map[uint32]int{}
	for _, group := range m.GroupsAndColumns() {
		for _, id := range Holders(group) {
			duties[id]++
		}
	}
	return duties
}

// dutiesAfterRecall counts also the groups that are about to list a store again, so that
// a removal cannot slip in between a store's return and the next plan.
func dutiesAfterRecall(m *Map, health map[uint32]Health) map[uint32]int {
	p, planned := newPlanner(m, health), &Map{}
	p.recallFormer()
	for _, g := range p.all {
		planned.Groups = append(planned.Groups, g.Group)
	}
	return planned.Duties()
}

// wantingGroup returns a group that may have data which no store that is up can give, or nil. The map does
// not say where a replaced store has been, so any that is down may have that data.
func wantingGroup(m *Map, health map[uint32]Health) *pb.Group {
	for _, group := range m.GroupsAndColumns() {
		stalled := func(id uint32) bool { return !m.Store(id).Down && health[id].with(group.Id).GetStalled() }
		// Members that are still listing, as on new disks, have yet to find out what they lack.
		lacking := func(group *pb.Group) bool {
			return !slices.ContainsFunc(group.Members, func(id uint32) bool { return !m.Store(id).Down && !health[id].with(group.Id).GetBehind() })
		}
		unreadable := lacking(group) && len(slices.DeleteFunc(slices.Clone(m.Kin(group)), lacking)) < max(int(group.DataColumns), 1)
		if unreadable || slices.ContainsFunc(group.Members, stalled) {
			return group
		}
	}
	return nil
}

// Arranged reports whether a store is as an operator has asked.
func Arranged(store *pb.Store, what pb.ArrangeStoresRequest_What) bool {
	switch what {
	case pb.ArrangeStoresRequest_DRAIN:
		return store.GetDraining()
	case pb.ArrangeStoresRequest_UNDRAIN:
		return !store.GetDraining()
	case pb.ArrangeStoresRequest_BEGIN_MAINTENANCE:
		return false // Each request sets a new end.
	case pb.ArrangeStoresRequest_END_MAINTENANCE:
		return !InMaintenance(store)
	}
	return store.GetRemoved()
}

// Arrange returns the change that an operator asks for, nil if there is nothing to
// do, or why it must not be made.
func Arrange(m *Map, health map[uint32]Health, request *pb.ArrangeStoresRequest, policy Policy) (*pb.MapChange, error) {
	change, duties, wanting := &pb.MapChange{}, dutiesAfterRecall(m, health), wantingGroup(m, health)
	for _, id := range slices.Compact(slices.Sorted(slices.Values(request.Stores))) {
		store := proto.CloneOf(m.Store(id))
		switch {
		case store == nil:
			return nil, fmt.Errorf("there is no store %d", id)
		case store.Changed > request.MapPosition:
			return nil, nil
		case Arranged(store, request.What):
			continue
		case store.Removed:
			return nil, fmt.Errorf("store %d has been removed", id)
		case request.What == pb.ArrangeStoresRequest_UNDRAIN:
			store.Draining = false
		case request.What == pb.ArrangeStoresRequest_DRAIN:
			store.Draining = true
		case request.What == pb.ArrangeStoresRequest_BEGIN_MAINTENANCE:
			length := time.Duration(request.MaintenanceNanoseconds)
			if err := CheckMaintenance(length); err != nil {
				return nil, err
			}
			store.MaintenanceUntil = policy.Now.Add(length).UnixNano()
		case request.What == pb.ArrangeStoresRequest_END_MAINTENANCE:
			endMaintenance(store, policy.Now)
		case request.What != pb.ArrangeStoresRequest_REMOVE:
			return nil, fmt.Errorf("%d is nothing that can be done to a store", request.What)
		case !store.Draining:
			return nil, fmt.Errorf("store %d has not been drained", id)
		case duties[id] > 0:
			return nil, fmt.Errorf("store %d has not been drained: %d replica groups may need its copies", id, duties[id])
		case !store.Down && slices.ContainsFunc(health[id].Status.GetGroups(), (*pb.GroupStatus).GetUnshared):
			return nil, fmt.Errorf("store %d may have the only copies of data that a backup needs, in groups that the recovery has forgotten: "+
				"if that lasts, first accept the recovery and make a new backup", id)
		case !store.Down && wanting != nil && health[id].Status.GetUnsettledPieces() > 0:
			return nil, fmt.Errorf("store %d has coded pieces that may be the only copies of data that group %d lacks: wait until it has handed them over", id, wanting.Id)
		case store.Down && wanting != nil:
			return nil, fmt.Errorf("store %d is down, and may have the last copy of data that replica group %d lacks, if it once was in that group: "+
				"start it, or else first deal with that group's stores %v: bring one back, or run 'realmfs fsck --give-up' and remove them too",
				id, wanting.Id, wanting.Members)
		default:
			store.Removed, store.Down, store.Out, store.Full, store.Incarnation = true, true, true, false, 0
		}
		change.Stores = append(change.Stores, store)
	}
	if len(change.Stores) == 0 {
		return nil, nil
	}
	if request.What == pb.ArrangeStoresRequest_DRAIN {
		if err := checkDrain(m, health, request, policy); err != nil {
			return nil, err
		}
	}
	return change, nil
}
