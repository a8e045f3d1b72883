package shard

import (
	"context"
	"iter"
	"time"

	"github.com/realmfs/realmfs/internal/wire"
)

// pacerStride is how many records a scan reads between two rests.
const pacerStride = 1024

// pacer makes a scan rest for as long as it works. It so takes half a core, or half
// of the time of one reader of the disk.
type pacer struct {
	ctx     context.Context
	steps   int
	since   time.Time
	stopped bool
}

// step comes before each record. It reports whether the scan is still wanted.
func (p *pacer) step() bool {
	if p.steps%pacerStride == 0 {
		if p.steps > 0 {
			p.stopped = wire.Sleep(p.ctx, time.Since(p.since)) != nil || p.ctx.Err() != nil
		}
		p.since = time.Now()
	}
	p.steps++
	return !p.stopped
}

// stepping yields items for as long as step allows.
func stepping[T any](items iter.Seq[T], step func() bool) iter.Seq[T] {
	return func(yield func(T) bool) {
		for item := range items {
			if !step() || !yield(item) {
				return
			}
		}
	}
}
