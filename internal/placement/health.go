package placement

import (
	"cmp"
	"slices"
	"time"

	"github.com/realmfs/realmfs/internal/wire/pb"
)

const (
	// A store that starts maxStarts times in a row, and each time stops before it has
	// caught up or run for steadyAfter, gives up its groups. It is never silent for long
	// enough to be out, and yet its copies are never complete.
	maxStarts   = 5
	steadyAfter = time.Minute
	// forgetSilencesAfter is how long a store must stay up for its earlier silences not to count.
	forgetSilencesAfter = 10 * time.Minute
)

// Health is what the timeline's leader has lately heard from a store.
type Health struct {
	Silent time.Duration
	Status *pb.StoreStatus // Nil until it has reported to this leader.
	// Complainers is how many clients cannot call it, if those are many.
	Complainers int

	joined  bool          // It has started under this leader.
	starts  int           // Since it was last steady.
	running time.Duration // Since the last start.

	silences int           // How often it has lately been silent for DownAfter.
	upFor    time.Duration // Since the last of those.
}

// Joined returns the health of a store that has just started.
func (h Health) Joined() Health {
	return Health{joined: true, starts: h.starts + 1, silences: h.silences}
}

// Reported returns the health of a store that has just reported.
func (h Health) Reported(status *pb.StoreStatus) Health {
	h.Silent, h.Status = 0, status
	if status.CaughtUp != 0 || h.running >= steadyAfter {
		h.starts = 0
	}
	return h
}

// After returns the health of a store that has not been heard from for some more time.
func (h Health) After(passed time.Duration) Health {
	wasUp := h.Silent < DownAfter
	h.Silent, h.running, h.upFor = h.Silent+passed, h.running+passed, h.upFor+passed
	if h.Silent >= DownAfter {
		if h.upFor = 0; wasUp {
			h.silences++
		}
	} else if h.upFor >= forgetSilencesAfter {
		h.silences = 0
	}
	return h
}

// with returns how the store is doing with a group, or nil if it holds and lacks nothing of it.
func (h Health) with(group uint32) *pb.GroupStatus {
	groups := h.Status.GetGroups()
	if i, found := slices.BinarySearchFunc(groups, group, func(g *pb.GroupStatus, id uint32) int { return cmp.Compare(g.Id, id) }); found {
		return groups[i]
	}
	return nil
}
