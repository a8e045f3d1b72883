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
	// stands is where its walk has come to by asking, or begins. No loop's next call
	// looks anything up there, so the way there needs no check, whatever happens to it.
	stands *node
	// missing is where its latest lookup found nothing, if so. Unless the next
	// request is about that very name, the call has failed.
	missing place
}

// extent is what the kernel walks again.
type extent int

const (
	itsPath extent = iota
	// aPart is one path, up to its last name. That retry ends with the walking, and
	// a link or a rename can then be turned back once more.
	aPart
	// bothPaths may begin below stale edges that the first try had not come to.
	bothPaths
	// nothing is walked again: the program gets the error.
	nothing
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

func (w walker) hasChecked(n *node) bool {
	return w.retry != nil && (n == w.retry.stands || w.arriving && w.retry.reached[n])
}

// found notes where a lookup in dir has led, or nil. If the kernel held another node under
// that name, it now asks again.
func (r *retry) found(dir, child *node, held *edge) {
	if r == nil {
		return
	}
	if r.reached[dir], r.stands = true, child; held != nil && held.child != child {
		r.stands = dir
	}
}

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
	r.began, r.reached, r.stands, r.missing = now, map[*node]bool{}, nil, place{}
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
	if r.call != call || failed || r.again == aPart && again != aPart || t.walks.hasPassed(r.began) {
		delete(t.retries, caller)
		return nil
	}
	if r.missing = (place{}); len(r.reached) == 0 {
		r.stands = about.dir
	}
	return r
}

// endRetry notes that whatever the thread asks next must be checked in full.
func (t *table) endRetry(caller thread) {
	t.mu.Lock()
	defer t.mu.Unlock()
	delete(t.retries, caller)
}
