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

// review has some groups reconciled, and all of which the store is a member.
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
			return l.urgency(r.group)
		}
		return hopeless + 1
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
	} else if len(l.wanted) > maxWanted/2 || len(l.staged) > maxStaged/2 {
		l.reviews[r.group].due = time.Now().Add(retryAfter) // An overflow needs time to drain.
	}
	l.tell()
}

// How urgent it is to copy what the store lacks of a group.
const (
	endangered = iota // A member is down.
	routine
	hopeless // No other store is up, so trying would only hold up the rest.
)

func (l *ledger) urgency(id uint32) int {
	group, up := l.cluster.Group(id), 0
	for _, store := range slices.Concat(group.GetMembers(), group.GetFormer()) {
		if store != l.self && !l.cluster.Store(store).GetDown() {
			up++
		}
	}
	switch {
	case up == 0:
		return hopeless
	case l.cluster.Up(group) < placement.Replicas:
		return endangered
	}
	return routine
}

// rest returns for how many times as long as a copy took its worker gives way to clients.
func (l *ledger) rest(group uint32) int {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.urgency(group) == endangered {
		return endangeredRest
	}
	return repairRest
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

// stillWanted crosses off a version that is here by now. It looks under the lock,
// or it could cross off damage that has been found since.
func (l *ledger) stillWanted(id engine.ID, sound func(engine.ID) (bool, error)) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	if _, wanted := l.wanted[id]; !wanted {
		return false
	}
	if ok, _ := sound(id); !ok {
		return true
	}
	delete(l.wanted, id)
	l.tell()
	return false
}

// dueWanted returns the versions to fetch now, the most urgent first, or else
// how long to wait, at most. Those of one urgency come in the order of writing,
// in which each differs least from the one before.
func (l *ledger) dueWanted(wait time.Duration) ([]engine.ID, time.Duration) {
	var ranks [hopeless + 1][]engine.ID
	urgencies := map[uint32]int{}
	now := time.Now()
	l.mu.Lock()
	for id, w := range l.wanted {
		rank, known := urgencies[id.Group]
		if !known {
			rank = l.urgency(id.Group)
			urgencies[id.Group] = rank
		}
		if w.tries > 0 {
			rank = hopeless // So that they cannot starve the rest.
		}
		if w.due.After(now) {
			wait = min(wait, w.due.Sub(now))
		} else {
			ranks[rank] = append(ranks[rank], id)
		}
	}
	l.mu.Unlock()
	for _, ids := range ranks {
		slices.SortFunc(ids, func(a, b engine.ID) int {
			return cmp.Or(cmp.Compare(a.Session, b.Session), cmp.Compare(a.Number, b.Number))
		})
	}
	return slices.Concat(ranks[:]...), wait
}

// putOff delays the next try at wanted versions, by longer each time.
func (l *ledger) putOff(ids []engine.ID) {
	l.mu.Lock()
	defer l.mu.Unlock()
	for _, id := range ids {
		if w, wanted := l.wanted[id]; wanted {
			l.wanted[id] = want{due: time.Now().Add(fetchAfter << min(w.tries, 3)), tries: w.tries + 1}
		}
	}
}
