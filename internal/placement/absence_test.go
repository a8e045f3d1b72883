package placement

import (
	"testing"
	"time"
)

func TestNothingIsEvenedOutAroundAMaintenance(t *testing.T) {
	f := newRacks(t, 3, 2)
	f.join(1, "rack0")
	now := time.Now()
	for ago, wantMoves := range map[time.Duration]bool{0: false, evenAgainAfter - time.Second: false, evenAgainAfter: true} {
		change := Plan(f.Map, f.health(), Policy{OutAfter: TrialOutAfter, Now: now, LastMaintenance: now.Add(-ago)})
		if (change != nil) != wantMoves {
			t.Errorf("%v after a maintenance the plan is %v", ago, change)
		}
	}
}
