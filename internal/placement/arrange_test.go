package placement

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/realmfs/realmfs/internal/wire/pb"
)

const (
	drain   = pb.ArrangeStoresRequest_DRAIN
	undrain = pb.ArrangeStoresRequest_UNDRAIN
	remove  = pb.ArrangeStoresRequest_REMOVE
)

// newRacks returns a farm that holds data. The first rack has the first ids.
func newRacks(t *testing.T, racks, each int) *farm {
	f := newFarm(t)
	for rack := range racks {
		f.join(each, fmt.Sprint("rack", rack))
	}
	f.settle()
	f.stored, f.free = 1<<30, 1<<39
	return f
}

// arrange wants a refusal with the given words, or none.
func (f *farm) arrange(refusal string, what pb.ArrangeStoresRequest_What, stores ...uint32) {
	f.t.Helper()
	change, err := Arrange(f.Map, f.health(), &pb.ArrangeStoresRequest{What: what, Stores: stores, MapPosition: uint64(f.Position)}, f.policy)
	if (err == nil) != (refusal == "") || !strings.Contains(fmt.Sprint(err), refusal) {
		f.t.Fatalf("%v of %v gave %v, want %q", what, stores, err, refusal)
	}
	if change != nil {
		f.apply(change)
	}
}

// watchMoves fails the test unless moves are paced, and give up neither a copy nor a domain.
func (f *farm) watchMoves() {
	f.watch = func(change *pb.MapChange) {
		moving, arriving := 0, map[uint32]int{}
		for _, group := range merge(f.Groups, change.Groups) {
			var stores []*pb.Store
			for _, id := range group.Members {
				stores = append(stores, f.Store(id))
			}
			if countDomains(stores) < Replicas {
				f.t.Fatalf("group %v spans too few domains", group)
			}
			for _, id := range f.Group(group.Id).GetMembers() {
				if !slices.Contains(group.Members, id) && !slices.Equal(group.Former, []uint32{id}) {
					f.t.Fatalf("group %v became %v", f.Group(group.Id), group)
				}
			}
			if len(group.Former) > 0 {
				moving++
				arriving[group.Members[Replicas-1]]++
			}
		}
		for id, groups := range arriving {
			if groups > maxArriving || moving > max(minMoving, len(f.Groups)/movingOneIn) {
				f.t.Fatalf("%d groups are moving, %d of them to store %d", moving, groups, id)
			}
		}
	}
}

func TestOldGroupsMoveToNewStoresAtAPace(t *testing.T) {
	f := newRacks(t, 3, 10)
	old := len(f.Groups)
	f.watchMoves()
	for rack := range 3 {
		f.join(10, fmt.Sprint("rack", rack))
	}
	f.settle()
	if loads := f.loads(); slices.Min(loads) < groupsPerStore-1 || slices.Max(loads) > groupsPerStore+1 {
		t.Errorf("the loads are %v", loads)
	}
	f.Groups = f.Groups[:old] // Only these hold data.
	if loads := f.loads(); slices.Max(loads)-slices.Min(loads) > 1 {
		t.Errorf("the old groups are spread as %v", loads)
	}
}

func TestStoresGetGroupsInProportionToTheirSize(t *testing.T) {
	f := newFarm(t)
	for _, size := range []uint64{1, 2, 4} {
		for rack := range 4 {
			f.joinSized(2, fmt.Sprint("rack", rack), size<<40)
		}
		f.settle()
		f.stored, f.free = 1, 1<<39
	}
	for i, load := range f.loads() {
		share := float64(len(f.Groups)*Replicas) * float64(f.Stores[i].Capacity>>40) / (8 * (1 + 2 + 4))
		if float64(load) < share-1.5 || float64(load) > share+1.5 {
			t.Errorf("store %d has %d groups for a share of %.1f", i+1, load, share)
		}
	}
}

func TestADrainedRackIsRemoved(t *testing.T) {
	f := newRacks(t, 4, 3)
	f.watchMoves()
	f.arrange("", drain, 1, 2, 3)
	f.arrange("not been drained", remove, 1)
	f.settle()
	f.arrange("", remove, 1, 2, 3)
	f.arrange("has been removed", undrain, 1)
	if f.settle(); len(f.Present()) != 9 || slices.Max(f.loads()[:3]) > 0 {
		t.Errorf("%d stores are left, with loads %v", len(f.Present()), f.loads())
	}
}

func TestAStoreThatDiesDuringItsDrainIsReplacedAtOnce(t *testing.T) {
	f := newRacks(t, 4, 1)
	f.arrange("", drain, 1)
	health := f.health()
	health[1] = Health{Silent: DownAfter}
	f.apply(Plan(f.Map, health, f.policy))
	if f.apply(Plan(f.Map, health, f.policy)); f.loads()[0] != 0 {
		t.Errorf("the loads are %v", f.loads())
	}
}

func TestADrainWaitsRatherThanGiveUpADomain(t *testing.T) {
	f := newRacks(t, 3, 2)
	f.watchMoves()
	f.arrange("", drain, 1)
	f.apply(&pb.MapChange{Stores: []*pb.Store{{Id: 2, Domain: "rack0", Full: true, Incarnation: f.Store(2).Incarnation}}})
	health := f.health()
	health[2].Status.Full = true
	if change := Plan(f.Map, health, f.policy); change != nil {
		t.Errorf("with its rack's other store full, the plan is %v", change)
	}
}

func TestNoGroupMovesToAStoreThatItWouldFill(t *testing.T) {
	f := newRacks(t, 6, 1)
	f.join(1, "new")
	health := f.health()
	health[7].Status.FreeBytes = f.stored / groupsPerStore * 3 / 2
	f.apply(Plan(f.Map, health, f.policy))
	if loads := f.loads(); loads[6] != 1 {
		t.Errorf("the new store has room for one group, and the loads are %v", loads)
	}
}

func TestADeadStoreNeedsRoomOnlyForWhatItStillHas(t *testing.T) {
	for _, c := range []struct{ replaced, unaccepted, granted bool }{{true, false, true}, {false, false, false}, {false, true, true}} {
		f := newRacks(t, 4, 1)
		last := f.health()[1].Status
		if !c.replaced {
			f.policy.OutAfter = MaxWait
		}
		f.silent[1] = true
		f.settle()
		f.free, f.policy.Unaccepted = 0, c.unaccepted
		health := f.health()
		health[1] = Health{Status: last, Silent: MinOutAfter}
		if _, err := Arrange(f.Map, health, &pb.ArrangeStoresRequest{What: drain, Stores: []uint32{1}, MapPosition: uint64(f.Position)}, f.policy); (err == nil) != c.granted {
			t.Errorf("%+v: %v", c, err)
		}
	}
}

func TestDrainsThatCannotBeFinishedAreRefused(t *testing.T) {
	f := newRacks(t, 3, 2)
	f.arrange("no store 7", drain, 7)
	f.arrange("leave 2 working stores", drain, 1, 2, 3, 5)
	f.arrange("2 failure domains", drain, 1, 2)
	f.arrange("", drain, 1)
	f.arrange("2 failure domains", drain, 2)
	f.arrange("", undrain, 1)
	f.free = f.stored / 6
	f.arrange("would have to move", drain, 2)

	f = newRacks(t, 6, 1)
	doomed := f.Groups[0].Members
	for _, id := range doomed {
		f.silent[id] = true
	}
	f.settle()
	f.arrange("would lose data", drain, doomed[0])
}

func TestALateRepeatOfADrainDoesNothing(t *testing.T) {
	f := newRacks(t, 4, 1)
	late := &pb.ArrangeStoresRequest{What: drain, Stores: []uint32{1}, MapPosition: uint64(f.Position)}
	f.arrange("", drain, 1)
	f.arrange("", undrain, 1)
	if change, err := Arrange(f.Map, f.health(), late, f.policy); change != nil || err != nil {
		t.Errorf("it gave %v, %v", change, err)
	}
}
