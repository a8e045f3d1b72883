package tuning

import "testing"

func TestMemoryIsReturnedOnceAfterALoad(t *testing.T) {
	var idle idleness
	var total uint64
	for i, period := range []struct {
		allocated uint64
		due       bool
	}{{1 << 30, false}, {idleBytes, false}, {1000, true}, {1000, false}, {worthReturning, true}} {
		total += period.allocated
		if due := idle.review(total); due != period.due {
			t.Errorf("after period %d, returning memory is due: %t", i, due)
		}
	}
}
