package replica

import (
	"slices"
	"time"

	"github.com/realmfs/realmfs/internal/wire"
)

// A commit or a barrier needs only a majority. So a busy leader sends at once to the peers that have lately
// made up its majorities, and to the others in batches, which spares them most of their wake-ups and syncs.

// spareGap is the least time between two batches to a peer that is not needed. A commit
// is later by this much at most if that peer is needed after all.
const spareGap = 4 * time.Millisecond

// promote notes that a peer's answer has just completed a majority.
func (h *Host) promote(l *link) {
	copy(h.fastest[1:], h.fastest[:slices.Index(h.fastest, l)])
	h.fastest[0] = l
}

// putsOff reports whether a link's outbox is to wait, and then sees to it that a later turn sends it.
func (h *Host) putsOff(l *link) bool {
	left := spareGap - time.Since(l.sentAt)
	if l.urgency != prompt || left <= 0 || slices.Index(h.fastest, l) < h.majority()-1 {
		return false
	}
	if !l.reminding {
		l.reminding = true
		h.workers.Go(func() {
			if wire.Sleep(h.life, left) == nil {
				h.report(func() { l.reminding = false })
			}
		})
	}
	return true
}
