package cli

import (
	"context"
	"os"
	"runtime/debug"
	"runtime/metrics"
	"time"

	"github.com/realmfs/realmfs/internal/wire"
)

const (
	// Garbage may reach heapSlack, or minGarbagePercent of the live heap if that is more.
	heapSlack         = 24 << 20
	minGarbagePercent = 15
)

// limitGarbage steers the collector until the context ends, unless GOGC is set. By
// default the heap grows to twice what is live, which would double a mount's
// caches. They hold no pointers, so collecting more often costs little.
func limitGarbage(ctx context.Context) {
	if os.Getenv("GOGC") != "" {
		return
	}
	live := []metrics.Sample{{Name: "/gc/heap/live:bytes"}}
	for percent := uint64(100); wire.Sleep(ctx, time.Second) == nil; {
		metrics.Read(live)
		next := min(max(100*heapSlack/max(live[0].Value.Uint64(), 1), minGarbagePercent), 100)
		if next != percent {
			percent = next
			debug.SetGCPercent(int(percent))
		}
	}
}
