package store

import (
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/realmfs/realmfs/internal/placement"
	"github.com/realmfs/realmfs/internal/realm"
	"github.com/realmfs/realmfs/internal/store/engine"
	"github.com/realmfs/realmfs/internal/wire/pb"
)

const (
	// What does not fit in the set of staged versions is found again by reconciling its group.
	maxStaged = 1 << 17
	// maxFenced may forget sessions: their shards refuse their commits anyway.
	maxFenced = 4096

	// judgeAfter is how long a version waits for a notice before the store asks.
	judgeAfter = 3 * time.Second
	// retryAfter is the pause before a group that could not be finished is tried again.
	retryAfter = 2 * time.Second
)

// role is what a store is to a group.
type role int

const (
	stranger role = iota
	former        // It keeps its copies: the group may need them, or is to take the store back.
	member
)

// ledger is what the store has heard from the cluster, and has yet to do about
// it. It is under one lock so that a map and the work that it brings appear
// together: otherwise the store could call itself caught up in between.
type ledger struct {
	// leaving counts the versions that the engine is dropping. They are reported as staged, since they still take room.
	leaving atomic.Int64

	report, reconcile bell
	repair            [lanes]bell
	shardAway         chan uint32 // Gets each shard that is added to away.

	mu          sync.Mutex
	self        uint32
	cluster     *placement.Map
	heard       uint64        // The map is the true one as of this position.
	news        chan struct{} // Closed, and replaced, when heard rises.
	changed     uint64        // The map's position when a record last changed.
	memberships int           // Groups in which the store has the role member.
	fenced      map[uint64]bool

	// The last report's map position, and how many groups it listed as behind.
	toldPosition uint64
	toldBehind   int

	staged   map[engine.ID]time.Time // Held, with no word from a shard; when to ask.
	backlogs map[uint32]*backlog     // Only of groups with role member, and none is empty.
	wanted   int                     // Versions in all backlogs.
	reviews  map[uint32]*review      // Groups to reconcile.
	away     map[uint32]bool         // Shards that have not answered, and are asked nothing until they do.

	// What the store had of coded data when it joined, and has yet to settle: see spares.go.
	inheritedColumns map[uint32]bool    // Until their first review is over.
	inheritedPieces  map[engine.ID]bool // A part of staged.

	// What goes with a pending recovery: see unnamed.go and unshared.go.
	keeping bool
	shared  map[uint32]bool            // The groups of which the members have all that this store holds.
	widths  map[uint32]placement.Width // By forgotten column. It is zero if the store has no description there.

	// When the disk first and last had no room for a copy, since one last fitted.
	firstRefusal, lastRefusal time.Time
}

func newLedger() *ledger {
	return &ledger{
		report: newBell(), reconcile: newBell(), repair: [lanes]bell{newBell(), newBell()},
		cluster: &placement.Map{}, news: make(chan struct{}), fenced: map[uint64]bool{},
		staged: map[engine.ID]time.Time{}, backlogs: map[uint32]*backlog{}, reviews: map[uint32]*review{},
		away: map[uint32]bool{}, shardAway: make(chan uint32, realm.MaxShards),
		inheritedColumns: map[uint32]bool{}, inheritedPieces: map[engine.ID]bool{},
		shared: map[uint32]bool{}, widths: map[uint32]placement.Width{},
	}
}

func (l *ledger) join(reply *pb.JoinReply) {
	l.mu.Lock()
	l.self = reply.Id
	l.mu.Unlock()
	l.hear(&pb.ReportReply{Position: reply.Incarnation, Map: reply.Map})
}

// hear takes in the timeline's news.
func (l *ledger) hear(reply *pb.ReportReply) {
	l.mu.Lock()
	defer l.mu.Unlock()
	old := l.cluster
	l.cluster = old.With(reply.Map)
	if l.cluster != old && len(reply.Map.Stores)+len(reply.Map.Groups) > 0 {
		l.changed = uint64(l.cluster.Position)
		for _, group := range reply.Map.Groups {
			l.regroup(old.Group(group.Id), group)
		}
		l.retryWith(reply.Map.Stores)
		l.relistBeside(old)
	}
	if heard := max(reply.Position, uint64(l.cluster.Position)); heard > l.heard {
		close(l.news)
		l.heard, l.news = heard, make(chan struct{})
	}
	for _, session := range reply.Fenced {
		l.fenced[session] = true
	}
	if len(l.fenced) > maxFenced {
		for _, session := range slices.Sorted(maps.Keys(l.fenced))[:len(l.fenced)-maxFenced/2] {
			delete(l.fenced, session)
		}
	}
	l.tell()
}

func (l *ledger) regroup(old, group *pb.Group) {
	was, is := l.roleIn(old), l.roleIn(group)
	if was == member {
		l.memberships--
	}
	if is == member {
		l.memberships++
		delete(l.shared, group.Id)
	}
	switch {
	case is == member && (was != member || old.Since != group.Since):
		// Even if it was a member before: it may have left and come back unawares.
		l.restartReview(group.Id, true)
		l.retry(group.Id)
	case is == member && len(group.Former) > len(old.Former):
		l.retry(group.Id)
	case is != member && is != was:
		for id := range l.backlogs[group.Id].versions() {
			l.unwant(id)
		}
		l.restartReview(group.Id, false)
	}
}

func (l *ledger) roleIn(group *pb.Group) role {
	switch {
	case slices.Contains(group.GetMembers(), l.self):
		return member
	case slices.Contains(group.GetFormer(), l.self) || placement.Displaced(group, l.self):
		return former
	}
	return stranger
}

func (l *ledger) role(group uint32) role {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.roleIn(l.cluster.Group(group))
}

func (l *ledger) currentMap() *placement.Map {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.cluster
}

func (l *ledger) position() (heard uint64, news <-chan struct{}) {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.heard, l.news
}

// progress returns the position of the last change to the map, and whether the store lacks nothing.
func (l *ledger) progress() (changed uint64, caughtUp bool) {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.changed, len(l.behind()) == 0
}

func (l *ledger) isFenced(session uint64) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.fenced[session]
}

// behind returns, in order, the groups of which the store lacks versions, or may.
func (l *ledger) behind() []uint32 {
	groups := slices.Collect(maps.Keys(l.backlogs))
	for _, r := range l.reviews {
		if r.lacking && l.backlogs[r.group] == nil {
			groups = append(groups, r.group)
		}
	}
	slices.Sort(groups)
	return groups
}

// tell asks for a report if the timeline's picture of the store is out of date: the
// store has fallen behind, or has caught up with some group.
func (l *ledger) tell() {
	behind := len(l.behind())
	if behind < l.toldBehind || behind > 0 && l.toldBehind == 0 || behind == 0 && l.toldPosition < max(l.changed, 1) {
		l.report.ring()
	}
}

// reporting notes what the timeline is about to be told.
func (l *ledger) reporting(status *pb.StoreStatus) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.toldPosition, l.toldBehind = status.MapPosition, 0
	for _, group := range status.Groups {
		if group.Behind {
			l.toldBehind++
		}
	}
	l.tell()
}

// undecided counts the versions that are staged or leaving.
func (l *ledger) undecided() uint64 {
	l.mu.Lock()
	defer l.mu.Unlock()
	return uint64(len(l.staged)) + uint64(l.leaving.Load())
}

// describe adds the ledger's part to a status, given the sizes of the groups that are here.
func (l *ledger) describe(status *pb.StoreStatus, sizes map[uint32]int64) {
	l.mu.Lock()
	defer l.mu.Unlock()
	status.MapPosition = uint64(l.cluster.Position)
	status.UnsettledPieces = uint64(len(l.inheritedColumns) + len(l.inheritedPieces))
	status.UndecodedStripes = uint64(len(l.inheritedColumns))
	status.OutOfRoom = len(l.backlogs) > 0 && l.lastRefusal.Sub(l.firstRefusal) >= outOfRoomAfter && time.Since(l.lastRefusal) < outOfRoomAfter
	behind := l.behind()
	if len(behind) == 0 {
		status.CaughtUp = status.MapPosition
	}
	ids := slices.AppendSeq(slices.Clone(behind), maps.Keys(sizes))
	slices.Sort(ids)
	for _, id := range slices.Compact(ids) {
		group := &pb.GroupStatus{Id: id, Bytes: uint64(sizes[id]), Behind: slices.Contains(behind, id)}
		var wanted, sourceless int
		if b := l.backlogs[id]; b != nil {
			wanted, sourceless = len(b.wanted), b.sourceless
			group.CutOff = !b.unanswered.IsZero() && time.Since(b.unanswered) >= cutOffAfter
		}
		r := l.reviews[id]
		if r != nil {
			wanted, sourceless = wanted+r.skipped, sourceless+r.skipped
		}
		status.Missing += uint64(wanted)
		group.Missing, group.Sourceless = uint64(wanted), uint64(sourceless)
		listed := r == nil || !r.lacking || r.resting
		group.Stalled = sourceless > 0 && (sourceless == wanted && listed || l.urgency(id) == hopeless)
		l.describeUnshared(group)
		status.Groups = append(status.Groups, group)
	}
}

// stage notes versions that are held with no word from a shard.
func (l *ledger) stage(ids ...engine.ID) {
	l.mu.Lock()
	defer l.mu.Unlock()
	due := time.Now().Add(judgeAfter)
	for _, id := range ids {
		if _, known := l.staged[id]; known || len(l.staged) < maxStaged {
			if l.staged[id] = due; l.inheritedColumns[id.Group] {
				l.inheritedPieces[id] = true
			}
		} else {
			l.addReview(id.Group, retryAfter, false)
		}
	}
}

// stagingSessions returns, for each shard, the sessions that have staged versions.
func (l *ledger) stagingSessions() map[uint32][]uint64 {
	byShard := map[uint32][]uint64{}
	l.mu.Lock()
	for id := range l.staged {
		byShard[id.Shard] = append(byShard[id.Shard], id.Session)
	}
	l.mu.Unlock()
	for shard, sessions := range byShard {
		slices.Sort(sessions)
		byShard[shard] = slices.Compact(sessions)
	}
	return byShard
}

// dueStaged returns the staged versions to ask about now.
func (l *ledger) dueStaged() []engine.ID {
	l.mu.Lock()
	defer l.mu.Unlock()
	var ids []engine.ID
	now := time.Now()
	for id, due := range l.staged {
		if !due.After(now) {
			ids = append(ids, id)
		}
	}
	return ids
}

// named notes that versions are committed.
func (l *ledger) named(ids []engine.ID) {
	l.mu.Lock()
	defer l.mu.Unlock()
	for _, id := range ids {
		if _, staged := l.staged[id]; staged && l.roleIn(l.cluster.Group(id.Group)) != member {
			l.addReview(id.Group, retryAfter, false) // No release will come.
		}
		delete(l.staged, id)
		delete(l.inheritedPieces, id)
	}
}

// forget must come before the versions are dropped, so that a write that brings
// one back in between leaves it staged. While a recovery is pending, what another store has stays wanted.
func (l *ledger) forget(ids []engine.ID) {
	l.mu.Lock()
	defer l.mu.Unlock()
	for _, id := range ids {
		delete(l.staged, id)
		delete(l.inheritedPieces, id)
		if w := l.backlogs[id.Group].versions()[id]; !w.isHeld || w.sourceless {
			l.unwant(id)
		}
	}
	l.tell()
}
