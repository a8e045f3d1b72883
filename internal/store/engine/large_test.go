package engine

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/realmfs/realmfs/internal/wire"
)

// imagine adds sealed segments of 64 MiB that have no files, with live shares from least up to nearly all.
func (r *rig) imagine(count int, least float64) {
	r.mu.Lock()
	defer r.mu.Unlock()
	for range count {
		const size = 64 << 20
		id, live := segmentID(r.newest.Add(1)), least+(1-least)*r.random.Float64()
		r.segments[id] = &segment{usage: usage{data: int64(live * size), needed: size}, size: size, end: size, sealed: true}
		r.segments[id].touch(time.Now())
		r.catalog.update(id, r.segments[id])
	}
}

// BenchmarkWriteToALargeStore writes 64 KiB every 2 ms to the disk under TMPDIR, beside the upkeep and a store's reports.
// Each write has its own goroutine, so a stall counts for all the writes that meet it. Give it -benchtime 5000x.
func BenchmarkWriteToALargeStore(b *testing.B) {
	for _, segments := range []int{0, 300_000} {
		b.Run(fmt.Sprintf("segments=%d", segments), func(b *testing.B) {
			r := newRig(b, vfs.Default, b.TempDir(), 0)
			r.imagine(segments, 0.8)
			ctx, cancel := context.WithCancel(b.Context())
			var upkeep, writers sync.WaitGroup
			defer upkeep.Wait()
			defer cancel()
			upkeep.Go(func() { r.Run(ctx) })
			upkeep.Go(func() {
				for wire.Sleep(ctx, wire.HeartbeatEvery) == nil {
					r.Stats()
				}
			})
			template, _ := r.prepare(ID{}, 0, 64<<10, Range{0, 64 << 10})
			took := make([]time.Duration, b.N)
			b.ResetTimer()
			for i := range took {
				time.Sleep(2 * time.Millisecond)
				writers.Go(func() {
					w, start := *template, time.Now()
					w.ID.Number = uint64(i + 1)
					if err := r.Write(&w); err != nil {
						b.Error(err)
					}
					took[i] = time.Since(start)
				})
			}
			writers.Wait()
			b.StopTimer()
			slices.Sort(took)
			b.ReportMetric(float64(took[b.N/2].Microseconds()), "p50-µs")
			b.ReportMetric(float64(took[b.N*99/100].Microseconds()), "p99-µs")
		})
	}
}
