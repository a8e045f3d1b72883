package placement

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/realmfs/realmfs/internal/wire/pb"
)

// newPatientRacks has the default policy, so a silent store is absent, and not out.
func newPatientRacks(t *testing.T, racks, each int) *farm {
	f := newRacks(t, racks, each)
	f.policy.OutAfter = DefaultOutAfter
	return f
}

func (f *farm) beginMaintenance(length time.Duration, stores ...uint32) error {
	change, err := Arrange(f.Map, f.health(), &pb.ArrangeStoresRequest{
		What: pb.ArrangeStoresRequest_BEGIN_MAINTENANCE, Stores: stores, MapPosition: uint64(f.Position), MaintenanceNanoseconds: int64(length),
	}, f.policy)
	if err == nil {
		f.apply(change)
	}
	return err
}

func (f *farm) stopForMaintenance(stores ...uint32) {
	f.t.Helper()
	if err := f.beginMaintenance(time.Hour, stores...); err != nil {
		f.t.Fatal(err)
	}
	for _, id := range stores {
		f.silent[id] = true
	}
}

// members describes who is in which group, in any order.
func (f *farm) members() (text string) {
	for _, group := range f.Groups {
		text += fmt.Sprint(slices.Sorted(slices.Values(group.Members)))
	}
	return text
}

func TestAMaintenanceEndsByItself(t *testing.T) {
	for name, jump := range map[string]time.Duration{"on time": time.Hour, "if a wrong clock set its end": -2 * MaxWait} {
		f := newRacks(t, 4, 2)
		before := f.members()
		f.stopForMaintenance(1)
		if f.settle(); f.Store(1).Out || f.members() != before {
			t.Fatalf("a store in maintenance was replaced: %v", f.loads())
		}
		f.policy.Now = f.policy.Now.Add(jump)
		if f.settle(); InMaintenance(f.Store(1)) || f.loads()[0] > 0 {
			t.Errorf("the maintenance does not end %s: %v", name, f.Store(1))
		}
	}
	for _, length := range []time.Duration{-time.Hour, 0, MaxWait + 1} {
		if newRacks(t, 3, 1).beginMaintenance(length, 1) == nil {
			t.Errorf("a maintenance of %v has begun", length)
		}
	}
}

func TestAGroupWithTwoMembersAwayReplacesTheOneThatIsNotInMaintenance(t *testing.T) {
	f := newPatientRacks(t, 4, 1)
	before := f.Map
	f.stopForMaintenance(1)
	f.silent[2] = true

	restarting := f.health()
	restarting[2] = Health{Silent: AbsentAfter - time.Second}
	if f.apply(Plan(f.Map, restarting, f.policy)); Plan(f.Map, restarting, f.policy) != nil {
		t.Fatal("a restart moves groups")
	}
	f.settle()
	for i, group := range f.Groups {
		old := before.Groups[i].Members
		hadBoth := slices.Contains(old, 1) && slices.Contains(old, 2)
		if f.Up(group) < Quorum || slices.Contains(old, 1) != slices.Contains(group.Members, 1) || slices.Equal(old, group.Members) == hadBoth {
			t.Errorf("the members %v became %v", old, group.Members)
		}
	}
}

func TestAStoreThatKeepsCrashingIsReplacedBesideOneInMaintenance(t *testing.T) {
	f := newPatientRacks(t, 6, 1)
	f.stopForMaintenance(f.Groups[0].Members[0])
	crashing := f.Groups[0].Members[1]
	for range 50 {
		health := f.health()
		health[crashing] = Health{Status: health[crashing].Status, starts: maxStarts}
		if change := Plan(f.Map, health, f.policy); change != nil {
			f.apply(change)
		}
	}
	if f.loads()[crashing-1] > 0 {
		t.Errorf("store %d is still relied on: %v", crashing, f.loads())
	}
}

func TestAnAbsentStoreExcusesAClientOnlyIfItMayHaveTheLastCopy(t *testing.T) {
	f := newPatientRacks(t, 3, 1)
	f.stopForMaintenance(1)
	f.settle()
	down := time.Unix(0, f.Store(1).DownSince)
	if !f.MayWaitForStore(f.Groups[0], down.Add(AbsentAfter/2)) || f.MayWaitForStore(f.Groups[0], down.Add(AbsentAfter)) {
		t.Error("the excuse does not end after a minute")
	}
	if f.rejoin(2); !f.MayWaitForStore(f.Groups[0], down.Add(time.Hour)) {
		t.Error("there is no excuse, though another member may have lost its disk")
	}
}

func TestAFullStoreThatIsAbsentHoldsUpNoWrite(t *testing.T) {
	f := newPatientRacks(t, 3, 1)
	health := f.health()
	health[1].Status.Full, health[2].Status.SpareBytes, health[3].Status.SpareBytes = true, 1<<20, 1<<20
	f.apply(Plan(f.Map, health, f.policy))
	health[1] = health[1].After(AbsentAfter)
	if f.apply(Plan(f.Map, health, f.policy)); f.Store(1).Out || !f.HasRoom(f.Groups[0]) || Spare(f.Map, health) == 0 {
		t.Errorf("%d bytes are spare beside %v", Spare(f.Map, health), f.Store(1))
	}
}

func TestNothingIsEvenedOutDuringAMaintenanceOrJustAfter(t *testing.T) {
	f := newPatientRacks(t, 4, 2)
	before := f.members()
	f.stopForMaintenance(1)
	f.join(1, "new")
	f.settle()
	clear(f.silent)
	f.settle()
	f.arrange("", pb.ArrangeStoresRequest_END_MAINTENANCE, 1)
	if f.settle(); f.members() != before {
		t.Fatalf("groups have moved: %v", f.loads())
	}
	f.policy.Now = f.policy.Now.Add(DefaultOutAfter)
	if f.settle(); f.loads()[8] < groupsPerStore-2 {
		t.Errorf("the new store is not filled: %v", f.loads())
	}
}

func TestAFullStoreIsRelievedDuringAMaintenance(t *testing.T) {
	d := newDepot(t, 6, 0.9, 1)
	d.change = func(id uint32, status *pb.StoreStatus) { status.Full = id <= 6 }
	d.settle()
	d.watch = func(change *pb.MapChange) { d.wantThreeRacks((*pb.Group).GetMembers, change.Groups) }
	d.stopForMaintenance(1)
	d.join(2, "new")
	if d.settle(); slices.Min(d.loads()) == 0 {
		t.Errorf("the loads are %v", d.loads())
	}
}

func TestAStoreThatReturnsGetsItsOwnGroupsBack(t *testing.T) {
	for _, repaired := range []bool{false, true} {
		f := newRacks(t, 4, 2)
		before := f.Map
		for _, store := range f.Stores {
			f.behind[store.Id] = !repaired
		}
		f.silent[1] = true
		if f.settle(); f.loads()[0] > 0 {
			t.Fatal("the store was not replaced")
		}
		f.rejoin(1)
		health := f.health()
		health[1] = Health{}.Joined().Reported(health[1].Status)
		f.apply(Plan(f.Map, health, f.policy))
		for i, group := range f.Groups {
			if slices.Contains(group.Members, 1) != slices.Contains(before.Groups[i].Members, 1) || len(group.Displaced) > 0 {
				t.Errorf("group %v became %v", before.Groups[i], group)
			}
		}
	}
}

func TestAStoreThatReturnsInAnotherDomainNarrowsNoGroup(t *testing.T) {
	f := newRacks(t, 4, 2)
	f.watch = func(change *pb.MapChange) { f.wantThreeRacks((*pb.Group).GetMembers, change.Groups) }
	f.silent[1] = true
	f.settle()
	clear(f.silent)
	f.apply(&pb.MapChange{Stores: []*pb.Store{{Id: 1, Domain: "rack1", Capacity: 1 << 40}}})
	if f.settle(); f.loads()[0] == 0 {
		t.Error("the store has no groups")
	}
}

func TestAStoreThatReturnsEmptyIsFilledAtTheUsualPace(t *testing.T) {
	f := newRacks(t, 4, 2)
	f.silent[1] = true
	f.settle()
	f.rejoin(1)
	health := f.health()
	health[1].Status.StoredBytes = 0
	if f.apply(Plan(f.Map, health, f.policy)); f.loads()[0] == 0 || f.loads()[0] > maxArriving {
		t.Errorf("the loads are %v", f.loads())
	}
}

func TestRandomAbsencesLeaveSoundGroups(t *testing.T) {
	for seed := range uint64(40) {
		random := rand.New(rand.NewPCG(seed, 0))
		f := newRacks(t, 3+random.IntN(3), 1+random.IntN(2))
		f.watch = func(change *pb.MapChange) {
			f.wantThreeRacks(Holders, change.Groups)
			for _, group := range change.Groups {
				listed := slices.Clone(group.Members)
				for _, d := range group.Displaced {
					if slices.Contains(listed, d.Store) || !slices.Contains(group.Members, d.StandIn) {
						t.Fatalf("seed %d: group %v became %v", seed, f.Group(group.Id), group)
					}
					listed = append(listed, d.Store)
				}
			}
		}
		restart := func(id uint32) {
			store := proto.CloneOf(f.Store(id))
			store.Down, store.Out, store.Incarnation = false, false, 0
			delete(f.silent, id)
			f.apply(&pb.MapChange{Stores: []*pb.Store{store}})
		}
		steps := []func(uint32){restart, restart, func(id uint32) { f.silent[id] = true }, func(id uint32) { f.stopForMaintenance(id) }}
		for range 20 {
			steps[random.IntN(len(steps))](uint32(1 + random.IntN(len(f.Stores))))
			f.settle()
		}
		for id := range f.silent {
			restart(id)
		}
		f.settle()
		f.wantThreeRacks((*pb.Group).GetMembers, f.Groups)
		if slices.ContainsFunc(f.Groups, func(g *pb.Group) bool { return len(g.Former)+len(g.Displaced) > 0 }) {
			t.Errorf("seed %d: all stores are back, and the groups are %v", seed, f.Groups)
		}
	}
}

func TestARestartIsNotHiddenByALaterChangeToTheAbsentStore(t *testing.T) {
	f := newPatientRacks(t, 3, 1)
	f.silent[1] = true
	f.settle()
	f.rejoin(2)
	f.stopForMaintenance(1)
	if !f.MayWaitForStore(f.Groups[0], f.policy.Now.Add(time.Hour)) {
		t.Error("there is no excuse, though another member may have lost its disk")
	}
}

func TestARestartCountsIfTheStoreHadNotCaughtUpWhenAnotherWentDown(t *testing.T) {
	f := newPatientRacks(t, 3, 1)
	f.rejoin(2)
	f.silent[1] = true
	health := f.health()
	health[2] = Health{}.Joined()
	f.apply(Plan(f.Map, health, f.policy))
	if !f.MayWaitForStore(f.Groups[0], f.policy.Now.Add(time.Hour)) {
		t.Error("there is no excuse, though another member may have lost its disk")
	}
}

func TestAnAbsentStoreIsReplacedBesideOneThatKeepsPausing(t *testing.T) {
	for between, wantWritable := range map[time.Duration]bool{time.Minute: true, forgetSilencesAfter: false} {
		f := newPatientRacks(t, 5, 1)
		f.silent[1] = true
		f.settle()
		status := f.health()[2].Status
		pausing := Health{}.After(DownAfter).After(time.Second)
		for range between / time.Second {
			pausing = pausing.Reported(status).After(time.Second)
		}
		for range 2 {
			health := f.health()
			health[2] = pausing.After(DownAfter)
			if change := Plan(f.Map, health, f.policy); change != nil {
				f.apply(change)
			}
		}
		if writable := !slices.ContainsFunc(f.Groups, func(g *pb.Group) bool { return f.Up(g) < Quorum }); writable != wantWritable {
			t.Errorf("in a second pause after %v, all groups take writes: %v", between, writable)
		}
	}
}
