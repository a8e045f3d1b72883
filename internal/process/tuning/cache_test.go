package tuning

import (
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

// fullCache always holds as much as it may.
type fullCache struct{ atomic.Int64 }

func (c *fullCache) CachedBytes() int64        { return c.Load() }
func (c *fullCache) SetCacheBytes(limit int64) { c.Store(limit) }

func TestACacheGivesWayToARenderAndGrowsAgain(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const gib, least, memory = 1 << 30, 96 << 20, 64 << 30
		var cache fullCache
		var render atomic.Int64
		go steerCache(t.Context(), &cache, least, memory, func() int64 { return max(memory-render.Load()-cache.Load(), 0) })
		for _, step := range []struct{ render, want int64 }{{0, 4 * gib}, {44 * gib, 4 * gib}, {47 * gib, gib}, {63 * gib, least}, {gib, 4 * gib}} {
			render.Store(step.render)
			time.Sleep(2 * cacheReview)
			if got := cache.Load(); got != step.want {
				t.Errorf("beside a render of %d GiB the cache has %d MiB, want %d", step.render>>30, got>>20, step.want>>20)
			}
		}
	})
}
