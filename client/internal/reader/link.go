package reader

import (
	"cmp"
	"sync"
	"time"

	"github.com/realmfs/realmfs/internal/realm"
)

const (
	// A stream has between minWindow and maxWindow objects on their way. The least is for the stores' disks, whose times vary.
	minWindow = 16
	maxWindow = 128
	// minBlocks is how many blocks of an object earlier reads must have fetched before the rest is.
	minBlocks = 2
)

// link measures the way to the stores by the fetches that take it. The zero value is ready.
type link struct {
	mu        sync.Mutex
	flying    int           // Full objects that are on their way,
	delivered int           // and that have come.
	quickest  time.Duration // The time for a full object that waits behind no other.
	block     time.Duration // The usual time for a block.
	holds     float64       // How many full objects the link carries in the quickest time.
}

// begin times a fetch of so many bytes, until end is called.
func (l *link) begin(bytes int) (end func(succeeded bool)) {
	began, full := time.Now(), bytes == realm.ObjectSize
	l.mu.Lock()
	defer l.mu.Unlock()
	alone, before := l.flying == 0, l.delivered
	if full {
		l.flying++
	}
	return func(succeeded bool) {
		took := max(time.Since(began), time.Microsecond)
		l.mu.Lock()
		defer l.mu.Unlock()
		if full {
			l.flying--
		}
		if succeeded && full {
			l.delivered++
			l.noteObject(took, l.delivered-before, alone)
		} else if succeeded && bytes == blockSize {
			l.block = (7*cmp.Or(l.block, took) + took) / 8
		}
	}
}

// noteObject takes the time of an object, and how many came in that time.
func (l *link) noteObject(took time.Duration, came int, alone bool) {
	if alone { // Only then can a longer time mean a longer way, and not a queue.
		l.quickest += l.quickest / 4
	}
	l.quickest = min(cmp.Or(l.quickest, took), took)
	sample := float64(came) * float64(l.quickest) / float64(took)
	l.holds = max(sample, (31*l.holds+sample)/32)
}

// window returns how many objects a stream should have on their way. That is twice what the
// link has been seen to hold, so it doubles with each round trip until objects begin to queue.
func (l *link) window() uint64 {
	l.mu.Lock()
	defer l.mu.Unlock()
	return min(max(uint64(2*l.holds), minWindow), maxWindow)
}

// blocksPerObject returns how many blocks, fetched one after another, take as long as their whole object.
func (l *link) blocksPerObject() int {
	l.mu.Lock()
	defer l.mu.Unlock()
	return max(int(l.quickest/max(l.block, time.Microsecond)), minBlocks)
}
