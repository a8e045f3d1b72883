package mount

import (
	"slices"
	"time"
)

// retry is the second try of a system call that was turned back. The kernel asks
// for every name then, so the call relies on no cached edge, and a second ESTALE
// would reach the program. Nothing here excuses the thread's next call.
//
// Only its thread's requests use it, under the table's lock.
type retry struct {
	// call tells this system call from the next, since a stat ends without a word.
	// It is empty if procfs is closed to us. No directories are cached then, so
	// only the last request of a call is ever turned back, and we see the end.
	call  string
	began time.Time
	// partial is set if only one of a call's two paths is walked again. The retry then
	// ends at one of the `last` names, or else at the last request, which can be turned
	// back once more.
	partial bool
	last    []string
	// excused are the edges that it does not follow, and until when each was cached.
	// A loop's next call can look just the same, so one that is cached anew counts again.
	excused map[*edge]time.Time
	// reached are the nodes to which its lookups have led, or in which they were made.
	reached map[*node]bool
	// missing is where its latest lookup found nothing, if so. Unless the next
	// request is about that very name, the call has failed.
	missing place
}

func (r *retry) excuse(edges []*edge) {
	for _, e := range edges {
		r.excused[e] = e.expires
	}
}

func (r *retry) excuses(e *edge) bool {
	if r == nil {
		return false
	}
	expires, ok := r.excused[e]
	return ok && !e.expires.After(expires)
}

// walker is a thread in a call by path.
type walker struct {
	thread thread
	retry  *retry // Nil on the first try.
	// arriving is set for the request with which the call ends. Its retry's lookups
	// have checked the way, and what has changed since then overlaps the call.
	arriving bool
	// examined are edges that have held at some moment of this request, which is all
	// that a walk would have shown.
	examined []*edge
	// unasked is set if its answer may be from before the call.
	unasked bool
}

func (w walker) hasChecked(n *node) bool { return w.arriving && w.retry != nil && w.retry.reached[n] }

// turnBack notes that a system call gets ESTALE, and will walk again. It was looking
// up the name, or if that is empty it had arrived.
func (t *table) turnBack(caller thread, call systemCall, name string, stale []*edge) {
	t.mu.Lock()
	defer t.mu.Unlock()
	now := time.Now()
	t.sweep(now)
	r := t.retries[caller]
	// A call with two paths can be turned back on each.
	if r == nil || r.call != call.line || t.walks.hasPassed(r.began) {
		r = &retry{call: call.line, excused: map[*edge]time.Time{}}
		t.retries[caller] = r
	}
	r.began, r.reached, r.missing = now, map[*node]bool{}, place{}
	r.partial, r.last = call.walksAgain(name)
	r.excuse(stale)
	t.walks.await(now)
}

// resume returns the retry to which a thread's request about a name belongs, or
// nil. It asks for the system call only if there may be one.
func (t *table) resume(w walker, about place, callLine func() string) *retry {
	t.mu.Lock()
	r := t.retries[w.thread]
	t.mu.Unlock()
	if r == nil {
		return nil
	}
	same := r.call == callLine()
	t.mu.Lock()
	defer t.mu.Unlock()
	failed := r.missing != (place{}) && r.missing != about
	walked := r.partial && (w.arriving || slices.Contains(r.last, about.name))
	if !same || failed || walked || t.walks.hasPassed(r.began) {
		delete(t.retries, w.thread)
		return nil
	}
	r.missing = place{}
	return r
}

// endRetry notes that whatever the thread asks next must be checked in full.
func (t *table) endRetry(caller thread) {
	t.mu.Lock()
	defer t.mu.Unlock()
	delete(t.retries, caller)
}
