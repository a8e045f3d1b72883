package tuning

import (
	"context"
	"math"
	"os"
	"runtime"
	"sync"
	"syscall"
	"time"

	"github.com/realmfs/realmfs/internal/wire"
)

// The fewest processors for each kind of node. They leave one for calls beside:
const (
	StoreProcessors = 2 // a flush or the collector,
	MetaProcessors  = 3 // both,
	MountProcessors = 4 // two workers that poll the device, and a system call that waits in the kernel.
)

const (
	reviewEvery = 250 * time.Millisecond
	// calmReviews is how many in a row must want fewer, since a change stops the world.
	calmReviews = 20
)

// SteerProcessors gives Go twice the processors that the process keeps busy, and at
// least so many, until stop is called. It does nothing if GOMAXPROCS is set.
//
// While any is idle, Go wakes a thread for each goroutine that becomes ready. With dozens
// the work is thus scattered over threads that sleep, spin and have cold caches.
func SteerProcessors(ctx context.Context, least int) (stop func()) {
	most := runtime.GOMAXPROCS(0)
	if os.Getenv("GOMAXPROCS") != "" || most <= least {
		return func() {}
	}
	p := processors{least: least, most: most, count: least}
	runtime.GOMAXPROCS(p.count)
	ctx, cancel := context.WithCancel(ctx)
	var steering sync.WaitGroup
	steering.Go(func() {
		for since, used := time.Now(), cpuTime(); wire.AwaitTick(ctx, reviewEvery) == nil; {
			now, total := time.Now(), cpuTime()
			runtime.GOMAXPROCS(p.review(float64(total-used) / float64(now.Sub(since))))
			since, used = now, total
		}
	})
	return func() { cancel(); steering.Wait(); runtime.GOMAXPROCS(most) }
}

// processors decides how many there should be.
type processors struct {
	least, most, count int

	calm, peak int // How many reviews have wanted fewer, and the most that one of them did.
}

// review is told how many were busy since the last.
func (p *processors) review(busy float64) int {
	wanted := min(max(int(math.Ceil(2*busy)), p.least), p.most)
	p.calm, p.peak = p.calm+1, max(p.peak, wanted)
	if wanted >= p.count || p.calm == calmReviews {
		p.count, p.calm, p.peak = p.peak, 0, 0
	}
	return p.count
}

// cpuTime makes a raw call, which leaves Go's monitor thread asleep.
func cpuTime() time.Duration {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage) // It fails only on bad arguments.
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}
