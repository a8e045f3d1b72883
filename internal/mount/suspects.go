package mount

import (
	"slices"
	"time"

	"github.com/realmfs/realmfs/client"
)

// This is the table's part in checking paths, which check.go explains.

// suspects returns the edges on which a thread may have come to the nodes without
// asking. Above a name that it did ask for, its path was checked then.
func (t *table) suspects(w walker, nodes ...*node) []*edge {
	t.mu.Lock()
	defer t.mu.Unlock()
	var found []*edge
	var climb func(*node)
	seen := make([]*node, 0, 16) // Stale edges can form a loop.
	climb = func(n *node) {
		if slices.Contains(seen, n) || w.hasChecked(n) {
			return
		}
		seen = append(seen, n)
		for _, e := range n.edges {
			if !t.mayHaveFollowed(w, e) {
				continue
			}
			found = append(found, e)
			climb(e.parent)
		}
	}
	for _, n := range nodes {
		climb(n)
	}
	return found
}

func (t *table) mayHaveFollowed(w walker, e *edge) bool {
	return t.isSuspect(e) && !slices.Contains(e.cleared, w.thread) && !slices.Contains(w.examined, e) && !w.retry.excuses(e)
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

// condemn keeps the names of stale edges from being cached, and returns the edges, less
// those that this mount has moved meanwhile: their successors are checked instead.
func (t *table) condemn(edges []*edge) []*edge {
	t.mu.Lock()
	defer t.mu.Unlock()
	now := time.Now()
	edges = slices.DeleteFunc(edges, func(e *edge) bool { return !slices.Contains(e.child.edges, e) })
	for _, e := range edges {
		t.heat(e, now)
	}
	return edges
}

// lastExpiry returns when the kernel will follow none of the edges any more.
func (t *table) lastExpiry(edges []*edge) (last time.Time) {
	t.mu.Lock()
	defer t.mu.Unlock()
	for _, e := range edges {
		if e.expires.After(last) {
			last = e.expires
		}
	}
	return last
}

func (t *table) evicted(e *edge) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.drop(e, time.Now())
}
