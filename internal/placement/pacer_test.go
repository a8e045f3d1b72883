package placement

import (
	"testing"
	"time"

	"github.com/realmfs/realmfs/internal/wire/pb"
)

func TestAQuietClusterIsPlannedSeldomButSilenceIsNoticedAtOnce(t *testing.T) {
	f, pacer := newRacks(t, 4, 1), Pacer{}
	health := f.health()
	pacer.Plan(f.Map, health, f.policy)
	f.policy.Now = f.policy.Now.Add(quietPlanEvery)
	pacer.Plan(f.Map, health, f.policy)

	health[1] = Health{Status: health[1].Status, starts: maxStarts}
	if change := pacer.Plan(f.Map, health, f.policy); change != nil {
		t.Errorf("the groups were planned again at once: %v", change)
	}
	if change := pacer.Plan(f.Map, map[uint32]Health{2: {Silent: DownAfter}}, f.policy); len(change.GetStores()) != 1 {
		t.Errorf("a silent store gives the plan %v", change)
	}
	f.policy.Now = f.policy.Now.Add(quietPlanEvery)
	if change := pacer.Plan(f.Map, health, f.policy); len(change.GetGroups()) == 0 {
		t.Error("a store that keeps crashing keeps its groups")
	}
}

func TestALargeClusterIsPlannedSeldomEvenWhileItsMapChanges(t *testing.T) {
	for stores, want := range map[int]int{10: 40, 1000: 5} {
		f, pacer, plans := newFarm(t), Pacer{}, 0
		for id := range uint32(stores) {
			f.Stores = append(f.Stores, &pb.Store{Id: id + 1, Incarnation: 1, Full: true})
		}
		for range 40 {
			f.apply(&pb.MapChange{})
			f.policy.Now = f.policy.Now.Add(time.Second / 4)
			if pacer.Plan(f.Map, nil, f.policy); pacer.planned.Equal(f.policy.Now) {
				plans++
			}
		}
		if plans != want {
			t.Errorf("%d stores were planned %d times in 10 s; want %d", stores, plans, want)
		}
	}
}
