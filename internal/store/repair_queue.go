package store

import (
	"cmp"
	"errors"
	"maps"
	"slices"
	"time"

	"github.com/realmfs/realmfs/internal/placement"
	"github.com/realmfs/realmfs/internal/store/engine"
	"github.com/realmfs/realmfs/internal/wire"
	"github.com/realmfs/realmfs/internal/wire/pb"
)

const (
	// maxWanted is shared out evenly among the store's groups, for what their listings
	// find. Notices may add as much again. What does not fit is found by listing.
	maxWanted = 1 << 16
	minPage   = 128
	// doubtAfter is how many fetches must fail in a row before a whole group is doubtful.
	doubtAfter = repairWorkers
	// sourcelessPause spaces out the tries at a group's sourceless versions, since each
	// failure is also a question to a shard.
	sourcelessPause = 10 * time.Millisecond
	// outOfRoomAfter gives compaction time to make room, before the store says that it has none.
	outOfRoomAfter = 5 * time.Second
	// cutOffAfter is how long peers that are up may fail to answer, before the store says so.
	cutOffAfter = placement.AbsentAfter
)

// lane is a set of repair workers. Fetches that are likely to fail have their own,
// since each may wait for seconds on a silent store.
type lane int

const (
	promising lane = iota
	doubtful
	lanes
)

// backlog is what the store should hold of one group, and does not.
type backlog struct {
	wanted     map[engine.ID]want
	sourceless int       // How many of the wanted are.
	failures   int       // Fetches since one last succeeded.
	unanswered time.Time // Since when every fetch has failed for want of an answer, or zero.
}

type want struct {
	heldCopy
	due   time.Time
	tries int
	slow  int // How many of the tries ran out of time on a store that was alive.
	// sourceless means that at the last try, each store that was up lacked the version.
	sourceless bool
	goneSince  time.Time // Since when every try has been sourceless, with all members up.
}

// versions allows a nil backlog.
func (b *backlog) versions() map[engine.ID]want {
	if b == nil {
		return nil
	}
	return b.wanted
}

func (b *backlog) set(id engine.ID, w want) {
	if b.wanted[id].sourceless {
		b.sourceless--
	}
	if w.sourceless {
		b.sourceless++
	}
	b.wanted[id] = w
}

// noteAnswer takes the outcome of a fetch.
func (b *backlog) noteAnswer(err error, now time.Time) {
	if !errors.Is(err, errUnfetched) {
		b.unanswered = time.Time{}
	} else if b.unanswered.IsZero() {
		b.unanswered = now
	}
}

func (b *backlog) laneOf(w want) lane {
	if w.tries > 0 || w.slow > 0 || b.failures >= doubtAfter {
		return doubtful
	}
	return promising
}

// pageSize is half of a group's share, so that one page is fetched while the next is listed.
func (l *ledger) pageSize() int {
	return min(max(maxWanted/max(l.memberships, 1)/2, minPage), wire.MaxVersionsPerPage)
}

// canList reports whether a group's backlog has room for another page, or can be given some.
func (l *ledger) canList(group uint32) bool {
	b := l.backlogs[group]
	if b == nil || len(b.wanted) <= l.pageSize() {
		return true
	}
	// With no other store up, the next page would be as sourceless as this one.
	return len(b.wanted)-b.sourceless <= l.pageSize() && l.urgency(group) != hopeless
}

// makeRoom takes sourceless versions out of a backlog until another page fits, and
// returns how many. Otherwise they would keep the rest of their group from being found.
func (l *ledger) makeRoom(group uint32) (skipped int) {
	wanted := l.backlogs[group].versions()
	for id, w := range wanted {
		if len(wanted) <= l.pageSize() {
			break
		}
		if w.sourceless {
			l.unwant(id)
			skipped++
		}
	}
	return skipped
}

// want notes versions that the store should hold, to be fetched after a while.
func (l *ledger) want(ids []engine.ID, after time.Duration) { l.wantHeld(ids, heldCopy{}, after) }

// wantHeld is want with a reason that does not depend on a shard.
func (l *ledger) wantHeld(ids []engine.ID, why heldCopy, after time.Duration) {
	if len(ids) == 0 {
		return
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	due := time.Now().Add(after)
	for _, id := range ids {
		b := l.backlogs[id.Group]
		if l.roleIn(l.cluster.Group(id.Group)) != member || why.isHeld && !l.keeping {
			continue
		}
		if w, known := b.versions()[id]; known {
			w.heldCopy = heldCopy{w.isHeld || why.isHeld, cmp.Or(why.description, w.description), w.isOnlyNoticed && why.isOnlyNoticed}
			b.set(id, w)
			continue
		}
		if b == nil {
			b = &backlog{wanted: map[engine.ID]want{}}
			l.backlogs[id.Group] = b
		}
		if l.wanted < maxWanted || len(b.wanted) < 4*l.pageSize() {
			b.set(id, want{heldCopy: why, due: due})
			l.wanted++
		} else {
			l.addReview(id.Group, retryAfter, true)
		}
	}
	l.wakeRepair()
	l.tell()
}

func (l *ledger) wakeRepair() {
	for _, b := range l.repair {
		b.ring()
	}
}

func (l *ledger) unwant(id engine.ID) {
	b := l.backlogs[id.Group]
	w, known := b.versions()[id]
	if !known {
		return
	}
	delete(b.wanted, id)
	l.wanted--
	if w.sourceless {
		b.sourceless--
	}
	if len(b.wanted) == 0 {
		delete(l.backlogs, id.Group)
		l.relistSkipped(id.Group)
	}
	l.resumeListing(id.Group)
}

// doubt takes versions that a shard calls staged. If only a notice has asked for one, and no store has it, a review decides
// whether it is needed. The verdict alone cannot, since it may be a deposed leader's.
func (l *ledger) doubt(staged []engine.ID) {
	l.mu.Lock()
	defer l.mu.Unlock()
	for _, id := range staged {
		if w := l.backlogs[id.Group].versions()[id]; w.isOnlyNoticed && w.sourceless && !l.keeping {
			l.addReview(id.Group, retryAfter, true)
			l.unwant(id)
		}
	}
}

func (l *ledger) resumeListing(group uint32) {
	if r := l.reviews[group]; r != nil && !r.due.After(time.Now()) && l.canList(group) {
		l.reconcile.ring()
	}
}

// stillWanted crosses off a version that is here by now, and otherwise returns how
// hard to try. It looks under the lock, or it could cross off damage that
// has been found since.
func (l *ledger) stillWanted(id engine.ID, sound func(engine.ID) (bool, error)) (_ effort, wanted bool) {
	l.mu.Lock()
	defer l.mu.Unlock()
	w, wanted := l.backlogs[id.Group].versions()[id]
	if !wanted {
		return effort{}, false
	}
	if ok, _ := sound(id); !ok {
		// A first try does not wait for stores that are down, so that many versions
		// without a source are passed over quickly.
		return effort{thorough: w.tries > 0, slow: w.slow, description: w.description}, true
	}
	l.unwant(id)
	if l.backlogs[id.Group] == nil {
		l.tell()
	}
	return effort{}, false
}

// sourceless returns those of some versions that no store which is up had, at the last try.
func (l *ledger) sourceless(ids []engine.ID) []engine.ID {
	l.mu.Lock()
	defer l.mu.Unlock()
	return slices.DeleteFunc(slices.Clone(ids), func(id engine.ID) bool { return !l.backlogs[id.Group].versions()[id].sourceless })
}

// anyGone reports whether repair has had its time to find one of some versions, in vain.
func (l *ledger) anyGone(ids []engine.ID) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	return slices.ContainsFunc(ids, func(id engine.ID) bool {
		since := l.backlogs[id.Group].versions()[id].goneSince
		return !since.IsZero() && time.Since(since) >= wire.GoneAfter
	})
}

// neglected reports whether a version of one of the store's own groups is left out of repair.
func (l *ledger) neglected(id engine.ID) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	_, wanted := l.backlogs[id.Group].versions()[id]
	return !wanted && l.roleIn(l.cluster.Group(id.Group)) == member
}

// dueWanted returns a lane's versions to fetch now, or else how long to wait, at most.
// The most urgent come first, and then those that were tried least. Equals come in the
// order of writing, in which each differs least from the one before.
func (l *ledger) dueWanted(in lane, wait time.Duration) ([]engine.ID, time.Duration) {
	type ranked struct {
		engine.ID
		urgency, tries int
	}
	var due []ranked
	now := time.Now()
	l.mu.Lock()
	for group, b := range l.backlogs {
		urgency := l.urgency(group)
		for id, w := range b.wanted {
			switch {
			case b.laneOf(w) != in:
			case w.due.After(now):
				wait = min(wait, w.due.Sub(now))
			default:
				due = append(due, ranked{id, urgency, w.tries})
			}
		}
	}
	l.mu.Unlock()
	slices.SortFunc(due, func(a, b ranked) int {
		if in == doubtful && a.tries != b.tries {
			return cmp.Compare(a.tries, b.tries) // Or hopeless tries at an urgent group would starve the rest.
		}
		return cmp.Or(cmp.Compare(a.urgency, b.urgency), cmp.Compare(a.Session, b.Session), cmp.Compare(a.Number, b.Number))
	})
	ids := make([]engine.ID, len(due))
	for i, version := range due {
		ids[i] = version.ID
	}
	return ids, wait
}

// tried takes note of how a try at a wanted version has ended. After a failure the
// next try is put off, by longer each time.
func (l *ledger) tried(id engine.ID, err error) {
	l.mu.Lock()
	defer l.mu.Unlock()
	now := time.Now()
	if err == nil {
		l.firstRefusal, l.lastRefusal = time.Time{}, time.Time{}
	} else if errors.Is(err, engine.ErrNoSpace) {
		if now.Sub(l.lastRefusal) >= outOfRoomAfter {
			l.firstRefusal = now
		}
		l.lastRefusal = now
	}
	b := l.backlogs[id.Group]
	if b != nil {
		b.noteAnswer(err, now)
	}
	if b != nil && err == nil {
		if b.failures >= doubtAfter {
			l.wakeRepair()
		}
		b.failures = 0
	}
	w, wanted := b.versions()[id]
	if !wanted || err == nil {
		return
	}
	pause, sourceless := fetchAfter<<min(w.tries, 3), errors.Is(err, errSourceless)
	if sourceless {
		pause += time.Duration(b.sourceless) * sourcelessPause
	}
	if errors.Is(err, errSlow) {
		w.slow++
	}
	next := want{heldCopy: w.heldCopy, due: now.Add(pause), tries: w.tries + 1, slow: w.slow, sourceless: sourceless}
	if sourceless && l.urgency(id.Group) == routine {
		next.goneSince = cmp.Or(w.goneSince, now)
	}
	b.set(id, next)
	b.failures++
	l.repair[doubtful].ring()
	l.resumeListing(id.Group)
}

// retryWith starts afresh on the groups of those stores that are up. Their records
// have just changed, so they may have come back with what nobody else had.
func (l *ledger) retryWith(stores []*pb.Store) {
	for _, group := range slices.Collect(maps.Keys(l.backlogs)) {
		peers := l.cluster.Sources(l.cluster.Group(group))
		if slices.ContainsFunc(stores, func(store *pb.Store) bool { return !store.Down && slices.Contains(peers, store.Id) }) {
			l.retry(group)
		}
	}
}

func (l *ledger) retry(group uint32) {
	b := l.backlogs[group]
	if b == nil {
		return
	}
	for id, w := range b.wanted {
		if w.tries > 0 {
			b.set(id, want{heldCopy: w.heldCopy, slow: w.slow})
		}
	}
	b.failures = 0
	if r := l.reviews[group]; r != nil && r.skipped > 0 {
		l.addReview(group, 0, true)
	}
	l.wakeRepair()
}

// How urgent it is to copy what the store lacks of a group.
const (
	endangered = iota // A member is down, of the group or of another column of its set.
	routine
	hopeless // No other store is up, so trying would only hold up the rest.
)

func (l *ledger) urgency(id uint32) int {
	group := l.cluster.Group(id)
	switch {
	case !slices.ContainsFunc(l.cluster.Sources(group), func(store uint32) bool { return store != l.self && !l.cluster.Store(store).GetDown() }):
		return hopeless
	case slices.ContainsFunc(l.cluster.Kin(group), func(kin *pb.Group) bool { return l.cluster.Up(kin) < len(kin.Members) }):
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
