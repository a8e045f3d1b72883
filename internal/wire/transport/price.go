package transport

import (
	"math"
	"time"

	"github.com/realmfs/realmfs/internal/wire"
)

const (
	// A write that the disk takes within quickWrite has delayed nobody's save by more than that.
	quickWrite = 3 * time.Millisecond
	// The price halves with every halvingBytes of quick writes, up to maxHalvings times.
	halvingBytes = 32 << 20
	maxHalvings  = 6
	// slowWriteHalvings are undone by each slow write. So the price settles where about one MiB in five is slow.
	slowWriteHalvings = 0.125
	// leastReadByteWork stands for what the kernel does for a byte after the reply has been handed to it.
	leastReadByteWork = time.Nanosecond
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
		if budget.price.queued -= bytes; written { // A refusal is quick on any disk.
			budget.price.written(bytes, time.Since(began))
		}
	}
}

// discountRead follows the sending of a reply with file data, which has been charged in full. If the call took
// less time than that, it pays only for its time. So a slow disk, a full link or a busy server keeps the full price.
func (b *bill) discountRead(bytes int, began time.Time) {
	if bytes == 0 {
		return
	}
	charged, least := time.Duration(bytes)*bulkByteWork, time.Duration(bytes)*leastReadByteWork
	if price := max(time.Since(began), least); price < charged {
		_, _ = b.add(wire.Cost{Work: price - charged}) // Only memory can be refused.
	}
}
