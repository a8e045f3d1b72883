package tuning

import (
	"context"
	"runtime"
	"runtime/debug"
	"runtime/metrics"
	"sync"
	"time"

	"github.com/realmfs/realmfs/internal/wire"
)

const (
	// A process is idle if it has allocated less than idleBytes in idleAfter.
	// Heartbeats alone stay far below that.
	idleAfter = 20 * time.Second
	idleBytes = 16 << 20
	// worthReturning is how much it must have allocated since it last returned memory.
	worthReturning = 2 << 20
)

// ReturnMemoryWhenIdle gives unused memory back to the system whenever the process has
// been idle for a while, until stop is called. Go and malloc would keep it for the next load.
func ReturnMemoryWhenIdle(ctx context.Context) (stop func()) {
	ctx, cancel := context.WithCancel(ctx)
	var watching sync.WaitGroup
	watching.Go(func() {
		var idle idleness
		for wire.Sleep(ctx, idleAfter) == nil {
			if idle.review(allocated()) {
				ReturnMemory()
			}
		}
	})
	return func() { cancel(); watching.Wait() }
}

// ReturnMemory gives unused memory back now. It is for a process that knows itself to
// be idle, although its work in the background allocates.
func ReturnMemory() {
	runtime.GC() // A sync.Pool lets go of its buffers only at the second collection.
	debug.FreeOSMemory()
	trimMalloc()
}

// idleness holds the bytes that had been allocated at the last review, and at the last return.
type idleness struct{ reviewed, returned uint64 }

// review reports whether it is time to return memory.
func (i *idleness) review(allocated uint64) bool {
	due := allocated-i.reviewed < idleBytes && allocated-i.returned >= worthReturning
	i.reviewed = allocated
	if due {
		i.returned = allocated
	}
	return due
}

// allocated returns the bytes that Go has allocated since the process started.
func allocated() uint64 {
	sample := []metrics.Sample{{Name: "/gc/heap/allocs:bytes"}}
	metrics.Read(sample)
	return sample[0].Value.Uint64()
}
