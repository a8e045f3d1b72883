package placement

import (
	"fmt"
	"slices"
	"testing"

	"github.com/realmfs/realmfs/internal/wire/pb"
)

// racksOf counts the failure domains of some stores.
func (f *farm) racksOf(ids []uint32) int {
	var stores []*pb.Store
	for _, id := range ids {
		stores = append(stores, f.Store(id))
	}
	return countDomains(stores)
}

func (f *farm) wantThreeRacks(stores func(*pb.Group) []uint32, groups []*pb.Group) {
	f.t.Helper()
	for _, group := range groups {
		if f.racksOf(stores(group)) < Replicas {
			f.t.Fatalf("group %v spans too few domains", group)
		}
	}
}

// rejoin brings back a store that is out.
func (f *farm) rejoin(id uint32) {
	delete(f.silent, id)
	f.apply(&pb.MapChange{Stores: []*pb.Store{{Id: id, Domain: f.Store(id).Domain, Capacity: f.Store(id).Capacity}}})
}

func TestOneMachineAddedToAFullClusterGetsNoGroupToItself(t *testing.T) {
	d := newDepot(t, 3, 0.9, 1)
	d.change = func(id uint32, status *pb.StoreStatus) { status.Full = id <= 3 }
	d.settle()
	d.watch = func(change *pb.MapChange) { d.wantThreeRacks((*pb.Group).GetMembers, change.Groups) }
	d.join(6, "new")
	if d.settle(); slices.Min(d.loads()) == 0 {
		t.Errorf("the loads are %v", d.loads())
	}
}

func TestRacksThatWereAwayStayListedAndAreTakenBack(t *testing.T) {
	f := newRacks(t, 3, 4)
	f.watch = func(change *pb.MapChange) { f.wantThreeRacks(Holders, change.Groups) }
	for id := uint32(5); id <= 12; id++ {
		f.silent[id] = true
	}
	if f.settle(); slices.Max(f.loads()[4:]) > 0 {
		t.Fatalf("the stores that are away have not been replaced: %v", f.loads())
	}
	for id := uint32(5); id <= 12; id++ {
		f.rejoin(id)
	}
	before := f.Map
	change := Plan(f.Map, f.health(), f.policy)
	for _, group := range change.GetGroups() {
		if newcomer := group.Members[Replicas-1]; !slices.Contains(before.Group(group.Id).Former, newcomer) {
			t.Errorf("group %v became %v, and must be copied anew", before.Group(group.Id), group)
		}
	}
	f.settle()
	f.wantThreeRacks((*pb.Group).GetMembers, f.Groups)
	if slices.ContainsFunc(f.Groups, func(group *pb.Group) bool { return len(group.Former) > 0 }) {
		t.Error("former members are left")
	}
}

func TestRepairUsesTheMarginRatherThanGiveUpADomain(t *testing.T) {
	f := newRacks(t, 3, 2)
	f.silent[1] = true
	for range 2 {
		health := f.health()
		health[2].Status.Full, health[2].Status.FreeBytes, health[2].Status.RoomBytes = true, 0, f.free
		f.apply(Plan(f.Map, health, f.policy))
	}
	if f.wantThreeRacks((*pb.Group).GetMembers, f.Groups); f.loads()[0] > 0 {
		t.Errorf("the loads are %v", f.loads())
	}
}

func TestAStoreThatMayHaveTheLastCopyIsListedAgainAndCannotBeRemoved(t *testing.T) {
	f := newFarm(t)
	for rack := range 8 {
		f.join(1, fmt.Sprint("rack", rack))
	}
	f.settle()
	f.stored, f.free = 1<<30, 1<<39
	id := f.Groups[0].Members[0]
	f.arrange("", drain, id)
	f.settle()
	for _, member := range f.Groups[0].Members {
		f.silent[member] = true
	}
	f.settle()
	health := f.health()
	health[id].Status.Groups = []*pb.GroupStatus{{Id: 1, Bytes: 1000}}
	if _, err := Arrange(f.Map, health, &pb.ArrangeStoresRequest{What: remove, Stores: []uint32{id}, MapPosition: uint64(f.Position)}, f.policy); err == nil {
		t.Error("the store can be removed")
	}
	if change := Plan(f.Map, health, f.policy); change == nil || !slices.Contains(Holders(change.Groups[0]), id) {
		t.Errorf("the plan is %v", change)
	}
}

func TestAStoreThatIsDownIsNotRemovedWhileAGroupLacksItsData(t *testing.T) {
	f := newRacks(t, 8, 1)
	replaced := f.Groups[0].Members[0]
	f.silent[replaced] = true
	f.settle()
	f.arrange("", drain, replaced)

	health := f.health()
	lacking := health[f.Groups[0].Members[0]].with(1)
	lacking.Behind, lacking.Stalled, lacking.Missing, lacking.Sourceless = true, true, 1, 1
	if _, err := Arrange(f.Map, health, &pb.ArrangeStoresRequest{What: remove, Stores: []uint32{replaced}, MapPosition: uint64(f.Position)}, f.policy); err == nil {
		t.Error("the store can be removed while a version has no source")
	}

	members := f.Groups[0].Members
	for _, id := range members {
		f.silent[id] = true
	}
	f.settle()
	f.arrange("may have the last copy", remove, replaced)
	f.rejoin(members[0])
	f.settle()
	f.arrange("", remove, replaced)
}

func TestAStoreThatIsDownIsNotRemovedBeforeAGroupKnowsWhatItLacks(t *testing.T) {
	f := newRacks(t, 8, 1)
	replaced := f.Groups[0].Members[0]
	f.silent[replaced] = true
	f.settle()
	f.arrange("", drain, replaced)
	health := f.health()
	for i, id := range f.Groups[0].Members {
		health[id].with(1).Behind = true
		_, err := Arrange(f.Map, health, &pb.ArrangeStoresRequest{What: remove, Stores: []uint32{replaced}, MapPosition: uint64(f.Position)}, f.policy)
		if refused := err != nil; refused != (i+1 == Replicas) {
			t.Errorf("with %d members behind, removal gives %v", i+1, err)
		}
	}
}

func TestANewcomerThatIsCutOffIsNotReplacedAtThePriceOfADomain(t *testing.T) {
	for disks, replaced := range map[int]bool{2: false, 3: true} {
		f := newRacks(t, 3, disks)
		f.silent[1] = true
		f.apply(Plan(f.Map, f.health(), f.policy))
		f.apply(Plan(f.Map, f.health(), f.policy))
		group := f.Groups[slices.IndexFunc(f.Groups, func(g *pb.Group) bool { return len(g.Former) > 0 })]
		newcomer, health := group.Members[Replicas-1], f.health()
		health[newcomer].with(group.Id).Behind, health[newcomer].with(group.Id).CutOff = true, true
		f.apply(Plan(f.Map, health, f.policy))
		if f.wantThreeRacks((*pb.Group).GetMembers, f.Groups); slices.Contains(f.Group(group.Id).Members, newcomer) == replaced {
			t.Errorf("with %d disks in a rack, group %v became %v", disks, group, f.Group(group.Id))
		}
	}
}
