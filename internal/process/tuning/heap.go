// Package tuning fits Go's runtime and the C allocator to a node's process: how many
// processors it uses, how much garbage it gathers, how large its cache grows, and how many arenas malloc has.
// A node is as correct without any of it, and nothing here is stored.
package tuning

import (
	"context"
	"os"
	"runtime/debug"
	"runtime/metrics"
	"sync"
	"time"

	"github.com/realmfs/realmfs/internal/wire"
)

// heapSlack is how much garbage a process may gather, within its GarbageLimits.
const heapSlack = 24 << 20

// GarbageLimits bound the garbage, in percent of the live heap.
type GarbageLimits struct{ least, most uint64 }

var (
	// MountGarbage falls low, since by default the heap grows to twice what is live, which
	// would double a mount's caches. They hold no pointers, so collecting costs little.
	MountGarbage = GarbageLimits{15, 600}
	// MetaGarbage is high, since a heap so small would be collected many times a second.
	MetaGarbage = GarbageLimits{100, 600}
)

// SteerGarbage steers the collector until stop is called, unless GOGC is set.
func SteerGarbage(ctx context.Context, limits GarbageLimits) (stop func()) {
	ctx, cancel := context.WithCancel(ctx)
	var steering sync.WaitGroup
	steering.Go(func() { limits.steer(ctx) })
	return func() { cancel(); steering.Wait() }
}

func (limits GarbageLimits) steer(ctx context.Context) {
	if os.Getenv("GOGC") != "" {
		return
	}
	live := []metrics.Sample{{Name: "/gc/heap/live:bytes"}}
	for percent := uint64(100); wire.AwaitTick(ctx, time.Second) == nil; {
		metrics.Read(live)
		// Go collects every two minutes, but only once it has collected at all. Until
		// then an idle node would fill all the slack that it was given.
		if live[0].Value.Uint64() == 0 {
			continue
		}
		next := min(max(100*heapSlack/live[0].Value.Uint64(), limits.least), limits.most)
		if next != percent {
			percent = next
			debug.SetGCPercent(int(percent))
		}
	}
}
