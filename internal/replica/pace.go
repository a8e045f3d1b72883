package replica

import (
	"time"
)

// A commit or a barrier needs only a majority. So the followers that have lately
// completed one get each batch at once, and the others one batch in each pace:
// under load they wake and sync a fraction as often. If a quick follower falls
// behind, the next one completes the majority at most a pace later, and takes its
// place.
const pace = 2 * time.Millisecond

func (h *Host) inFront(l *link) bool {
	ahead := 0
	for _, other := range h.links {
		if other.decisive > l.decisive {
			ahead++
		}
	}
	return ahead < h.majority()-1
}

// due reports whether a link's outbox should go now, and if it should go later,
// sees to that.
func (h *Host) due(l *link) bool {
	switch {
	case l.urgency != paced:
		return l.urgency == urgent
	case h.ticks-l.heard > electionTicks:
		return false // Ticks will do. If it is paused, all that it is sent piles up.
	case h.inFront(l):
		return true
	}
	wait := pace - time.Since(l.flushed)
	if wait > 0 && !l.waiting {
		l.waiting = true
		time.AfterFunc(wait, func() { h.report(func() { l.waiting = false }) })
	}
	return wait <= 0
}
