package placement

import "testing"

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
