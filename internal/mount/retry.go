package mount

import "time"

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
	again extent
	// excused are the edges that it does not follow, and until when each was cached.
	// A loop's next call can look just the same, so one that is cached anew counts again.
	excused map[*edge]time.Time
	// reached are the nodes to which its lookups have led, or in which they were made.
	reached map[*node]bool
	// missing is where its latest lookup found nothing, if so. Unless the next
	// request is about that very name, the call has failed.
	missing place
}

// extent is what the kernel walks again.
type extent int

const (
	itsPath extent = iota
	// oneOfTwo is a retry that ends with the walking. The call can then be turned back once more.
	oneOfTwo
	// bothPaths may begin below stale edges that the first try had not come to.
	bothPaths
)

func (r *retry) excuse(edges []*edge) {
	for _, e := range edges {
		r.excused[e] = e.expires
	}
}

func (r *retry) excuses(e *edge) bool {
	if r == nil {
		return false
	}
	if expires, ok := r.excused[e]; ok {
		return !e.expires.After(expires)
	}
	return r.again == bothPaths && e.cached.Before(r.began)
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

// turnBack notes that a system call gets ESTALE, and will walk again.
func (t *table) turnBack(caller thread, call string, again extent, stale []*edge) {
	t.mu.Lock()
	defer t.mu.Unlock()
	now := time.Now()
	t.sweep(now)
	r := t.retries[caller]
	// A call with two paths can be turned back on each.
	if r == nil || r.call != call || t.walks.hasPassed(r.began) {
		r = &retry{call: call, excused: map[*edge]time.Time{}}
		t.retries[caller] = r
	}
	r.began, r.reached, r.missing = now, map[*node]bool{}, place{}
	r.again = again
	r.excuse(stale)
	t.walks.await(now)
}

// resume returns the retry to which a thread's request about a name belongs, or
// nil. It asks for the system call only if there may be one.
func (t *table) resume(caller thread, about place, progress func() (call string, again extent)) *retry {
	t.mu.Lock()
	r := t.retries[caller]
	t.mu.Unlock()
	if r == nil {
		return nil
	}
	call, again := progress()
	t.mu.Lock()
	defer t.mu.Unlock()
	failed := r.missing != (place{}) && r.missing != about
	if r.call != call || failed || r.again == oneOfTwo && again != oneOfTwo || t.walks.hasPassed(r.began) {
		delete(t.retries, caller)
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
