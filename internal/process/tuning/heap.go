// Package tuning fits Go's runtime and the C allocator to a node's process: how many
// processors it uses, how much garbage it gathers, how large its cache grows, how many arenas malloc has, and how many descriptors fit.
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

// heapSlack is how much garbage a mount may gather.
const heapSlack = 24 << 20

// GarbageLimits aim at so many bytes of garbage, within two bounds in percent of the live heap.
type GarbageLimits struct{ slack, least, most uint64 }

var (
	// MountGarbage falls low, since by default the heap grows to twice what is live, which
	// would double a mount's caches. They hold no pointers, so collecting costs little.
	MountGarbage = GarbageLimits{heapSlack, 15, 600}
	// MetaGarbage is high, since a heap so small would be collected many times a second.
	MetaGarbage = GarbageLimits{96 << 20, 100, 600}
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
		next := min(max(100*limits.slack/live[0].Value.Uint64(), limits.least), limits.most)
		if next != percent {
			percent = next
			debug.SetGCPercent(int(percent))
		}
	}
}
