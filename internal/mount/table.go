package mount

import (
	"fmt"
	"maps"
	"slices"
	"sync"
	"syscall"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"github.com/realmfs/realmfs/client"
)

const (
	// tickSlack covers the kernel's rounding timeouts up to its clock tick.
	tickSlack = 25 * time.Millisecond
	// hotTime is how long the kernel may not cache a name that another client changed.
	hotTime = 2 * time.Second
)

// nodeKey makes a directory that turns up under another parent a new inode to the
// kernel. Otherwise the kernel would move the one that it has, and fail the lookup
// if it could not take the locks for that at once. This also keeps apart the ways
// into one snapshot, DIR/.snap/NAME/sub and DIR/sub/.snap/_NAME_INODE.
type nodeKey struct {
	id     client.Node
	parent *node // Of a directory. The table's lock guards it.
}

// node is an inode that the kernel knows.
type node struct {
	nodeKey
	number uint64 // The kernel's name for it.

	// The table's lock guards the rest.
	lookups  uint64           // The kernel's references.
	opens    int              // Handles not yet released.
	edges    []*edge          // The names by which the kernel may reach it, or lately could.
	dentries map[string]*edge // Of a directory: the names in it that the kernel holds.
	changes  uint64           // Of a directory: how often this mount has changed its entries.
	hotUntil time.Time
	attr     fuse.Attr // What the kernel was told last.
	// Until then the kernel may believe earlier attributes, since it drops the
	// second of two answers that cross.
	unsureUntil time.Time
	pages       *pages    // Set for good when a file is first opened.
	used        time.Time // When it was last looked up, or picked (prune.go).
	picked      bool
}

func (n *node) keyOf(child client.Node) nodeKey {
	if child.IsDir() {
		return nodeKey{child, n}
	}
	return nodeKey{id: child}
}

// edge is a name that the kernel was given for a node.
type edge struct {
	parent *node
	name   string
	child  *node

	// The table's lock guards the rest.
	cached, expires time.Time // From when until when the kernel follows it without asking.
	// Threads that have since looked up the directory to which it leads.
	cleared []thread
}

// isSuspect reports whether a request that comes now may have relied on the edge.
func (t *table) isSuspect(e *edge) bool { return !t.walks.hasPassed(e.expires) }

func (e *edge) isHeld() bool { return e.parent.dentries[e.name] == e }

func (e *edge) expire(now time.Time) {
	if e.expires.After(now) {
		e.expires = now
	}
}

type place struct {
	dir  *node
	name string
}

// table mirrors the kernel's inodes and dentries. It does no I/O.
type table struct {
	cacheNames, cacheDirs bool
	walks                 horizon

	mu       sync.Mutex
	last     uint64
	byNumber map[uint64]*node
	byKey    map[nodeKey]*node
	hot      map[place]time.Time // Until when.
	retries  map[thread]*retry
	swept    time.Time
}

func newTable(cacheNames, cacheDirs bool) *table {
	root := &node{nodeKey: nodeKey{id: client.Root}, number: fuse.FUSE_ROOT_ID, lookups: 1}
	return &table{
		cacheNames: cacheNames,
		cacheDirs:  cacheDirs,
		hot:        map[place]time.Time{},
		retries:    map[thread]*retry{},
		last:       root.number,
		byNumber:   map[uint64]*node{root.number: root},
		byKey:      map[nodeKey]*node{root.nodeKey: root},
	}
}

func (t *table) node(number uint64) *node {
	t.mu.Lock()
	defer t.mu.Unlock()
	n := t.byNumber[number]
	if n == nil {
		panic(fmt.Sprintf("the kernel speaks of node %d, which it has forgotten", number))
	}
	return n
}

func (t *table) forget(number, lookups uint64) {
	t.mu.Lock()
	defer t.mu.Unlock()
	n := t.byNumber[number]
	if n.lookups -= lookups; n.lookups > 0 || number == fuse.FUSE_ROOT_ID {
		return
	}
	delete(t.byNumber, number)
	t.unlist(n)
	for _, e := range n.edges {
		if e.isHeld() {
			delete(e.parent.dentries, e.name)
		}
	}
}

func (t *table) unlist(n *node) {
	if t.byKey[n.nodeKey] == n {
		delete(t.byKey, n.nodeKey)
	}
}

// enter tells the kernel that a name in dir leads to attr's node. For a listing,
// the walker is nobody.
func (t *table) enter(w walker, dir *node, name string, attr client.Attr, out *fuse.EntryOut) *node {
	t.mu.Lock()
	defer t.mu.Unlock()
	now := time.Now()
	child := t.reference(dir.keyOf(attr.Node))
	w.retry.found(dir, child, dir.dentries[name])
	if old := dir.dentries[name]; old != nil && old.child != child {
		t.heat(old, now)
		t.drop(old, now)
	}
	if attr.Node.IsDir() { // The kernel moves a directory's one dentry.
		for _, other := range child.edges {
			if other.parent != dir || other.name != name {
				t.drop(other, now)
			}
		}
	}
	child.edges = slices.DeleteFunc(child.edges, func(e *edge) bool { return !e.isHeld() && !t.isSuspect(e) })
	e := dir.dentries[name]
	if e == nil {
		e = t.hold(dir, name, child)
	}
	t.passed(w, e)
	*out = fuse.EntryOut{NodeId: child.number}
	lifetime := t.tell(child, attr, now, &out.Attr)
	out.SetAttrTimeout(lifetime)
	if lifetime > 0 && w.retry == nil && t.mayCache(e, now) {
		out.SetEntryTimeout(lifetime)
		e.cached, e.expires = now, now.Add(lifetime+tickSlack)
		t.walks.await(e.expires)
	} else if w.unasked && e.expires.Before(now) { // It is as suspect as a cached one.
		e.cached, e.expires = now, now
		t.walks.await(now)
	}
	return child
}

// passed notes that a walker has asked for an edge, and so has followed no other to
// that node. A file's other names stay in the kernel, for the thread's next call.
func (t *table) passed(w walker, e *edge) {
	if w.retry != nil {
		w.retry.reached[e.child] = true
		w.retry.excuse(e.child.edges)
	}
	if w.thread == 0 || !e.child.id.IsDir() {
		return
	}
	for _, other := range e.child.edges {
		if other != e && t.isSuspect(other) && !slices.Contains(other.cleared, w.thread) {
			other.cleared = append(other.cleared, w.thread)
		}
	}
}

// enterApart is enter with an inode of its own, which the kernel may not cache.
// needsApart says when.
func (t *table) enterApart(w walker, dir *node, name string, attr client.Attr, out *fuse.EntryOut) {
	t.mu.Lock()
	defer t.mu.Unlock()
	now := time.Now()
	t.last++
	child := &node{nodeKey: dir.keyOf(attr.Node), number: t.last, lookups: 1}
	w.retry.found(dir, child, dir.dentries[name])
	if old := dir.dentries[name]; old != nil {
		t.drop(old, now)
	}
	t.byNumber[child.number] = child
	t.passed(w, t.hold(dir, name, child))
	*out = fuse.EntryOut{NodeId: child.number}
	t.tell(child, attr, now, &out.Attr)
}

func (t *table) reference(key nodeKey) *node {
	n := t.byKey[key]
	if n == nil {
		t.last++
		n = &node{nodeKey: key, number: t.last}
		t.byKey[key], t.byNumber[n.number] = n, n
	}
	n.lookups++
	n.used, n.picked = time.Now(), false
	return n
}

func (t *table) mayCache(e *edge, now time.Time) bool {
	switch kind := e.child.attr.Mode & syscall.S_IFMT; {
	case kind == syscall.S_IFLNK:
		// A walk through a link leaves no trace in the request that follows.
		return false
	case !t.cacheNames, kind == syscall.S_IFDIR && !t.cacheDirs:
		return false
	case now.Before(t.hot[place{e.parent, e.name}]), now.Before(e.child.hotUntil):
		// What is not cached cannot go stale, and so turns nobody back.
		return false
	}
	// An exchange of two cached names looks up neither, so enterApart could not help.
	return !slices.ContainsFunc(e.child.edges, func(other *edge) bool { return other != e && t.isSuspect(other) })
}

func (t *table) hold(dir *node, name string, child *node) *edge {
	e := &edge{parent: dir, name: name, child: child}
	if dir.dentries == nil {
		dir.dentries = map[string]*edge{}
	}
	dir.dentries[name] = e
	child.edges = append(child.edges, e)
	return e
}

// drop notes that the kernel gives up a dentry. Its edge stays suspect for a
// while, because some thread may have passed it already.
func (t *table) drop(e *edge, now time.Time) {
	if e.isHeld() {
		delete(e.parent.dentries, e.name)
	}
	e.expire(now)
}

func (t *table) heat(e *edge, now time.Time) {
	t.sweep(now)
	t.hot[place{e.parent, e.name}] = now.Add(hotTime)
	e.child.hotUntil = now.Add(hotTime)
}

// missing notes that the kernel is told that a name does not exist.
func (t *table) missing(w walker, dir *node, name string) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if w.retry != nil {
		w.retry.found(dir, nil, dir.dentries[name])
		w.retry.missing = place{dir, name}
	}
	if e := dir.dentries[name]; e != nil {
		now := time.Now()
		t.heat(e, now)
		t.drop(e, now)
	}
}

// pathTo returns the names by which the kernel reaches a name from the top of the mount.
func (t *table) pathTo(dir *node, name string) []string {
	t.mu.Lock()
	defer t.mu.Unlock()
	names := []string{name}
	for ; len(dir.edges) > 0 && len(names) < unix.PathMax; dir = dir.edges[len(dir.edges)-1].parent {
		names = append(names, dir.edges[len(dir.edges)-1].name)
	}
	slices.Reverse(names)
	return names
}

// dentry returns the edge that the kernel holds under a name, or nil.
func (t *table) dentry(dir *node, name string) *edge {
	t.mu.Lock()
	defer t.mu.Unlock()
	return dir.dentries[name]
}

// change is a rename or a removal that this mount has under way. The kernel
// keeps the directories locked meanwhile.
type change struct {
	table  *table
	places []place
	edges  []*edge // For each place; nil if the kernel holds nothing there.
}

func (t *table) change(places ...place) change {
	t.mu.Lock()
	defer t.mu.Unlock()
	c := change{table: t, places: places}
	for _, at := range places {
		c.edges = append(c.edges, at.dir.dentries[at.name])
	}
	return c
}

// finish mirrors what the kernel does to its dentries after a change that is
// done: it drops them all, except that the first `moved` go to the other place.
func (c change) finish(done bool, moved int) {
	c.table.mu.Lock()
	defer c.table.mu.Unlock()
	for i, e := range c.edges {
		c.places[i].dir.changes++
		if e == nil || !done {
			continue
		}
		if i >= moved {
			// A walk may have passed it, and it may have been stale by then.
			c.table.drop(e, time.Now())
			continue
		}
		if e.isHeld() {
			delete(e.parent.dentries, e.name)
		}
		e.child.edges = slices.DeleteFunc(e.child.edges, func(other *edge) bool { return other == e })
	}
	for i, e := range c.edges[:moved] {
		if done && e != nil && e.child.lookups > 0 {
			to := c.places[1-i]
			successor := c.table.hold(to.dir, to.name, e.child)
			successor.cached, successor.expires = e.cached, e.expires
			if e.child.id.IsDir() {
				c.table.unlist(e.child)
				e.child.parent = to.dir
				c.table.byKey[e.child.nodeKey] = e.child
			}
		}
	}
}

func (c change) twins() (twins []*node) {
	c.table.mu.Lock()
	defer c.table.mu.Unlock()
	for _, e := range c.edges {
		if e != nil {
			if n := c.table.byKey[e.child.nodeKey]; n != nil && n != e.child {
				twins = append(twins, n)
			}
		}
	}
	return twins
}

func (t *table) changes(dir *node) uint64 {
	t.mu.Lock()
	defer t.mu.Unlock()
	return dir.changes
}

// sweep removes, now and then, the names that have cooled and the retries that have
// ended in silence.
func (t *table) sweep(now time.Time) {
	if now.Sub(t.swept) > hotTime {
		maps.DeleteFunc(t.hot, func(_ place, until time.Time) bool { return until.Before(now) })
		maps.DeleteFunc(t.retries, func(_ thread, r *retry) bool { return t.walks.hasPassed(r.began) })
		t.swept = now
	}
}
