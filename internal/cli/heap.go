package cli

import (
	"context"
	"os"
	"runtime/debug"
	"runtime/metrics"
	"sync"
	"time"

	"github.com/realmfs/realmfs/internal/wire"
)

// heapSlack is how much garbage a process may gather, within its garbageLimits.
const heapSlack = 24 << 20

// garbageLimits bound the garbage, in percent of the live heap.
type garbageLimits struct{ least, most uint64 }

var (
	// By default the heap grows to twice what is live, which would double a mount's
	// caches. They hold no pointers, so collecting more often costs little.
	mountGarbage = garbageLimits{15, 100}
	// A meta node's heap is small, so by default it would collect many times a second.
	metaGarbage = garbageLimits{100, 600}
)

// steerGarbage steers the collector until stop is called, unless GOGC is set.
func steerGarbage(ctx context.Context, limits garbageLimits) (stop func()) {
	ctx, cancel := context.WithCancel(ctx)
	var steering sync.WaitGroup
	steering.Go(func() { limits.steer(ctx) })
	return func() { cancel(); steering.Wait() }
}

func (limits garbageLimits) steer(ctx context.Context) {
	if os.Getenv("GOGC") != "" {
		return
	}
	live := []metrics.Sample{{Name: "/gc/heap/live:bytes"}}
	for percent := uint64(100); wire.Sleep(ctx, time.Second) == nil; {
		metrics.Read(live)
		next := min(max(100*heapSlack/max(live[0].Value.Uint64(), 1), limits.least), limits.most)
		if next != percent {
			percent = next
			debug.SetGCPercent(int(percent))
		}
	}
}
