package engine

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// BenchmarkWrite writes new versions to the disk under TMPDIR, and drops each
// once 128 MiB more have come, as a farm that deletes as much as it saves.
func BenchmarkWrite(b *testing.B) {
	for _, size := range []uint32{64 << 10, 1 << 20} {
		for _, writers := range []int{1, 16} {
			b.Run(fmt.Sprintf("%dKiB/%d", size>>10, writers), func(b *testing.B) { benchmarkWrite(b, size, writers) })
		}
	}
}

func benchmarkWrite(b *testing.B, size uint32, writers int) {
	r := newRig(b, vfs.Default, b.TempDir(), 0)
	ctx, cancel := context.WithCancel(b.Context())
	var upkeep, workers sync.WaitGroup
	upkeep.Go(func() { r.Run(ctx) })
	defer upkeep.Wait()
	defer cancel()
	template, _ := r.prepare(ID{}, 0, size, Range{0, size})
	took := make([]time.Duration, b.N)
	var next atomic.Uint64
	before := cpuTime()
	b.SetBytes(int64(size))
	b.ResetTimer()
	for range writers {
		workers.Go(func() {
			for w := *template; ; {
				if w.ID.Number = next.Add(1); w.ID.Number > uint64(b.N) {
					return
				}
				start := time.Now()
				if err := r.Write(&w); err != nil {
					b.Error(err)
				}
				took[w.ID.Number-1] = time.Since(start)
				r.Drop([]ID{{Group: 1, Shard: 1, Session: 1, Number: w.ID.Number - uint64(128<<20/size)}})
			}
		})
	}
	workers.Wait()
	b.StopTimer()
	slices.Sort(took)
	b.ReportMetric(float64(took[b.N/2].Microseconds()), "p50-µs")
	b.ReportMetric(float64(took[b.N*99/100].Microseconds()), "p99-µs")
	b.ReportMetric(float64((cpuTime()-before).Microseconds())/float64(b.N), "cpu-µs/op")
}

func cpuTime() time.Duration {
	var usage syscall.Rusage
	syscall.Getrusage(syscall.RUSAGE_SELF, &usage)
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}
