package store

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/realmfs/realmfs/internal/store/engine"
)

// review is one pass over a group, which compares what the store holds with what the
// shards name. It goes a page at a time, and waits while the group's backlog has no
// room for another. So a name is listed once, however long the copying takes.
type review struct {
	group uint32
	due   time.Time
	// places says how far the pass has got with each shard that it has yet to finish.
	places  []engine.ID
	shards  uint32 // How many have been given a place.
	started bool
	// stale means that the finished shards are to be listed again if the others are away.
	stale bool
	// lacking means that the store may lack versions that are not in the backlog.
	lacking bool
	// A reason to review that comes in the middle of a pass asks for another
	// pass, and mustList says that this one has to count as lacking.
	again, mustList bool
	// skipped counts the sourceless versions that were taken out of the backlog to
	// make room. The pass then rests at its end, and is repeated.
	skipped int
	resting bool
	// sources are listed before the shards while a recovery is pending. Only reconcileLoop uses these.
	sources    []listing
	hasSources bool
}

// restartReview replaces a group's review, so a pass that is under way counts for nothing.
func (l *ledger) restartReview(group uint32, lacking bool) {
	delete(l.reviews, group)
	l.addReview(group, 0, lacking)
}

// addReview sees to it that a whole pass over a group begins after this call.
func (l *ledger) addReview(group uint32, after time.Duration, lacking bool) {
	lacking = lacking && l.roleIn(l.cluster.Group(group)) == member
	due := time.Now().Add(after)
	r := l.reviews[group]
	switch {
	case r == nil:
		r = &review{group: group, due: due}
		l.reviews[group] = r
	case r.started:
		r.again, r.stale, r.mustList = true, true, r.mustList || lacking
	case due.Before(r.due):
		r.due = due
	}
	r.lacking, r.resting = r.lacking || lacking, r.resting && !lacking
	l.reconcile.ring()
}

// review has some groups reconciled, and all of which the store is a member,
// apart from those that are being reconciled now.
func (l *ledger) review(groups []uint32) {
	l.mu.Lock()
	defer l.mu.Unlock()
	for _, group := range l.cluster.GroupsAndColumns() {
		if l.roleIn(group) == member {
			groups = append(groups, group.Id)
		}
	}
	for _, group := range groups {
		if r := l.reviews[group]; r == nil || !r.started || l.heldUp(r) {
			l.addReview(group, 0, false)
		}
	}
}

// nextReview returns the most urgent review that can go on, and how many names its
// next page may have. Otherwise it returns how long to wait, at most. The review is
// put off, in case the page fails.
func (l *ledger) nextReview(wait time.Duration) (*review, int, time.Duration) {
	l.mu.Lock()
	defer l.mu.Unlock()
	var due []*review
	for r := range maps.Values(l.reviews) {
		if until := time.Until(r.due); until > 0 {
			wait = min(wait, until)
		} else if l.canList(r.group) && (r.stale || !l.heldUp(r)) {
			due = append(due, r)
		}
	}
	if len(due) == 0 {
		return nil, 0, wait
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
	if !next.started {
		next.started, next.skipped = true, 0 // The pass will meet them again.
	}
	if l.heldUp(next) {
		next.reopen()
	}
	if skipped := l.makeRoom(next.group); skipped > 0 {
		next.skipped, next.lacking = next.skipped+skipped, true
	}
	next.due = time.Now().Add(retryAfter)
	return next, l.pageSize(), 0
}

// heldUp reports whether all that is left of a pass is shards that are away.
func (l *ledger) heldUp(r *review) bool {
	return len(r.places) > 0 && !slices.ContainsFunc(r.places, l.canAsk)
}

func (l *ledger) canAsk(place engine.ID) bool { return !l.away[place.Shard] }

// reopen begins the finished shards anew, since the next pass may be a long way off.
func (r *review) reopen() {
	for shard := uint32(1); shard <= r.shards; shard++ {
		if !slices.ContainsFunc(r.places, func(place engine.ID) bool { return place.Shard == shard }) {
			r.places = append(r.places, engine.ID{Group: r.group, Shard: shard})
		}
	}
	r.stale, r.mustList, r.skipped = false, r.mustList || r.skipped > 0, 0
	r.hasSources = false
}

// cover takes in shards that are new to the pass.
func (r *review) cover(shards uint32) {
	for ; r.shards < shards; r.shards++ {
		r.places = append(r.places, engine.ID{Group: r.group, Shard: r.shards + 1})
	}
}

// placeIn returns where a review's next page begins, unless the review is held up.
func (l *ledger) placeIn(r *review, shards uint32) (_ engine.ID, found bool) {
	l.mu.Lock()
	defer l.mu.Unlock()
	r.cover(shards)
	if i := slices.IndexFunc(r.places, l.canAsk); i >= 0 {
		return r.places[i], true
	}
	return engine.ID{}, false
}

// movePlace notes that a page is done, and reports whether it was the last of the pass.
func (l *ledger) movePlace(r *review, from, to engine.ID, shards uint32) (last bool) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if i := slices.Index(r.places, from); to.Shard == from.Shard {
		r.places[i] = to
	} else {
		r.places = slices.Delete(r.places, i, i+1)
	}
	r.cover(shards)
	return len(r.places) == 0
}

// advance follows each page of a review, and ends the pass after the last.
func (l *ledger) advance(r *review, last bool) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.reviews[r.group] != r {
		return
	}
	if !last {
		r.due = time.Now()
		return
	}
	if delete(l.reviews, r.group); !r.again {
		delete(l.inheritedColumns, r.group)
	}
	if r.skipped > 0 {
		// The next routine review brings this forward, as does any change of the sources.
		l.addReview(r.group, maxReconcileRest, true)
		next := l.reviews[r.group]
		next.skipped, next.resting = r.skipped, true
	}
	if r.again || r.skipped > 0 && l.backlogs[r.group] == nil {
		l.addReview(r.group, retryAfter, r.mustList)
	}
	l.tell()
}

// relistSkipped has a group listed again if some of what it lacks is not in its backlog.
func (l *ledger) relistSkipped(group uint32) {
	if r := l.reviews[group]; r != nil && r.skipped > 0 && (!r.started || l.heldUp(r)) {
		l.addReview(group, 0, true)
	}
}
