package store

import "testing"

// Each store has 24 groups, and asks each of four shards about each.
func TestRoutineReviewsCostTheShardsNoMoreAmongManyStores(t *testing.T) {
	const pages = 24 * 4
	for _, stores := range []int{6, 60, 600, 6000} {
		if perSecond := float64(stores*pages) / reconcileRest(pages, stores, 0).Seconds(); perSecond > 100 {
			t.Errorf("%d stores make %.0f calls a second", stores, perSecond)
		}
	}
}
