package tuning

import (
	"context"
	"runtime/debug"
	"sync"
	"time"

	"github.com/realmfs/realmfs/internal/process/machine"
	"github.com/realmfs/realmfs/internal/wire"
)

const (
	// A cache may grow to one part in cacheShare of the memory, up to maxCache, while one part in reserveShare stays available.
	cacheShare   = 16
	maxCache     = 8 << 30
	reserveShare = 4
	// cacheReview is shorter than a program needs to fill the reserve.
	cacheReview = 250 * time.Millisecond
	sweepEvery  = time.Minute
)

// Cache is a cache in Go's heap whose size can be changed.
type Cache interface {
	CachedBytes() int64
	SetCacheBytes(limit int64)
	// SweepCache drops what nobody will ask for again. It may take long.
	SweepCache(context.Context)
}

// SteerCache lets a cache use more than its least size while the machine has memory to spare, and takes
// that back when other programs need it. It returns when the context ends.
func SteerCache(ctx context.Context, cache Cache, least int64) {
	var sweeping sync.WaitGroup
	defer sweeping.Wait()
	sweeping.Go(func() { sweepCache(ctx, cache, least) })
	steerCache(ctx, cache, least, machine.Memory(), machine.Available)
}

// sweepCache leaves a cache alone that has not grown, since a sweep costs the servers some work.
func sweepCache(ctx context.Context, cache Cache, least int64) {
	for wire.Sleep(ctx, sweepEvery) == nil {
		if cached := cache.CachedBytes(); cached > least {
			sweeping, cancel := context.WithTimeout(ctx, sweepEvery)
			cache.SweepCache(sweeping)
			if cancel(); cached-cache.CachedBytes() >= heapSlack {
				debug.FreeOSMemory()
			}
		}
	}
}

func steerCache(ctx context.Context, cache Cache, least, memory int64, available func() int64) {
	most, dropped := min(memory/cacheShare, maxCache), int64(0)
	review := func(cached int64) {
		cache.SetCacheBytes(max(min(cached+available()-memory/reserveShare, most), least))
		if dropped += max(cached-cache.CachedBytes(), 0); dropped >= heapSlack {
			debug.FreeOSMemory()
			dropped = 0
		}
	}
	for review(0); most > least && wire.AwaitTick(ctx, cacheReview) == nil; {
		if cached := cache.CachedBytes(); cached > least/2 { // An idle process reads no files.
			review(cached)
		}
	}
}
