package store

import (
	"testing"
	"time"
)

func TestRoutineReviewsCostTheShardsNoMoreInALargeCluster(t *testing.T) {
	for _, c := range []struct{ stores, pages int }{{6, 100}, {100, 800}, {1000, 800}, {1000, 5000}} {
		soonest, latest := reconcileRest(c.pages, c.stores, 0, 0), reconcileRest(c.pages, c.stores, 0, 1)
		all := float64(c.stores * c.pages)
		if rate := all / soonest.Seconds(); rate > maxRoutinePages {
			t.Errorf("%+v: the shards are asked for %.0f pages a second", c, rate)
		}
		// That holds even if all stores have begun at one moment.
		if rate := all / (latest - soonest).Seconds(); rate > 1.25*maxRoutinePages {
			t.Errorf("%+v: the second reviews ask for %.0f pages a second", c, rate)
		}
	}
	if rest := reconcileRest(100, 6, 0, 1); rest != 50*time.Second {
		t.Errorf("a store of a small cluster rests for %v", rest)
	}
}
