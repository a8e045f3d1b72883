package wire

import (
	"testing"
	"testing/synctest"
	"time"
)

func TestReadsGetTheirPriorityFromChangesAndRests(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var credit readCredit
		for _, step := range []struct {
			name    string
			rest    time.Duration
			changes int
			want    [Background + 1]int
		}{
			{"a new client", 0, 0, [...]int{0, 16, 984}},
			{"after one save", 0, 2, [...]int{64, 0, 936}},
			{"a steady writer", 0, steadyChanges, [...]int{1000, 0, 0}},
			{"after a rest", restBetweenRuns, 0, [...]int{256, 16, 728}},
		} {
			time.Sleep(step.rest)
			for range step.changes {
				credit.priorityOf(Commit.ID, Control)
			}
			var got [Background + 1]int
			for range 1000 {
				got[credit.priorityOf(Lookup.ID, Control)]++
			}
			if got != step.want {
				t.Errorf("%s: the reads by priority are %v, want %v", step.name, got, step.want)
			}
		}
	})
}

func TestATaskDoesNotStartOnTheCreditOfTheLastSave(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var credit readCredit
		credit.priorityOf(Commit.ID, Control)
		credit.priorityOf(FindPin.ID, Control)
		if names, data := credit.priorityOf(Subtree.ID, Control), credit.priorityOf(Read.ID, Bulk); names != Background || data != Background {
			t.Errorf("its reads have the priorities %d and %d", names, data)
		}
	})
}
