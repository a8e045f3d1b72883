package mount

import (
	"fmt"
	"maps"
	"slices"
	"sync"
	"syscall"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"

	"github.com/realmfs/realmfs/client"
)

const (
	// tickSlack covers the kernel's rounding timeouts up to its clock tick.
	tickSlack = 25 * time.Millisecond
	// retryTime is how long a thread that was turned back counts as retrying.
	retryTime = time.Second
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
	pages       pages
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
	expires time.Time // Until when the kernel follows it without asking.
	busy    int       // Renames and removals of it that this mount has under way.
	stale   bool      // The shard has said that it no longer holds.
	// Threads that have since asked for the node afresh, or were turned back.
	cleared []thread
	// Threads whose ESTALE the kernel has swallowed. See swallows.
	swallowed []thread
}

// isSuspect reports whether a request that comes now may have relied on the edge.
func (t *table) isSuspect(e *edge) bool { return !t.walks.hasPassed(e.expires) }

func (e *edge) isHeld() bool { return e.parent.dentries[e.name] == e }

func (e *edge) expire(now time.Time) {
	if e.expires.After(now) {
		e.expires = now
	}
}

func (e *edge) clear(t thread) {
	if !slices.Contains(e.cleared, t) {
		e.cleared = append(e.cleared, t)
	}
}

type place struct {
	dir  *node
	name string
}

// table mirrors the kernel's inodes and dentries. It does no I/O.
type table struct {
	cacheNames, cacheDirs bool
	// Stale edges that the kernel still follows. If there is no room, they expire.
	evictions chan *edge
	walks     horizon

	mu       sync.Mutex
	last     uint64
	byNumber map[uint64]*node
	byKey    map[nodeKey]*node
	hot      deadlines[place]
	retrying deadlines[thread]
	thwarted deadlines[thread] // Retrying, and told since that a name is missing.
}

func newTable(cacheNames, cacheDirs bool) *table {
	root := &node{nodeKey: nodeKey{id: client.Root}, number: fuse.FUSE_ROOT_ID, lookups: 1}
	return &table{
		cacheNames: cacheNames,
		cacheDirs:  cacheDirs,
		evictions:  make(chan *edge, 256),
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

// enter tells the kernel that a name in dir leads to attr's node. The caller is
// the thread that has walked there, or 0 for a listing.
func (t *table) enter(caller thread, dir *node, name string, attr client.Attr, out *fuse.EntryOut) *node {
	t.mu.Lock()
	defer t.mu.Unlock()
	now := time.Now()
	child := t.reference(dir.keyOf(attr.Node))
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
	e.stale, e.swallowed = false, nil

	for _, other := range child.edges {
		if caller != 0 && t.isSuspect(other) && (attr.Node.IsDir() || t.retrying.has(caller, now)) {
			other.clear(caller)
		}
	}
	*out = fuse.EntryOut{NodeId: child.number}
	lifetime := t.tell(child, attr, now, &out.Attr)
	out.SetAttrTimeout(lifetime)
	if lifetime > 0 && t.mayCache(caller, e, now) {
		out.SetEntryTimeout(lifetime)
		e.expires, e.cleared = now.Add(lifetime+tickSlack), nil
		t.walks.await(e.expires)
	} else {
		e.expire(now)
	}
	return child
}

// enterApart is enter with an inode of its own, which the kernel may not cache. If
// both names of a rename lead to one of its inodes, the kernel reports success and
// asks nobody, although one of the names may be stale.
func (t *table) enterApart(dir *node, name string, attr client.Attr, out *fuse.EntryOut) {
	t.mu.Lock()
	defer t.mu.Unlock()
	now := time.Now()
	if old := dir.dentries[name]; old != nil {
		t.drop(old, now)
	}
	t.last++
	child := &node{nodeKey: dir.keyOf(attr.Node), number: t.last, lookups: 1}
	t.byNumber[child.number] = child
	t.hold(dir, name, child)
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

func (t *table) mayCache(caller thread, e *edge, now time.Time) bool {
	switch kind := e.child.attr.Mode & syscall.S_IFMT; {
	case kind == syscall.S_IFLNK:
		// A walk through a link leaves no trace in the request that follows.
		return false
	case !t.cacheNames, kind == syscall.S_IFDIR && !t.cacheDirs:
		return false
	case t.retrying.has(caller, now), t.hot.has(place{e.parent, e.name}, now), now.Before(e.child.hotUntil):
		// What is not cached cannot go stale, and so cannot fail a retry.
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
	t.hot.set(place{e.parent, e.name}, now, hotTime)
	e.child.hotUntil = now.Add(hotTime)
}

// missing notes that the kernel is told that a name does not exist.
func (t *table) missing(dir *node, name string) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if e := dir.dentries[name]; e != nil {
		now := time.Now()
		t.heat(e, now)
		t.drop(e, now)
	}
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
		e := at.dir.dentries[at.name]
		if e != nil {
			e.busy++
		}
		c.edges = append(c.edges, e)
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
		if e == nil {
			continue
		}
		if e.busy--; done {
			if e.isHeld() {
				delete(e.parent.dentries, e.name)
			}
			e.child.edges = slices.DeleteFunc(e.child.edges, func(other *edge) bool { return other == e })
		}
	}
	for i, e := range c.edges[:moved] {
		if done && e != nil && e.child.lookups > 0 {
			to := c.places[1-i]
			c.table.hold(to.dir, to.name, e.child).expires = e.expires
			if e.child.id.IsDir() {
				c.table.unlist(e.child)
				e.child.parent = to.dir
				c.table.byKey[e.child.nodeKey] = e.child
			}
		}
	}
}

func (t *table) changes(dir *node) uint64 {
	t.mu.Lock()
	defer t.mu.Unlock()
	return dir.changes
}

// deadlines is a set whose members leave by themselves.
type deadlines[K comparable] struct {
	until map[K]time.Time
	swept time.Time
}

func (d *deadlines[K]) has(key K, now time.Time) bool { return now.Before(d.until[key]) }

func (d *deadlines[K]) set(key K, now time.Time, lifetime time.Duration) {
	if d.until == nil {
		d.until = map[K]time.Time{}
	}
	if now.Sub(d.swept) > lifetime {
		maps.DeleteFunc(d.until, func(_ K, until time.Time) bool { return until.Before(now) })
		d.swept = now
	}
	d.until[key] = now.Add(lifetime)
}
