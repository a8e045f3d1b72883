package mount

import (
	"sync"
	"time"
)

const (
	horizonTick = 200 * time.Millisecond
	// calmTicks outlast the kernel's hold on a name, and a walk of many quick requests.
	calmTicks = 10
)

// horizon is the time before which every walk along a path is over. The kernel
// does not say when a walk begins, and one can be held up for any time: by a
// request of its own, by a lock that another thread's request holds, or by a pause
// of this process. So the horizon follows the clock only while none of that happens.
type horizon struct {
	mu     sync.Mutex
	passed time.Time
	needed time.Time   // It stops ticking here, so that an idle mount sleeps.
	ticks  []time.Time // Since the last hold-up; empty while it is not ticking.
	round  uint64      // Counts the ticks.
	// The requests under way that began in this round, and before it.
	young, old int
}

// hasPassed reports whether all walks that began by then are over.
func (h *horizon) hasPassed(then time.Time) bool {
	h.mu.Lock()
	defer h.mu.Unlock()
	return !then.After(h.passed)
}

// await makes sure that the horizon will pass a time.
func (h *horizon) await(then time.Time) {
	h.mu.Lock()
	defer h.mu.Unlock()
	if then.After(h.needed) {
		h.needed = then
	}
	if len(h.ticks) == 0 {
		h.ticks = append(h.ticks, time.Now())
		time.AfterFunc(horizonTick, h.tick)
	}
}

func (h *horizon) tick() {
	h.mu.Lock()
	defer h.mu.Unlock()
	now := time.Now()
	if paused := now.Sub(h.ticks[len(h.ticks)-1]) > 2*horizonTick; paused || h.old > 0 {
		h.ticks = h.ticks[:0]
	}
	h.round, h.young, h.old = h.round+1, 0, h.old+h.young
	if h.ticks = append(h.ticks, now); len(h.ticks) > calmTicks {
		h.passed, h.ticks = h.ticks[0], h.ticks[1:]
	}
	if h.needed.After(h.passed) {
		time.AfterFunc(horizonTick, h.tick)
	} else {
		h.ticks = nil
	}
}

// begin notes a request, and returns what end needs.
func (h *horizon) begin() (round uint64) {
	h.mu.Lock()
	defer h.mu.Unlock()
	h.young++
	return h.round
}

func (h *horizon) end(round uint64) {
	h.mu.Lock()
	defer h.mu.Unlock()
	if round == h.round {
		h.young--
	} else {
		h.old--
	}
}
