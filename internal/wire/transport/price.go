package transport

import (
	"math"
	"time"
)

const (
	// A write that the disk takes within quickWrite has delayed nobody's save by more than that.
	quickWrite = 3 * time.Millisecond
	// The price halves with every halvingBytes of quick writes, up to maxHalvings times.
	halvingBytes = 32 << 20
	maxHalvings  = 6
	// slowWriteHalvings are undone by each slow write. So the price settles where about one MiB in five is slow.
	slowWriteHalvings = 0.125
)

// writePrice makes written data cheap while a store's disk keeps up, so that pacing holds back a stream only
// if others would wait behind it. It moves in small steps, since a price that switched between all and nothing
// would let a flood through in bursts. budget.mu guards it, and the zero value is the full price.
type writePrice struct {
	halvings float64
	queued   int // The bytes that are waiting for the disk.
}

// of returns the work for so many bytes.
func (p *writePrice) of(bytes int) time.Duration {
	if bytes == 0 || p.queued > burstQueue {
		return time.Duration(bytes) * bulkByteWork
	}
	return time.Duration(float64(bytes)*math.Exp2(-p.halvings)) * bulkByteWork
}

func (p *writePrice) written(bytes int, took time.Duration) {
	if took <= quickWrite {
		p.halvings = min(p.halvings+float64(bytes)/halvingBytes, maxHalvings)
	} else {
		p.halvings = max(p.halvings-slowWriteHalvings, 0)
	}
}

// Writing implements wire.DiskMeter.
func (b *bill) Writing(bytes int) (done func(written bool)) {
	budget, began := b.account.budget, time.Now()
	budget.mu.Lock()
	defer budget.mu.Unlock()
	budget.price.queued += bytes
	return func(written bool) {
		budget.mu.Lock()
		defer budget.mu.Unlock()
		budget.spare.noteWritten()
		if budget.price.queued -= bytes; written { // A refusal is quick on any disk.
			budget.price.written(bytes, time.Since(began))
		}
	}
}
