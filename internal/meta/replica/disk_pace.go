package replica

import (
	"slices"
	"sync/atomic"
	"time"
)

// A disk may crawl and never hang. Members tell each other how long their reads and syncs take,
// and leave the lead to one whose disk is far quicker.

const (
	// A disk crawls beside another if its calls take crawlFrom or more, and crawlFactor times as long.
	crawlFrom   = 250 * time.Millisecond
	crawlFactor = 8
	// A sustained delay is forgotten by one part in fadeRounds at each of the watchdog's rounds,
	// since a member that has handed over reads little, and may only seem to be well.
	fadeRounds = 20
)

// pace is how long calls to a disk take, in nanoseconds.
type pace struct {
	slowest   atomic.Int64 // Of the calls that have ended in this round.
	sustained atomic.Int64
	latest    atomic.Int64

	// These belong to watchDisk.
	rounds [5]int64 // The slowest call of each of the last rounds that had any.
	next   int
	idle   time.Duration // Since the last of those.
}

func (p *pace) noteCall(began time.Time) {
	for took := max(int64(time.Since(began)), 1); ; {
		if known := p.slowest.Load(); took <= known || p.slowest.CompareAndSwap(known, took) {
			return
		}
	}
}

// endRound goes by the median, so that one pause of the process is not held against the disk.
func (p *pace) endRound() {
	sustained, latest := p.sustained.Load()*(fadeRounds-1)/fadeRounds, p.latest.Load()
	if p.idle += watchEvery; p.idle > 2*hangAfter {
		latest = 0
	}
	if slowest := p.slowest.Swap(0); slowest != 0 {
		latest, p.idle = min(slowest, int64(hangAfter)), 0
		p.rounds[p.next], p.next = latest, (p.next+1)%len(p.rounds)
		sustained = max(sustained, slices.Sorted(slices.Values(p.rounds[:]))[len(p.rounds)/2])
	}
	p.sustained.Store(sustained)
	p.latest.Store(latest)
}

// delay is what the others are told. It errs on the slow side, so that disks which slow down together move no group.
func (p *pace) delay() time.Duration {
	return time.Duration(max(p.sustained.Load(), p.latest.Load(), 1))
}

// crawlsBeside takes a delay of 0 for unknown.
func crawlsBeside(delay, other time.Duration) bool {
	return other != 0 && delay >= crawlFrom && delay/crawlFactor >= other
}
