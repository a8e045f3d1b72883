package wire

import (
	"maps"
	"slices"
	"testing"
	"time"
)

func TestNodesThatBeginTogetherGetMomentsApartAndKeepThem(t *testing.T) {
	const nodes, slots, period = 4000, 20, time.Second
	began, counts := time.Unix(1e9, 0), map[time.Duration]int{}
	for node := range uint64(nodes) {
		first := UntilOwnMoment(node, period, began)
		counts[first/(period/slots)]++
		if next := UntilOwnMoment(node, period, began.Add(first)); next != period {
			t.Fatalf("node %d has its second turn after %v", node, next)
		}
	}
	if most := slices.Max(slices.Collect(maps.Values(counts))); most > 2*nodes/slots {
		t.Errorf("%d nodes have their turn in one of %d slots", most, slots)
	}
}
