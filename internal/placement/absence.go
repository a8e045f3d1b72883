package placement

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/realmfs/realmfs/internal/wire/pb"
)

// A silent store goes through three stages. First it is down, and clients avoid it. Then it is
// absent: nothing waits for it any longer, and a group that cannot do without it gets another member.
// At last it is out, and all its data is copied elsewhere. A maintenance puts off only the last stage.

const (
	// DownAfter is the silence after which a store is down.
	DownAfter = 3 * time.Second
	// AbsentAfter is the silence after which a store is absent. It outlasts a restart of the process.
	AbsentAfter = time.Minute
	// DefaultOutAfter outlasts the reboot of a server with many disks.
	DefaultOutAfter = 10 * time.Minute
	// MinOutAfter suits a cluster on one machine, whose stores do not reboot one by one.
	MinOutAfter = AbsentAfter
	// MaxWait bounds Policy.OutAfter and a maintenance. Neither may hide a dead disk for long,
	// and the shards queue notices for a store until it is out.
	MaxWait = 24 * time.Hour
)

// Policy is what a plan depends on besides the stores.
type Policy struct {
	OutAfter time.Duration // The silence after which a store is out.
	Now      time.Time     // A maintenance ends by this clock.
	// Keeping means that a recovery is pending. The stores then hold on to all stripes, and may report sets that the map has forgotten.
	Keeping    bool
	Backups    bool // Only for Arrange: there are backups, which keep stripes after their data has moved.
	Unaccepted bool // Only for Arrange: the stores free nothing until a recovery is accepted.
}

// CheckOutAfter refuses a value that Policy.OutAfter must not have.
func CheckOutAfter(silence time.Duration) error {
	if silence < MinOutAfter || silence > MaxWait {
		return fmt.Errorf("a silent store must be out after %.0fm to %.0fh, not %v", MinOutAfter.Minutes(), MaxWait.Hours(), silence)
	}
	return nil
}

// planFlags returns the stores whose records no longer say how they are doing.
func planFlags(m *Map, health map[uint32]Health, policy Policy) (changed []*pb.Store) {
	for _, store := range m.Stores {
		h, expired := health[store.Id], maintenanceExpired(store, policy.Now)
		down, out, full, capacity := store.Down, store.Out, store.Full, store.Capacity
		if h.Silent >= DownAfter {
			// Nobody expects a draining store back, so repair need not wait.
			down, out = true, out || store.Draining || h.Silent >= policy.OutAfter && !InMaintenance(store)
			// It cannot say that it has room again, and writes to its groups would fail for as long as it is away.
			full = full && !out && h.Silent < AbsentAfter
		} else if h.Status.GetIncarnation() == store.Incarnation {
			down, full = false, h.Status.Full
			// Some file systems tell a slightly different size each time.
			if now := h.Status.CapacityBytes; !full && max(now, capacity)-min(now, capacity) > capacity/8 {
				capacity = now
			}
		}
		if store.Removed || !expired && down == store.Down && out == store.Out && full == store.Full && capacity == store.Capacity {
			continue
		}
		next := proto.CloneOf(store)
		next.Down, next.Out, next.Full, next.Capacity = down, out, full, capacity
		if down && !store.Down {
			next.DownSince, next.DownPosition = policy.Now.UnixNano(), settledPosition(m, health)
		}
		if expired {
			endMaintenance(next, policy.Now)
		}
		if out {
			// Shards stop queueing notices for it, so it must come back as a newcomer.
			next.Incarnation = 0
		}
		changed = append(changed, next)
	}
	return changed
}

// settledPosition returns the map's position, or the one before the start of a store that has yet to catch up.
func settledPosition(m *Map, health map[uint32]Health) uint64 {
	position := uint64(m.Position)
	for _, store := range m.Stores {
		if !store.Down && health[store.Id].starts > 0 {
			position = min(position, store.Incarnation-1)
		}
	}
	return position
}

// MayWaitForStore reports whether a client may need a store that is down, since that may alone have some version of a group.
// After AbsentAfter the other members have had time to catch up, unless one has restarted since, perhaps on an empty disk.
func (m *Map) MayWaitForStore(group *pb.Group, now time.Time) bool {
	return slices.ContainsFunc(Holders(group), func(id uint32) bool {
		away := m.Store(id)
		if !away.GetDown() {
			return false
		}
		since := cmp.Or(away.DownPosition, away.Changed) // An earlier release has stored only the latter.
		restarted := func(member uint32) bool { return m.Store(member).GetIncarnation() > since }
		underRepair := away.Out || len(group.Former) > 0
		return underRepair || now.Sub(time.Unix(0, away.DownSince)).Abs() < AbsentAfter || slices.ContainsFunc(group.Members, restarted)
	})
}

func (s *store) absent() bool { return s.Out || s.Down && s.Silent >= AbsentAfter }

// unreliable is true of a store that keeps crashing, or is down for the second time in a short while.
func (s *store) unreliable() bool { return s.starts >= maxStarts || s.Down && s.silences > 1 }

// cannotWaitFor reports whether an absent member must be replaced before it is out, since the group is
// left with one sound copy and takes no writes, or its set has no parity to spare.
// Of several, that is the one least likely to return.
func (p *planner) cannotWaitFor(g *group, member *store) bool {
	if !member.absent() || g.idle {
		return false
	}
	var absent []*store
	sound := 0
	for _, id := range g.spread() {
		if s := p.store(id); s.absent() {
			absent = append(absent, s)
		} else if !s.unreliable() && !s.with(g.Id).GetCutOff() {
			sound++
		}
	}
	return sound < g.safeWith() && member == slices.MinFunc(absent, func(a, b *store) int { return cmp.Compare(a.hope(), b.hope()) })
}

// hope ranks absent stores by how likely they are to return.
func (s *store) hope() int {
	switch {
	case s.Out:
		return 0
	case !InMaintenance(s.Store):
		return 1
	}
	return 2
}

// awaitsStores reports whether evening out should wait, because stores are expected to return or to go.
// New data avoids a machine that is away, and the turns of the other machines undo that without any copying.
// A full store ends the waiting, since writes may depend on the room that evening out makes.
func (p *planner) awaitsStores(policy Policy) bool {
	// The stores of a rack do not return in the same second, and the first must not be given the others' share.
	displaced := slices.ContainsFunc(p.all, func(g *group) bool { return len(g.Displaced) > 0 })
	return len(p.open) == len(p.working) && slices.ContainsFunc(p.stores, func(s *store) bool {
		// The next machine's maintenance may be about to begin.
		justEnded := s.MaintenanceEnded != 0 && policy.Now.Sub(time.Unix(0, s.MaintenanceEnded)).Abs() < policy.OutAfter
		justJoined := s.joined && s.running < policy.OutAfter
		return !s.Out && (s.Down || InMaintenance(s.Store) || justEnded || displaced && justJoined)
	})
}
