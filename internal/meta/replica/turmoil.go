package replica

import (
	"slices"
	"sync/atomic"
	"time"

	"github.com/realmfs/realmfs/internal/wire"
)

// In a large farm, a new leader gets several calls from every client at once. They can delay its heartbeats until it is
// taken for slow or lost in turn, and so on for good. So such a crew changes leaders sparingly, and once that has happened
// again and again, it bears with those that it has. Only times differ, so members need not agree on any of this.
// journal/turmoil.md has the measurements.

const (
	// Changes within spellLength of the first are one spell, as when a member that led several groups is lost.
	spellLength = 2 * time.Second
	// So many spells within turmoilWindow are a turmoil. It lasts until there has been none for turmoilLasts.
	turmoilSpells = 3
	turmoilWindow = 20 * time.Second
	turmoilLasts  = time.Minute
	// turmoilPatience is how many times longer than usual a member may then be silent.
	turmoilPatience = 6
	// handBackCalm is how long after a change groups stay where they are. Hand-backs alone so make no turmoil.
	handBackCalm = 15 * time.Second
)

// turmoil follows the changes of leader in all of a host's groups. Its times count from the host's start.
type turmoil struct {
	crowded atomic.Bool // The rest belongs to the loop.
	spells  []time.Duration
	until   time.Duration
}

// SetCrowd tells the host how many sessions the cluster has.
func (h *Host) SetCrowd(sessions uint32) { h.turmoil.crowded.Store(sessions >= wire.LargeCrowd) }

// noteChange is told that a group has lost its leader, or has a new one.
func (h *Host) noteChange() {
	t, now := &h.turmoil, time.Since(h.born)
	if !t.crowded.Load() || len(t.spells) > 0 && now-t.spells[len(t.spells)-1] < spellLength {
		return
	}
	t.spells = slices.DeleteFunc(append(t.spells, now), func(began time.Duration) bool { return now-began > turmoilWindow })
	if now >= t.until {
		if len(t.spells) < turmoilSpells {
			return
		}
		h.log.Warn("leaders keep changing, as under too much load, so this node gives them more time", "spells", len(t.spells), "within", turmoilWindow)
	}
	t.until = now + turmoilLasts
}

func (h *Host) inTurmoil() bool { return time.Since(h.born) < h.turmoil.until }

// patience returns how many ticks count as one towards a member's silence.
func (h *Host) patience() uint64 {
	if h.inTurmoil() {
		return turmoilPatience
	}
	return 1
}

// mayGiveWay reports whether a leader that limps should hand the group to a member. In a large farm the load is the likely cause, and
// follows the group. So no heir gets more than its share, or each in turn would limp and pass on all that it has. In a turmoil, groups only go home.
func (g *Group) mayGiveWay(to member) bool {
	h := g.host
	switch {
	case !h.turmoil.crowded.Load() || h.rot.Load() != nil:
		return true
	case h.inTurmoil():
		return to == g.preferred && h.mayHandBack()
	}
	share := (len(h.groups) + len(h.links) - 1) / len(h.links) // When one member leads nothing.
	return to == g.preferred || h.ledBy(to) < share
}

// ledBy counts the groups that a member leads, or is being handed by this one.
func (h *Host) ledBy(m member) (count int) {
	for _, g := range h.groups {
		if g.leader.Load() == m.raftID() || g.reign != nil && g.raft.BasicStatus().LeadTransferee == m.raftID() {
			count++
		}
	}
	return count
}

func (h *Host) mayHandBack() bool {
	spells := h.turmoil.spells
	return len(spells) == 0 || time.Since(h.born)-spells[len(spells)-1] >= handBackCalm
}

// bearWithFollowers keeps Raft from deposing a leader for a silence that is still within its patience. An answer
// without a context confirms no read.
func (g *Group) bearWithFollowers() {
	h := g.host
	if !h.inTurmoil() {
		return
	}
	for _, l := range h.links {
		if l.run != 0 && h.ticks-l.heard < electionTicks*turmoilPatience {
			g.countAlive(l.peer)
		}
	}
}
