package engine

import (
	"sync/atomic"
	"time"
)

// A spinning disk does about 150 operations a second, and the clients' writes may need
// nearly all of them. Work in the background cannot tell that from its own times until
// those writes are queueing already. So the engine times its syncs, and tells such work
// when to keep to a small number of operations.
const (
	// slowSync is less than a spinning disk takes to write and sync, and more than an SSD does.
	slowSync = 8 * time.Millisecond
	// slowFor is how long a disk counts as slow. It may seem quick only because others give way.
	slowFor = 30 * time.Second
	// busyFor is how long a read or a write counts as a sign of more to come.
	busyFor = 250 * time.Millisecond
)

// moment is when something last happened. The zero value is long ago.
type moment struct{ unixNano atomic.Int64 }

func (m *moment) set() { m.unixNano.Store(time.Now().UnixNano()) }

func (m *moment) within(d time.Duration) bool {
	return time.Since(time.Unix(0, m.unixNano.Load())).Abs() < d
}

// demand is what is asked of the disk, and how it copes.
type demand struct {
	lastWrite moment // Repair and compaction don't count.
	lastRead  moment // The scrub and compaction don't count.
	lastSlow  moment
	opened    moment
	syncTime  time.Duration // A moving average. It belongs to the caller at the front of the log's queue.
}

func (d *demand) noteSync(took time.Duration) {
	// One long stall must not make a quick disk look slow.
	d.syncTime += (min(took, 16*slowSync) - d.syncTime) / 32
	if d.syncTime >= slowSync {
		d.lastSlow.set()
	}
}

// Busy reports whether clients are writing, so that other work should yield.
func (e *Engine) Busy() bool { return e.wroteWithin(busyFor) }

// InUse reports whether anybody is reading or clients are writing.
func (e *Engine) InUse() bool { return e.usedWithin(busyFor) }

// Strained reports whether clients are writing to a disk that has few operations to spare.
func (e *Engine) Strained() bool {
	return e.wroteWithin(time.Second) && e.demand.lastSlow.within(slowFor)
}

func (e *Engine) wroteWithin(d time.Duration) bool { return e.demand.lastWrite.within(d) }

func (e *Engine) usedWithin(d time.Duration) bool {
	return e.wroteWithin(d) || e.demand.lastRead.within(d)
}
