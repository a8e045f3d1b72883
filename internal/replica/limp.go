package replica

import "time"

// Raft replaces a leader that is silent, and keeps one that only limps, though every
// caller then limps with it. Two kinds of limp are made to show here.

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
)

var padding = make([]byte, padBytes)

func (h *Host) noteTick(late time.Duration) {
	h.lost = min(max(h.lost+min(late, maxStall)-usualDelay, 0), maxLost)
}

func (h *Host) limps() bool { return h.lost > limpAfter }

// pad returns the padding for a link's next batch, which is usually none.
func (h *Host) pad(l *link) []byte {
	if h.ticks-l.padded < padTicks {
		return nil
	}
	l.padded = h.ticks
	return padding
}
