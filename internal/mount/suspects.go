package mount

import (
	"slices"
	"time"

	"github.com/realmfs/realmfs/client"
)

// This is the table's part in checking paths, which check.go explains.

// suspects returns the edges on which a thread may have come to the nodes without
// asking. Above a name that it did ask for, its path was checked then.
func (t *table) suspects(caller thread, nodes ...*node) []*edge {
	t.mu.Lock()
	defer t.mu.Unlock()
	now := time.Now()
	var found []*edge
	var climb func(*node)
	seen := make([]*node, 0, 16) // Stale edges can form a loop.
	climb = func(n *node) {
		if slices.Contains(seen, n) {
			return
		}
		seen = append(seen, n)
		for _, e := range n.edges {
			if !t.isSuspect(e) || t.isPardoned(caller, e, now) {
				continue
			}
			if e.busy == 0 {
				found = append(found, e)
			}
			climb(e.parent)
		}
	}
	for _, n := range nodes {
		climb(n)
	}
	return found
}

// isPardoned reports whether the thread is known not to rely on the edge. While
// the kernel still follows the edge, that is known only during a retry.
func (t *table) isPardoned(caller thread, e *edge, now time.Time) bool {
	if !slices.Contains(e.cleared, caller) {
		return false
	}
	if !now.Before(e.expires) {
		return true
	}
	if e.stale {
		// The retry did not pass it, so it began below, at a descriptor or the
		// working directory. The thread's next call may begin above.
		select {
		case t.evictions <- e:
		default:
		}
	}
	// A retry that met a missing name may go on to make it, but opens no old file.
	return t.retrying.has(caller, now) && (e.child.id.IsDir() || !t.thwarted.has(caller, now))
}

// changing returns a file's suspect names that this mount is renaming or removing.
// No answer of the shard's could tell whether they were true before, so whoever may
// have used one walks again, behind that change.
func (t *table) changing(caller thread, n *node) (found []*edge) {
	t.mu.Lock()
	defer t.mu.Unlock()
	for _, e := range n.edges {
		if e.busy > 0 && t.isSuspect(e) && !t.isPardoned(caller, e, time.Now()) {
			found = append(found, e)
		}
	}
	return found
}

// hasOtherName reports whether the kernel may just have reached a node by another name.
func (t *table) hasOtherName(dir *node, name string, id client.Node) bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	n := t.byKey[dir.keyOf(id)]
	return n != nil && slices.ContainsFunc(n.edges, func(e *edge) bool {
		return (e.parent != dir || e.name != name) && (e.isHeld() || t.isSuspect(e))
	})
}

// condemn marks the edges as stale, and returns those that this mount has not
// changed itself meanwhile: a request that overlaps such a change may come first.
func (t *table) condemn(edges []*edge) []*edge {
	t.mu.Lock()
	defer t.mu.Unlock()
	now := time.Now()
	edges = slices.DeleteFunc(edges, func(e *edge) bool { return e.busy > 0 || !slices.Contains(e.child.edges, e) })
	for _, e := range edges {
		e.stale = true
		t.heat(e, now)
	}
	return edges
}

// turnBack notes that a thread gets ESTALE, and will walk its path again.
func (t *table) turnBack(caller thread, stale []*edge) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.retrying.set(caller, time.Now(), retryTime)
	delete(t.thwarted.until, caller)
	for _, e := range stale {
		e.clear(caller)
	}
}

func (t *table) isRetrying(caller thread) bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.retrying.has(caller, time.Now())
}

// resume lets a retry go on whose time ran out while one of its lookups waited.
func (t *table) resume(caller thread) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if now := time.Now(); !t.retrying.has(caller, now) {
		t.retrying.set(caller, now, retryTime)
	}
}

// thwart notes that a thread's retry has met a missing name, and so may be over.
func (t *table) thwart(caller thread) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.thwarted.set(caller, time.Now(), retryTime)
}

// arrive notes that a thread's call by path is over.
func (t *table) arrive(caller thread) {
	t.mu.Lock()
	defer t.mu.Unlock()
	delete(t.retrying.until, caller)
}

// swallows reports whether ESTALE for a lookup would not restart the thread's
// walk. If the kernel asks in order to check a dentry that it holds, an error
// only makes it drop that dentry and ask again.
func (t *table) swallows(caller thread, held *edge) bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	if held == nil || held.child.lookups == 0 {
		return false
	}
	if slices.Contains(held.swallowed, caller) {
		t.drop(held, time.Now())
		return false
	}
	held.swallowed = append(held.swallowed, caller)
	return true
}

// isFollowed reports whether the kernel still follows the edge without asking.
func (t *table) isFollowed(e *edge) bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	return e.isHeld() && time.Now().Before(e.expires)
}

func (t *table) evicted(e *edge) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.drop(e, time.Now())
}
