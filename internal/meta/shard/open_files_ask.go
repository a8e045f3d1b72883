package shard

import (
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"github.com/realmfs/realmfs/internal/realm"
	"github.com/realmfs/realmfs/internal/wire"
)

// No orphan goes while a live session may have it open without the leader's knowledge: one that has
// not reported to this leader, or not since a read lease was recalled. Such a session may be cut off
// from this shard alone, or may have nothing open here and no reason to say so. Time cannot tell
// the two apart. So the leader has the timeline call on it to report, and in the end to fence it.

const (
	// callAfter spares the timeline the sessions that are polling anyway.
	callAfter = 2*wire.LongPoll + time.Second
	// answerLimit is how long a session may keep a shard's removed files from being freed.
	answerLimit = 3 * wire.FenceAfter
)

// rollCall knows for how long orphans have been waiting for each session.
type rollCall struct {
	mu      sync.Mutex
	awaited map[realm.Session]debt
}

// debt is the oldest report that a session owes.
type debt struct {
	since uint64 // A Raft index, or 0 for the leader's start.
	ticks int
}

// tend counts a tick against the sessions that still owe the same report, and returns those whose time is up.
func (r *rollCall) tend(owed map[realm.Session]uint64) (overdue []realm.Session) {
	r.mu.Lock()
	defer r.mu.Unlock()
	awaited := make(map[realm.Session]debt, len(owed))
	for _, id := range slices.Sorted(maps.Keys(owed)) {
		d := r.awaited[id]
		if d.since != owed[id] {
			d = debt{since: owed[id]}
		}
		if d.ticks++; d.ticks > ticksIn(answerLimit) {
			overdue = append(overdue, id)
		}
		awaited[id] = d
	}
	r.awaited = awaited
	return overdue
}

// list returns the sessions that the timeline should call on.
func (r *rollCall) list() (ids []uint64) {
	r.mu.Lock()
	defer r.mu.Unlock()
	for id, d := range r.awaited {
		if d.ticks > ticksIn(callAfter) {
			ids = append(ids, uint64(id))
		}
	}
	slices.Sort(ids)
	return ids
}

// callRoll holds nothing against a session during an outage, or while no orphan waits.
func (l *leader) callRoll(outage bool) {
	var orphans bool
	l.group.View(func(pebble.Reader) { orphans = l.machine.totals.Orphans > 0 })
	var owed map[realm.Session]uint64
	if orphans && !outage {
		owed = l.readLeases.Unreported()
		for _, id := range l.guests.unheardOf() {
			owed[id] = 0
		}
	}
	l.fence(l.rollCall.tend(owed), "did not say which files it has open for "+answerLimit.String())
}
