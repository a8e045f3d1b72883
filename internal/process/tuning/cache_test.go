package tuning

import (
	"context"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

// fullCache always holds as much as it may.
type fullCache struct{ atomic.Int64 }

func (c *fullCache) CachedBytes() int64        { return c.Load() }
func (c *fullCache) SetCacheBytes(limit int64) { c.Store(limit) }

// SweepCache finds half of it dead.
func (c *fullCache) SweepCache(context.Context) { c.Store(c.Load() / 2) }

func TestOnlyACacheThatHasGrownIsSwept(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var cache fullCache
		cache.Store(800)
		go sweepCache(t.Context(), &cache, 100)
		if time.Sleep(10 * sweepEvery); cache.Load() != 100 {
			t.Errorf("the cache has %d bytes, want 100", cache.Load())
		}
	})
}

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
