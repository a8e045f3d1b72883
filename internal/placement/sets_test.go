package placement

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/realmfs/realmfs/internal/wire/pb"
)

func (f *farm) enableCoding() error {
	change, err := SetCoding(f.Map, &pb.SetCodingRequest{Enabled: true, AfterNanoseconds: int64(time.Hour)})
	if err == nil {
		f.apply(change)
	}
	return err
}

func (f *farm) wantSetsApart() {
	f.t.Helper()
	for _, set := range f.Sets {
		if domains := f.Domains(set[0]); len(domains) != len(set) {
			f.t.Fatalf("set %d has its %d columns in %v", set.ID(), len(set), domains)
		}
	}
}

func TestTheWidthFollowsFromTheFailureDomains(t *testing.T) {
	f := newFarm(t)
	var widths []string
	for host := range 15 {
		if f.join(2, fmt.Sprint(host)); f.enableCoding() == nil {
			widths = append(widths, WidthOf(f.Coding).String())
		}
	}
	if got, want := fmt.Sprint(widths), "[3+2 4+2 5+2 6+2 6+3 7+3 8+3 9+3 10+3 10+3]"; got != want {
		t.Errorf("6 to 15 domains get %s, not %s", got, want)
	}
}

// newArchive has 16 hosts of three stores, 80% full of coded data.
func newArchive(t *testing.T) *depot {
	d := &depot{farm: newFarm(t), bytes: map[uint32]uint64{}, change: func(uint32, *pb.StoreStatus) {}}
	for host := range 16 {
		d.join(3, fmt.Sprint("host", host))
	}
	if err := d.enableCoding(); err != nil {
		t.Fatal(err)
	}
	d.settle()
	columns := slices.Concat(d.Sets...)
	for _, column := range columns {
		d.bytes[column.Id] = 48 << 40 * 8 / 10 / uint64(len(columns))
	}
	d.watch = func(*pb.MapChange) { d.wantSetsApart() }
	d.settle()
	return d
}

func TestColumnsStayApartAndEvenThroughALossADrainAndGrowth(t *testing.T) {
	d := newArchive(t)
	d.wantEven()
	d.silent[1], d.silent[2], d.silent[3] = true, true, true
	d.settle()
	drain, err := Arrange(d.Map, d.health(), &pb.ArrangeStoresRequest{
		What: pb.ArrangeStoresRequest_DRAIN, Stores: []uint32{4}, MapPosition: uint64(d.Position),
	}, d.policy)
	if err != nil {
		t.Fatal(err)
	}
	d.apply(drain)
	d.settle()
	if duties := d.Duties(); duties[1]+duties[2]+duties[3]+duties[4] > 0 {
		t.Errorf("the dead and the drained stores still have duties: %v", duties)
	}
	d.silent[4] = true
	d.join(3, "new")
	d.settle()
	d.wantEven()
	d.wantSetsApart()
}

func TestEmptyGroupsDoNotGatherOnAStoreThatHoldsLess(t *testing.T) {
	d := newArchive(t)
	const light = 48
	for _, set := range d.Sets {
		if slices.ContainsFunc(set, func(column *pb.Group) bool { return column.Members[0] == light }) {
			for _, column := range set {
				d.bytes[column.Id] = 0
			}
		}
	}
	before := d.loads()[light-1]
	d.silent[1], d.silent[2], d.silent[3] = true, true, true
	d.change = func(id uint32, status *pb.StoreStatus) {
		if id == light { // It has no room for a column, and so stays the lightest.
			status.FreeBytes, status.RoomBytes = 1<<20, 1<<20
		}
	}
	if d.settle(); d.loads()[light-1] > before+groupsPerStore/4 {
		t.Errorf("one of 45 stores had %d groups, and has %d after the loss of three", before, d.loads()[light-1])
	}
}

func TestASetWithNoParityToSpareDoesNotWaitForItsStores(t *testing.T) {
	d := newArchive(t)
	d.policy.OutAfter = time.Hour
	before := d.Sets[0]
	for i, column := range before[:3] {
		d.silent[column.Members[0]] = true
		d.settle()
		down := len(slices.DeleteFunc(slices.Clone(d.Sets[0]), func(column *pb.Group) bool { return d.Up(column) == 1 }))
		if down != min(i+1, 2) {
			t.Fatalf("with %d stores away, %d columns are down", i+1, down)
		}
	}
	clear(d.silent)
	d.settle()
	for i, column := range d.Sets[0][:3] {
		if column.Members[0] != before[i].Members[0] {
			t.Errorf("column %v has not gone back to store %d", column, before[i].Members[0])
		}
	}
}

func TestDeadStoresAreLetGoOnceTheDataHasLeftTheSetsOfAFormerWidth(t *testing.T) {
	d := newDepot(t, 6, 0, 1)
	if err := d.enableCoding(); err != nil {
		t.Fatal(err)
	}
	d.settle()
	wide := slices.Concat(d.Sets...)
	for _, column := range wide {
		d.bytes[column.Id] = 1 << 20
	}
	last := d.health()
	d.silent[1], d.silent[2] = true, true
	duties := func() int {
		for range 200 {
			health := d.health()
			for id := range d.silent { // The leader keeps a dead store's last report.
				health[id] = Health{Silent: MinOutAfter, Status: last[id].Status}
			}
			change := Plan(d.Map, health, d.policy)
			if change == nil {
				return d.Duties()[1] + d.Duties()[2]
			}
			d.apply(change)
		}
		t.Fatal("the plan does not settle")
		return 0
	}
	if duties() == 0 {
		t.Fatal("the dead stores are let go while the narrow sets still have data")
	}

	for _, column := range wide { // The stripes that were being made as the stores died have gone to the trash.
		d.bytes[column.Id] = 110
	}
	d.change = func(_ uint32, status *pb.StoreStatus) {
		for _, group := range status.Groups {
			group.OnlyTrash = group.Bytes == 110
		}
	}
	if left := duties(); left > 0 {
		t.Errorf("%d groups still list the dead stores", left)
	}
}

func TestSetsReachAMapThatIsBehindAndChangeNoOlderOne(t *testing.T) {
	d := newArchive(t)
	older := d.Map
	was := proto.CloneOf(older.Since(0))
	d.silent[1] = true
	d.settle()
	if !proto.Equal(older.Since(0), was) || !proto.Equal(older.With(d.Since(older.Position)).Since(0), d.Since(0)) {
		t.Error("a change has altered an older map, or does not bring it up to date")
	}
}
