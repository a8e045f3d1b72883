package placement

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/realmfs/realmfs/internal/wire/pb"
)

// depot is a farm whose groups have sizes. A store gets a group at once if it fits.
type depot struct {
	*farm
	bytes map[uint32]uint64 // By group.
	// change alters what a store reports.
	change func(id uint32, status *pb.StoreStatus)
}

// newDepot fills stores of the given sizes in TiB, which are dealt out to six racks,
// with groups that differ in size by up to a half.
func newDepot(t testing.TB, stores int, fill float64, sizes ...uint64) *depot {
	d := &depot{farm: newFarm(t), bytes: map[uint32]uint64{}, change: func(uint32, *pb.StoreStatus) {}}
	var capacity, drawn float64
	for i := range stores {
		d.joinSized(1, fmt.Sprint("rack", i%6), sizes[i/6%len(sizes)]<<40)
		capacity += float64(d.Stores[i].Capacity)
	}
	d.settle()
	weights := make([]float64, len(d.Groups))
	for i := range weights {
		weights[i] = 0.75 + rand.Float64()/2
		drawn += weights[i]
	}
	for i, weight := range weights {
		d.bytes[uint32(i+1)] = uint64(weight / drawn * fill * capacity / Replicas)
	}
	d.settle()
	return d
}

func (d *depot) health() map[uint32]Health {
	health := d.farm.health()
	for id, h := range health {
		if h.Status == nil {
			continue
		}
		for _, group := range h.Status.Groups {
			group.Bytes = d.bytes[group.Id]
			h.Status.StoredBytes += group.Bytes
		}
		h.Status.RoomBytes = h.Status.CapacityBytes - min(h.Status.StoredBytes, h.Status.CapacityBytes)
		h.Status.FreeBytes = h.Status.RoomBytes - min(h.Status.RoomBytes, 1<<30)
		h.Status.Full = h.Status.FreeBytes == 0
		d.change(id, h.Status)
	}
	return health
}

func (d *depot) settle() {
	d.t.Helper()
	for range 200 {
		change := Plan(d.Map, d.health(), d.policy)
		if change == nil {
			return
		}
		d.apply(change)
	}
	d.t.Fatal("the plan does not settle")
}

// wantEven fails if a store that is up is more than 5% from its share, or holds more than it can.
func (d *depot) wantEven() {
	d.t.Helper()
	var stored, capacity, worst float64
	health := d.health()
	for _, h := range health {
		stored, capacity = stored+float64(h.Status.GetStoredBytes()), capacity+float64(h.Status.GetCapacityBytes())
	}
	for id, h := range health {
		if h.Status == nil {
			continue
		}
		off := float64(h.Status.StoredBytes)/float64(h.Status.CapacityBytes)/(stored/capacity) - 1
		if worst = max(worst, math.Abs(off)); math.Abs(off) > 0.05 || h.Status.StoredBytes > h.Status.CapacityBytes {
			d.t.Errorf("store %d is %+.1f%% from its share, with %d groups", id, 100*off, len(h.Status.Groups))
		}
	}
	d.t.Logf("%d groups, %.0f%% full, and the furthest store is %.1f%% from its share", len(d.Groups), 100*stored/capacity, 100*worst)
}

func TestNearlyFullStoresAreEvenAndSurviveALoss(t *testing.T) {
	for name, sizes := range map[string][]uint64{"equal": {8}, "unequal": {4, 8, 16}} {
		t.Run(name, func(t *testing.T) {
			d := newDepot(t, 54, 0.9, sizes...)
			d.wantEven()
			d.silent[13] = true
			if d.settle(); d.Duties()[13] > 0 {
				t.Errorf("%d groups still rely on the lost store", d.Duties()[13])
			}
			d.wantEven()
		})
	}
}

func TestRepairWaitsForRoomAndUsesStoresThatAreAdded(t *testing.T) {
	d := newDepot(t, 6, 0.95, 1)
	d.silent[1] = true
	if d.settle(); d.loads()[0] == 0 {
		t.Fatal("all of the lost store's groups were placed, though there is no room for them")
	}
	d.joinSized(1, "new", 1<<40)
	if d.settle(); d.Duties()[1] > 0 {
		t.Errorf("%d groups still rely on the lost store", d.Duties()[1])
	}
}

func TestANewcomerThatRunsOutOfRoomIsReplaced(t *testing.T) {
	d := newDepot(t, 6, 0.5, 1)
	d.silent[1] = true
	d.apply(Plan(d.Map, d.health(), d.policy))
	d.apply(Plan(d.Map, d.health(), d.policy))
	moved := d.Groups[slices.IndexFunc(d.Groups, func(g *pb.Group) bool { return len(g.Former) > 0 })]
	newcomer := moved.Members[Replicas-1]
	d.change = func(id uint32, status *pb.StoreStatus) {
		if id != newcomer {
			return
		}
		status.Full, status.FreeBytes, status.RoomBytes = true, 0, 0
		if group := (Health{Status: status}).with(moved.Id); group != nil {
			group.Behind, group.Missing, status.OutOfRoom = true, 1, true
		}
	}
	if d.settle(); slices.Contains(Holders(d.Group(moved.Id)), newcomer) || d.Duties()[1] > 0 {
		t.Errorf("store %d is full, and the group is %v", newcomer, d.Group(moved.Id))
	}
}

func TestLostVersionsHoldUpOnlyTheirOwnGroups(t *testing.T) {
	d := newDepot(t, 6, 0.5, 1)
	var lost []uint32 // More of them than the pace lets move at once.
	for _, group := range d.Groups {
		if slices.Contains(group.Members, 1) && len(lost) <= minMoving {
			lost = append(lost, group.Id)
		}
	}
	d.change = func(_ uint32, status *pb.StoreStatus) {
		for _, group := range status.Groups {
			if slices.Contains(lost, group.Id) {
				group.Behind, group.Stalled, group.Missing, group.Sourceless = true, true, 1, 1
			}
		}
	}
	d.arrange("", drain, 1)
	if d.settle(); d.loads()[0] != 0 || d.Duties()[1] != len(lost) {
		t.Errorf("store 1 is a member of %d groups, and %d rely on it; want 0 and %d", d.loads()[0], d.Duties()[1], len(lost))
	}
}

func TestAStoreThatKeepsStartingGivesUpItsGroups(t *testing.T) {
	f := newRacks(t, 4, 1)
	f.behind[1] = true
	var sick Health
	for starts := 1; f.loads()[0] > 0; starts++ {
		health := f.health()
		sick = sick.Joined().Reported(health[1].Status)
		health[1] = sick
		if change := Plan(f.Map, health, f.policy); (change != nil) != (starts >= maxStarts) {
			t.Fatalf("after %d starts the plan is %v", starts, change)
		} else if change != nil {
			f.apply(change)
		}
	}
	if sick = sick.After(steadyAfter).Reported(sick.Status); sick.starts != 0 {
		t.Errorf("after a steady minute, %d starts count against it", sick.starts)
	}
}

func TestEmptyStoresMakeAFullClusterWritableAtOnce(t *testing.T) {
	d := newDepot(t, 6, 0.9, 1)
	d.change = func(id uint32, status *pb.StoreStatus) { status.Full = id <= 6 }
	d.settle()
	for rack := range 3 {
		d.joinSized(1, fmt.Sprint("rack", rack), 1<<40)
	}
	if d.apply(Plan(d.Map, d.health(), d.policy)); !slices.ContainsFunc(d.Groups, d.HasRoom) {
		t.Error("no group has room")
	}
}

func BenchmarkPlanForAFarm(b *testing.B) {
	d := newDepot(b, 600, 0.8, 8)
	health := d.health()
	for b.Loop() {
		Plan(d.Map, health, d.policy)
	}
}

func TestAFullClusterRelievesAStoreWhoseMarginRepairHasFilled(t *testing.T) {
	d := newDepot(t, 6, 0.6, 1)
	d.change = func(_ uint32, status *pb.StoreStatus) { status.Full, status.FreeBytes = true, 0 }
	for _, group := range d.Groups {
		if slices.Contains(group.Members, 1) {
			d.bytes[group.Id] += d.bytes[group.Id] / 4
		}
	}
	before := d.Duties()[1]
	if d.settle(); d.Duties()[1] >= before {
		t.Errorf("the store still has %d groups", d.Duties()[1])
	}
}

// No other store is far over its share.
func TestAFullClusterGivesMoreToAStoreThatIsUnderItsShare(t *testing.T) {
	d := newDepot(t, 54, 0, 1)
	d.change = func(_ uint32, status *pb.StoreStatus) { status.Full, status.FreeBytes = true, 0 }
	before := d.Duties()[1]
	for _, group := range d.Groups {
		if d.bytes[group.Id] = 600 << 30 / uint64(before); slices.Contains(group.Members, 1) {
			d.bytes[group.Id] -= d.bytes[group.Id] / 5
		}
	}
	if d.settle(); d.Duties()[1] <= before {
		t.Errorf("the store still has %d groups", d.Duties()[1])
	}
}
