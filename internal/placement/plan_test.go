package placement

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/realmfs/realmfs/internal/wire/pb"
)

// farm plays the timeline's part.
type farm struct {
	*Map
	t      testing.TB
	policy Policy
	silent map[uint32]bool
	behind map[uint32]bool
	// Each store says that it holds and has free so many bytes, spread evenly over its groups.
	stored, free uint64
	// watch sees each change before it is made.
	watch func(*pb.MapChange)
}

func newFarm(t testing.TB) *farm {
	return &farm{Map: &Map{}, t: t, policy: Policy{OutAfter: MinOutAfter, Now: time.Unix(1e9, 0)}, silent: map[uint32]bool{}, behind: map[uint32]bool{}, watch: func(*pb.MapChange) {}}
}

func (f *farm) apply(change *pb.MapChange) {
	f.watch(change)
	Stamp(change, uint64(f.Position)+1)
	f.Map = f.With(change)
}

func (f *farm) join(count int, domain string) { f.joinSized(count, domain, 1<<40) }

func (f *farm) joinSized(count int, domain string, capacity uint64) {
	for range count {
		f.apply(&pb.MapChange{Stores: []*pb.Store{{Id: uint32(len(f.Stores) + 1), Domain: domain, Capacity: capacity}}})
	}
}

func (f *farm) health() map[uint32]Health {
	health, groups := map[uint32]Health{}, f.GroupsAndColumns()
	for _, store := range f.Stores {
		status := &pb.StoreStatus{
			Incarnation: store.Incarnation, MapPosition: uint64(f.Position),
			CapacityBytes: store.Capacity, StoredBytes: f.stored, FreeBytes: f.free,
		}
		for _, group := range groups {
			if slices.Contains(group.Members, store.Id) {
				status.Groups = append(status.Groups, &pb.GroupStatus{Id: group.Id, Bytes: f.stored / groupsPerStore, Behind: f.behind[store.Id]})
			}
		}
		if health[store.Id] = (Health{Status: status}); f.silent[store.Id] {
			health[store.Id] = Health{Silent: MinOutAfter}
		}
	}
	return health
}

func (f *farm) settle() {
	f.t.Helper()
	for range 50 {
		change := Plan(f.Map, f.health(), f.policy)
		if change == nil {
			return
		}
		f.apply(change)
	}
	f.t.Fatal("the plan does not settle")
}

func (f *farm) loads() []int {
	loads := make([]int, len(f.Stores))
	for _, group := range f.Groups {
		for _, member := range group.Members {
			loads[member-1]++
		}
	}
	return loads
}

func TestGroupsSpanDomainsAndShareTheLoad(t *testing.T) {
	f := newFarm(t)
	for rack := range 6 {
		f.join(10, fmt.Sprint("rack", rack))
		f.settle()
	}
	for _, group := range f.Groups {
		domains := map[string]bool{}
		for _, member := range group.Members {
			domains[f.Store(member).Domain] = true
		}
		if len(domains) != Replicas || len(group.Former) > 0 {
			t.Errorf("group %v spans %d domains", group, len(domains))
		}
	}
	if loads := f.loads(); len(f.Groups) != 60*groupsPerStore/Replicas || slices.Max(loads)-slices.Min(loads) > 2 {
		t.Errorf("%d groups, with loads %v", len(f.Groups), loads)
	}
}

func TestFormerMembersStayUntilTheNewcomersHaveCaughtUp(t *testing.T) {
	f := newFarm(t)
	f.join(6, "")
	f.settle()
	f.silent[1] = true
	for id := range uint32(6) {
		f.behind[id+1] = true
	}
	formers := func() (count int) {
		for _, group := range f.Groups {
			count += len(group.Former)
		}
		return count
	}
	if f.settle(); f.loads()[0] != 0 || formers() != groupsPerStore {
		t.Fatalf("loads %v with %d former members; want store 1 replaced but remembered", f.loads(), formers())
	}
	clear(f.behind)
	if f.settle(); formers() != 0 {
		t.Fatalf("%d former members are left", formers())
	}
}

// A acknowledges a staged write, is wiped and finishes repair; then B
// acknowledges. Counting both would commit a version with one copy.
func TestPitfallAcknowledgementFromBeforeARestart(t *testing.T) {
	f := newFarm(t)
	f.join(3, "")
	f.settle()
	staged := &pb.Staged{Object: &pb.Object{Version: &pb.Version{Group: 1}}}
	for _, id := range []uint32{1, 1, 2} {
		if f.Durable(staged) {
			t.Fatalf("holders %v count as two", staged.Holders)
		}
		staged.Holders = append(staged.Holders, &pb.Staged_Holder{Store: id, Incarnation: f.Store(id).Incarnation})
	}
	if !f.Durable(staged) {
		t.Fatal("two members do not suffice")
	}
	if f.apply(&pb.MapChange{Stores: []*pb.Store{{Id: 1}}}); f.Durable(staged) {
		t.Fatal("a store that has restarted still counts")
	}
}

func TestEveningOutSparesAStoreThatClientsCannotCall(t *testing.T) {
	f := newFarm(t)
	f.join(3, "")
	f.settle()
	f.stored, f.free = 1<<38, 1<<39
	f.join(1, "")
	health := f.health()
	if Plan(f.Map, health, f.policy) == nil {
		t.Fatal("nothing moves to a new store that can be called")
	}
	health[4] = Health{Status: health[4].Status, Complainers: 1}
	if change := Plan(f.Map, health, f.policy); change != nil {
		t.Errorf("the plan is %v", change)
	}
}
