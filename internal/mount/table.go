package mount

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"

	"github.com/realmfs/realmfs/client"
	"github.com/realmfs/realmfs/internal/mount/control"
)

// forever is the kernel's timeout for what lies in a snapshot, which never changes.
const forever = 365 * 24 * time.Hour

// node is an inode that the kernel knows.
//
// One file or directory can be several nodes. A directory has one for each name under
// which the kernel has found it. Otherwise the kernel would move the one that it has, and
// fail the lookup if it could not take the locks for that at once. A file has a second
// node only in the two cases that lookup.go explains.
type node struct {
	id      client.Node
	number  uint64         // The kernel's name for it. No number is used twice.
	claim   *control.Claim // Set for a made-up file, whose id is that of its directory (access.go), and for that of secrets.
	standIn *standIn

	// The table's lock guards these.
	lookups uint64 // The kernel's references.
	opens   int    // Handles not yet released.
	// names are those under which the kernel has been given the node. One that has proved
	// stale stays, because a rename that is under way may still hold it.
	names      []*dentry
	namesAdded uint64             // Counts the additions to names.
	children   map[string]*dentry // Of a directory: the latest answer for each name in it.
	spared     string             // Of a directory: the name for which spare expects a second try.
	attr       fuse.Attr          // What the kernel was told last.
	owners     []uint32           // Those of whom the kernel may take one for the owner (owner.go).
	pages      *pages             // Set for good when a file is first opened.
	used       time.Time          // When it was last looked up, or picked (prune.go).
	picked     bool
	guide      *guide             // Of a directory: whoever is moving its dentry (moved.go).
	adrift     bool               // The kernel may or may not have moved it.
	restsUntil [courses]time.Time // Set when that has failed for such a caller.

	length     length
	writing    atomic.Pointer[writeCall] // The latest.
	unfinished atomic.Pointer[unfinishedWrite]
	pushing    atomic.Bool // Its owner (owner.go).

	// The kernel holds no attributes that are older than floor, and will accept none.
	floorMu sync.Mutex
	floor   fuse.Attr
}

type place struct {
	dir  *node
	name string
}

// dentry is a name under which the kernel has been given a node. The table's lock guards it.
type dentry struct {
	place
	child *node
	// checked is the state in which the child's other names were last found to be true.
	checked linkState
	// toldTo is the last thread that was given this answer, or 0 (sticky.go).
	toldTo uint32
}

func (d *dentry) isLatest() bool { return d.dir.children[d.name] == d }

func (d *dentry) detach() {
	if d.isLatest() {
		delete(d.dir.children, d.name)
	}
}

// table mirrors the kernel's inodes and dentries. It does no I/O.
type table struct {
	mu       sync.Mutex
	first    uint64 // The nodes other than the root are numbered after this.
	made     uint64
	byNumber map[uint64]*node
	files    map[client.Node]*node   // The node that a lookup of each file gives.
	open     map[client.Node][]*node // The nodes that have handles.
	// sentBack has the threads whose open is starting again, and when it was refused (open.go).
	sentBack      map[uint32]time.Time
	linksSentBack map[linkCall]time.Time // The same for links (names.go).
	guides        map[uint32]*guide      // By their processes.
	strays        map[uint32]stray       // By their threads (climb.go).
	lastStray     time.Time
}

func newTable() *table {
	root := &node{id: client.Root, number: fuse.FUSE_ROOT_ID, lookups: 1}
	return &table{
		// Before Linux 6.9 we cannot refuse name_to_handle_at, whose handles hold these
		// numbers. A random start keeps an earlier mount's handles from matching.
		first:         1<<62 + rand.Uint64N(1<<62),
		byNumber:      map[uint64]*node{root.number: root},
		files:         map[client.Node]*node{},
		open:          map[client.Node][]*node{},
		sentBack:      map[uint32]time.Time{},
		linksSentBack: map[linkCall]time.Time{},
		guides:        map[uint32]*guide{},
		strays:        map[uint32]stray{},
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
	n.lookups -= lookups
	if n.lookups > 0 || number == fuse.FUSE_ROOT_ID {
		return
	}
	delete(t.byNumber, number)
	t.retireLocked(n)
	for _, d := range n.names {
		d.detach()
	}
}

// retireUnlessOpen makes the next lookup of a file give a new node, and reports whether it has.
// An open file keeps its node, since its mappings must share their pages with later ones.
func (t *table) retireUnlessOpen(n *node) bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	if n.opens == 0 {
		t.retireLocked(n)
	}
	return n.opens == 0
}

func (t *table) retireLocked(n *node) {
	if t.files[n.id] == n {
		delete(t.files, n.id)
	}
}

// enter fills in the answer that a name leads to attr's file or directory.
func (t *table) enter(at place, attr client.Attr, checked linkState, out *fuse.EntryOut) *node {
	t.mu.Lock()
	defer t.mu.Unlock()
	n := t.knownLocked(at, attr)
	if n == nil {
		n = t.newNodeLocked(attr)
	}
	if !attr.IsDir() {
		t.files[n.id] = n
	}
	t.enterLocked(at, n, attr, out).checked = checked
	return n
}

// knownLocked returns the node that enter would give, or nil if it would make one.
func (t *table) knownLocked(at place, attr client.Attr) *node {
	known := at.dir.children[at.name]
	if attr.IsDir() && known != nil && known.child.id == attr.Node {
		return known.child
	}
	return t.files[attr.Node]
}

// enterStandIn is enter with a node that no other lookup will give.
func (t *table) enterStandIn(at place, attr client.Attr, why *standIn, out *fuse.EntryOut) {
	t.mu.Lock()
	defer t.mu.Unlock()
	n := t.newNodeLocked(attr)
	n.standIn = why
	t.enterLocked(at, n, attr, out)
}

func (t *table) newNodeLocked(attr client.Attr) *node {
	t.made++
	n := &node{id: attr.Node, number: t.first + t.made, floor: lastingAttr(attr)}
	n.length.least = attr.Size
	t.byNumber[n.number] = n
	return n
}

func (t *table) enterLocked(at place, n *node, attr client.Attr, out *fuse.EntryOut) *dentry {
	n.lookups++
	n.used, n.picked = time.Now(), false
	*out = fuse.EntryOut{NodeId: n.number}
	out.SetAttrTimeout(t.tellLocked(n, attr, &out.Attr))
	if at.dir.id.Snapshot != 0 {
		out.SetEntryTimeout(forever)
	}
	return n.name(at)
}

// name makes the node the latest answer for a place.
func (n *node) name(at place) *dentry {
	d := at.dir.children[at.name]
	if d != nil && d.child == n {
		return d
	}
	n.unname(at)
	d = &dentry{place: at, child: n}
	if at.dir.children == nil {
		at.dir.children = map[string]*dentry{}
	}
	at.dir.children[at.name] = d
	n.names = append(n.names, d)
	n.namesAdded++
	return d
}

func (n *node) unname(at place) {
	if n.id.Snapshot == 0 { // A name in a snapshot has one answer, and a file there may have very many.
		n.names = slices.DeleteFunc(n.names, func(d *dentry) bool { return d.place == at })
	}
}

// missing notes that the kernel is told that a name does not exist.
func (t *table) missing(at place) {
	t.mu.Lock()
	defer t.mu.Unlock()
	delete(at.dir.children, at.name)
}

// dentry returns the latest answer for a name, or nil.
func (t *table) dentry(at place) *dentry {
	t.mu.Lock()
	defer t.mu.Unlock()
	return at.dir.children[at.name]
}

// move mirrors what the kernel does to a dentry, which may be nil, after this mount's
// own rename. Without a directory to move to, it mirrors a removal.
func (t *table) move(d *dentry, to place) {
	if d == nil {
		return
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	d.detach()
	d.child.unname(d.place)
	if to.dir != nil && d.child.lookups > 0 {
		d.child.name(to)
	}
}

// spare is for a rename that does nothing, because its two paths lead to one name by two
// nodes of one directory. If its target is a directory, the kernel would mark that node as
// removed, though it may be somebody's working directory. So spare reports that the caller
// must walk again, and sees to it that the second try gets a node that nobody else uses.
func (t *table) spare(target *dentry) (walkAgain bool) {
	if target == nil || !target.child.id.IsDir() {
		return false
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	if target.dir.spared == target.name {
		target.dir.spared = ""
		return false
	}
	target.dir.spared = target.name
	target.detach()
	return true
}

// countOpens notes a new handle, or with -1 the end of one.
func (t *table) countOpens(n *node, more int) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.countOpensLocked(n, more)
}

func (t *table) countOpensLocked(n *node, more int) {
	n.opens += more
	open := slices.DeleteFunc(t.open[n.id], func(other *node) bool { return other == n })
	if n.opens > 0 {
		open = append(open, n)
	}
	t.open[n.id] = open
	if len(open) == 0 {
		delete(t.open, n.id)
	}
}
