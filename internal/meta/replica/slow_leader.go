package replica

import (
	"slices"
	"time"

	"github.com/realmfs/realmfs/internal/wire/pb"
)

// Raft replaces a leader that is silent, and keeps one that only limps, though every
// caller then limps with it. Three kinds of limp are made to show here, and others
// in disk_watchdog.go, disk_pace.go and outpaced.go.

const (
	// A member limps once its ticks have been late by limpAfter in all, beyond usualDelay for
	// each. One stall counts for maxStall at most, so that a single pause is not held against it.
	limpAfter  = time.Second
	usualDelay = tickEvery / 2
	maxStall   = limpAfter / 2
	maxLost    = 2 * limpAfter

	// A link that loses only large packets carries heartbeats, and no real work. So now and
	// then a batch is larger than a jumbo frame: TCP then holds up all that follows it.
	padTicks = 10
	padBytes = 10 << 10

	// A link that loses some packets has hitches: batches that come a TCP timeout late. Each
	// counts against it for hitchCost, and a long one once in every hitchGap. So it is
	// halting after three seconds of congestion, or seven with one hitch in each.
	hitchDelay = 150 * time.Millisecond
	hitchGap   = 500 * time.Millisecond
	hitchCost  = 4 * time.Second
	haltAfter  = 5 * hitchCost
	maxOwed    = 7 * hitchCost
)

var padding = make([]byte, padBytes)

func (h *Host) noteTick(late time.Duration) {
	h.lost = min(max(h.lost+min(late, maxStall)-usualDelay, 0), maxLost)
}

// limps takes one halting link for the peer's fault, and all of them for this member's.
// Known rot counts too, since a leader reads its state for callers and for members that refill.
func (h *Host) limps() bool {
	now := time.Since(h.born)
	return h.stalls() || h.rot.Load() != nil || h.lost > limpAfter || now < h.standing.forgiven ||
		len(h.links) > 1 && !slices.ContainsFunc(h.links, func(l *link) bool { return !l.flow.halts(now) })
}

// flow is how smoothly batches pass on a link, both ways. Its times count from the host's start.
type flow struct {
	known   bool
	usual   time.Duration // The least by which a batch's arrival is ahead of the peer's clock.
	lag     time.Duration // The same for the latest.
	hitches uint64        // Of the peer's batches.
	told    uint64        // Of ours, by the peer.
	last    time.Duration // When one was last counted.
	clear   time.Duration // When all will have been forgiven.
	arrived time.Duration
}

func (f *flow) note(now time.Duration, batch *pb.RaftBatch) {
	delay := now - time.Duration(batch.Clock)*time.Millisecond
	if !f.known {
		*f = flow{known: true, usual: delay, told: batch.Hitches, arrived: now}
	}
	// It creeps up, since clocks drift and routes change.
	f.usual, f.arrived, f.lag = min(f.usual+(now-f.arrived)/100, delay), now, delay
	late := delay-f.usual > hitchDelay
	if (late || batch.Hitches != f.told) && now-f.last >= hitchGap {
		f.last, f.clear = now, min(max(f.clear, now)+hitchCost, now+maxOwed)
		if late {
			f.hitches++
		}
	}
	f.told = batch.Hitches
}

func (f *flow) halts(now time.Duration) bool { return f.clear-now > haltAfter }

// pad returns the padding for a link's next batch, which is usually none.
func (h *Host) pad(l *link) []byte {
	if h.ticks-l.padded < padTicks {
		return nil
	}
	l.padded = h.ticks
	return padding
}
