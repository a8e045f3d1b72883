package store

import (
	"cmp"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/realmfs/realmfs/internal/placement"
	"github.com/realmfs/realmfs/internal/store/engine"
	"github.com/realmfs/realmfs/internal/wire/pb"
)

const (
	// What does not fit in these sets is found again by reconciling its group.
	maxStaged = 1 << 17
	maxWanted = 1 << 16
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
	former
	member
)

// ledger is what the store has heard from the cluster, and has yet to do about
// it. It is under one lock so that a map and the work that it brings appear
// together: otherwise the store could call itself caught up in between.
type ledger struct {
	report, reconcile, repair bell

	mu      sync.Mutex
	self    uint32
	cluster *placement.Map
	heard   uint64        // The map is the true one as of this position.
	news    chan struct{} // Closed, and replaced, when heard rises.
	changed uint64        // The map's position when a record last changed.
	told    uint64        // The last report's CaughtUp.
	fenced  map[uint64]bool

	staged  map[engine.ID]time.Time // Held, with no word from a shard; when to ask.
	wanted  map[engine.ID]want      // To be held, and not here; only of groups with role member.
	reviews map[uint32]*review      // Groups to reconcile.
}

type want struct {
	due   time.Time
	tries int
}

// review is a reason to reconcile a group. A newer reason replaces the value, so
// a reconciliation that was under way does not cross it off.
type review struct {
	group   uint32
	due     time.Time
	lacking bool // The store may lack versions that are not in wanted.
}

func newLedger() *ledger {
	return &ledger{
		report: newBell(), reconcile: newBell(), repair: newBell(),
		cluster: &placement.Map{}, news: make(chan struct{}), fenced: map[uint64]bool{},
		staged: map[engine.ID]time.Time{}, wanted: map[engine.ID]want{}, reviews: map[uint32]*review{},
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
	switch {
	case is == member && (was != member || old.Since != group.Since):
		// Even if it was a member before: it may have left and come back unawares.
		l.addReview(group.Id, 0, true)
	case is != member && is != was:
		maps.DeleteFunc(l.wanted, func(id engine.ID, _ want) bool { return id.Group == group.Id })
		l.addReview(group.Id, 0, false)
	}
}

func (l *ledger) roleIn(group *pb.Group) role {
	switch {
	case slices.Contains(group.GetMembers(), l.self):
		return member
	case slices.Contains(group.GetFormer(), l.self):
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

func (l *ledger) isFenced(session uint64) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.fenced[session]
}

func (l *ledger) caughtUp() uint64 {
	if len(l.wanted) > 0 {
		return 0
	}
	for _, r := range l.reviews {
		if r.lacking {
			return 0
		}
	}
	return uint64(l.cluster.Position)
}

// tell asks for a report if the timeline's picture of the store is out of date.
func (l *ledger) tell() {
	if now := l.caughtUp(); now == 0 && l.told != 0 || now != 0 && l.told < max(l.changed, 1) {
		l.report.ring()
	}
}

func (l *ledger) reporting(caughtUp uint64) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.told = caughtUp
	l.tell()
}

func (l *ledger) describe(status *pb.StoreStatus) {
	l.mu.Lock()
	defer l.mu.Unlock()
	status.CaughtUp, status.Staged, status.Missing = l.caughtUp(), uint64(len(l.staged)), uint64(len(l.wanted))
}

func (l *ledger) addReview(group uint32, after time.Duration, lacking bool) {
	r := &review{group: group, due: time.Now().Add(after), lacking: lacking}
	if old := l.reviews[group]; old != nil {
		r.lacking = r.lacking || old.lacking
		if old.due.Before(r.due) {
			r.due = old.due
		}
	}
	r.lacking = r.lacking && l.roleIn(l.cluster.Group(group)) == member
	l.reviews[group] = r
	l.reconcile.ring()
}

// review asks for groups to be reconciled, and those of which the store is a member.
func (l *ledger) review(groups []uint32) {
	l.mu.Lock()
	defer l.mu.Unlock()
	for _, group := range l.cluster.Groups {
		if l.roleIn(group) == member {
			groups = append(groups, group.Id)
		}
	}
	for _, group := range groups {
		l.addReview(group, 0, false)
	}
}

// nextReview returns the most urgent review that is due, or else how long to
// wait, at most. It stays on the list, put off, until it is crossed off.
func (l *ledger) nextReview(wait time.Duration) (*review, time.Duration) {
	l.mu.Lock()
	defer l.mu.Unlock()
	var due []*review
	for _, r := range l.reviews {
		if until := time.Until(r.due); until > 0 {
			wait = min(wait, until)
		} else {
			due = append(due, r)
		}
	}
	if len(due) == 0 {
		return nil, wait
	}
	urgency := func(r *review) int {
		if r.lacking {
			return l.othersUp(r.group)
		}
		return placement.Replicas
	}
	next := slices.MinFunc(due, func(a, b *review) int {
		return cmp.Or(cmp.Compare(urgency(a), urgency(b)), a.due.Compare(b.due), cmp.Compare(a.group, b.group))
	})
	next.due = time.Now().Add(retryAfter)
	return next, 0
}

func (l *ledger) crossOff(r *review) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.reviews[r.group] == r {
		delete(l.reviews, r.group)
	} else if newer := l.reviews[r.group]; time.Until(newer.due) < retryAfter {
		newer.due = time.Now().Add(retryAfter) // An overflow needs time to drain.
	}
	l.tell()
}

// othersUp counts the other members of a group that are up: the fewer, the more
// endangered is what this store lacks.
func (l *ledger) othersUp(group uint32) int {
	count := 0
	for _, id := range l.cluster.Group(group).GetMembers() {
		if id != l.self && !l.cluster.Store(id).GetDown() {
			count++
		}
	}
	return count
}

// stage notes versions that are held with no word from a shard.
func (l *ledger) stage(ids ...engine.ID) {
	l.mu.Lock()
	defer l.mu.Unlock()
	due := time.Now().Add(judgeAfter)
	for _, id := range ids {
		if _, known := l.staged[id]; known || len(l.staged) < maxStaged {
			l.staged[id] = due
		} else {
			l.addReview(id.Group, retryAfter, false)
		}
	}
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
	}
}

// forget must come before the versions are dropped, so that a write that brings
// one back in between leaves it staged.
func (l *ledger) forget(ids []engine.ID) {
	l.mu.Lock()
	defer l.mu.Unlock()
	for _, id := range ids {
		delete(l.staged, id)
		delete(l.wanted, id)
	}
	l.tell()
}

// want notes versions that the store should hold, to be fetched after a while.
func (l *ledger) want(ids []engine.ID, after time.Duration) {
	if len(ids) == 0 {
		return
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	due := time.Now().Add(after)
	for _, id := range ids {
		if _, known := l.wanted[id]; known || l.roleIn(l.cluster.Group(id.Group)) != member {
			continue
		}
		if len(l.wanted) < maxWanted {
			l.wanted[id] = want{due: due}
		} else {
			l.addReview(id.Group, retryAfter, true)
		}
	}
	l.repair.ring()
	l.tell()
}

// got crosses off a wanted version. It looks again under the lock, or it could
// cross off damage that was found since the caller looked.
func (l *ledger) got(id engine.ID, sound func(engine.ID) (bool, error)) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if _, wanted := l.wanted[id]; wanted {
		if ok, _ := sound(id); ok {
			delete(l.wanted, id)
			l.tell()
		}
	}
}

// nextWanted returns the most endangered versions that are due, or else how long
// to wait, at most. They stay wanted, put off by longer each time.
func (l *ledger) nextWanted(limit int, wait time.Duration) ([]engine.ID, time.Duration) {
	l.mu.Lock()
	defer l.mu.Unlock()
	// Those that failed before come last, so that they cannot starve the rest.
	var ranks [placement.Replicas + 1][]engine.ID
	now := time.Now()
	for id, w := range l.wanted {
		rank := min(l.othersUp(id.Group), placement.Replicas-1)
		if w.tries > 0 {
			rank = placement.Replicas
		}
		if w.due.After(now) {
			wait = min(wait, w.due.Sub(now))
		} else if len(ranks[rank]) < limit {
			ranks[rank] = append(ranks[rank], id)
		}
	}
	ids := slices.Concat(ranks[:]...)
	ids = ids[:min(len(ids), limit)]
	for _, id := range ids {
		tries := l.wanted[id].tries
		l.wanted[id] = want{due: now.Add(250 * time.Millisecond << min(tries, 3)), tries: tries + 1}
	}
	return ids, wait
}
