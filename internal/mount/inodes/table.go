// Package inodes is the mount's table of the inodes and names that the kernel has been given.
// It owns their numbers, their reference counts, and the choice of which node a lookup gives.
// Nothing in it survives a crash.
//
// One file or directory can be several nodes. A directory has one for each name under which the
// kernel has found it. Otherwise the kernel would move the one that it has, and fail the lookup if
// it could not take the locks for that at once. A file has one usual node, which lookups give.
// It can also have retired ones, which the kernel has yet to forget, and some that only one lookup gave.
//
// The table has one lock. Its methods do no I/O, and take no other lock while they hold it.
package inodes

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"syscall"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"

	"github.com/realmfs/realmfs/client"
)

// Node is the caller's own record of an inode: a pointer to a struct that embeds Inode.
type Node[N any] interface {
	comparable
	inode() *Inode[N]
}

// Inode is the table's part of a node.
type Inode[N any] struct {
	ID     client.Node
	Number uint64 // The kernel's name for it. No number is used twice.

	self N // The node that embeds it.

	// The table's lock guards the rest.
	lookups  uint64 // The kernel's references.
	opens    int    // Handles not yet released.
	mappable int    // Those of them that allow a shared, writable mapping.
	// names are those under which the kernel has been given the node. One that has proved
	// stale stays, because a rename that is under way may still hold it.
	names       []*Dentry[N]
	nameChanges uint64                     // Counts the additions to names, and the doubts about them.
	children    map[string]*Dentry[N]      // Of a directory: the latest answer for each name in it.
	displaced   map[client.Node]*Dentry[N] // Of a directory: former answers that gave a directory which the kernel still has.
	spared      string                     // Of a directory: the name for which Spare expects a second try.
	moving      bool                       // Of a directory: the kernel may or may not have moved it (BeginMove).
	attr        fuse.Attr                  // What the kernel was told last.
	owners      []uint32                   // Those of whom the kernel may take one for the owner.
	used        time.Time                  // When it was last looked up, or picked for pruning.
	picked      bool
	wasOpened   bool
	mayBeDead   bool // Of a directory: no lookup may give it again (Remove).
}

func (i *Inode[N]) inode() *Inode[N] { return i }

// Table mirrors the kernel's inodes and dentries.
type Table[N Node[N]] struct {
	newNode func(client.Attr) N
	first   uint64 // The nodes other than the root are numbered after this.

	mu       sync.Mutex
	made     uint64
	byNumber map[uint64]N
	usual    map[client.Node]N   // The node that a lookup of each file gives.
	open     map[client.Node][]N // The nodes that have handles.
}

// NewTable returns a table that has only the root. It calls newNode with its lock held, and
// then fills in the node's Inode.
func NewTable[N Node[N]](newNode func(client.Attr) N) *Table[N] {
	root := newNode(client.Attr{Node: client.Root, Mode: syscall.S_IFDIR})
	*root.inode() = Inode[N]{ID: client.Root, Number: fuse.FUSE_ROOT_ID, self: root, lookups: 1}
	return &Table[N]{
		newNode: newNode,
		// Before Linux 6.9 we cannot refuse name_to_handle_at, whose handles hold these
		// numbers. A random start keeps an earlier mount's handles from matching.
		first:    1<<62 + rand.Uint64N(1<<62),
		byNumber: map[uint64]N{fuse.FUSE_ROOT_ID: root},
		usual:    map[client.Node]N{},
		open:     map[client.Node][]N{},
	}
}

// SetRoot makes the root stand for another directory. It must precede every use of the root's ID.
func (t *Table[N]) SetRoot(id client.Node) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.byNumber[fuse.FUSE_ROOT_ID].inode().ID = id
}

// Node returns the node that a request names. The kernel must not have forgotten it.
func (t *Table[N]) Node(number uint64) N {
	t.mu.Lock()
	defer t.mu.Unlock()
	n, found := t.byNumber[number]
	if !found {
		panic(fmt.Sprintf("the kernel speaks of node %d, which it has forgotten", number))
	}
	return n
}

// Count returns how many nodes there are, and how many there have ever been.
func (t *Table[N]) Count() (held, made int) {
	t.mu.Lock()
	defer t.mu.Unlock()
	return len(t.byNumber), int(t.made)
}

// Permanent makes a node that has no name, and is never forgotten.
func (t *Table[N]) Permanent(attr client.Attr) N {
	t.mu.Lock()
	defer t.mu.Unlock()
	i := t.addLocked(attr)
	i.lookups = 1
	return i.self
}

func (t *Table[N]) addLocked(attr client.Attr) *Inode[N] {
	t.made++
	n := t.newNode(attr)
	*n.inode() = Inode[N]{ID: attr.Node, Number: t.first + t.made, self: n}
	t.byNumber[n.inode().Number] = n
	return n.inode()
}

// Refer counts an answer that gives the kernel a node under a name that the table does not
// keep. It reports false if the kernel has forgotten the node.
func (t *Table[N]) Refer(n N) bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	if n.inode().lookups == 0 {
		return false
	}
	n.inode().lookups++
	return true
}

// Forget takes away some of the kernel's references, and with the last of them the node.
func (t *Table[N]) Forget(number, lookups uint64) {
	t.mu.Lock()
	defer t.mu.Unlock()
	i := t.byNumber[number].inode()
	i.lookups -= lookups
	if i.lookups > 0 || number == fuse.FUSE_ROOT_ID {
		return
	}
	delete(t.byNumber, number)
	t.retireLocked(i)
	for _, d := range i.names {
		d.detach()
	}
}

// Usual returns the node that a lookup of a file gives, or nil if it would make one.
func (t *Table[N]) Usual(id client.Node) N {
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.usual[id]
}

// RetireUnlessOpen makes the next lookup of a file give a new node, and reports whether it has.
// An open file keeps its node, since its mappings must share their pages with later ones.
func (t *Table[N]) RetireUnlessOpen(n N) bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	if n.inode().opens > 0 {
		return false
	}
	t.retireLocked(n.inode())
	return true
}

func (t *Table[N]) retireLocked(i *Inode[N]) {
	if t.usual[i.ID] == i.self {
		delete(t.usual, i.ID)
	}
}

// Open counts a new handle, which is mappable if it allows a shared, writable mapping. Two such
// mappings with different pages would lose each other's writes. So all mappable handles belong to one
// node of their file, which becomes the usual one. Open reports false if another node has them.
func (t *Table[N]) Open(n N, mappable bool) bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.openLocked(n, mappable)
}

// OpenUsual is Open that makes the node its file's usual one, though it may have been retired. It reports false if the file is open elsewhere.
func (t *Table[N]) OpenUsual(n N, mappable bool) bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.isOpenElsewhereLocked(n) || !t.openLocked(n, mappable) {
		return false
	}
	t.usual[n.inode().ID] = n
	return true
}

// IsOpenElsewhere reports whether another node is the file's usual one, and has handles.
func (t *Table[N]) IsOpenElsewhere(n N) bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.isOpenElsewhereLocked(n)
}

func (t *Table[N]) isOpenElsewhereLocked(n N) bool {
	usual, found := t.usual[n.inode().ID]
	return found && usual != n && usual.inode().opens > 0
}

func (t *Table[N]) openLocked(n N, mappable bool) bool {
	i := n.inode()
	if mappable {
		if slices.ContainsFunc(t.open[i.ID], func(other N) bool { return other != n && other.inode().mappable > 0 }) {
			return false
		}
		t.usual[i.ID] = n
		i.mappable++
	}
	i.opens++
	i.wasOpened = true
	if i.opens == 1 {
		t.open[i.ID] = append(t.open[i.ID], n)
	}
	return true
}

// Release ends a handle that Open has counted.
func (t *Table[N]) Release(n N, mappable bool) {
	t.mu.Lock()
	defer t.mu.Unlock()
	i := n.inode()
	if mappable {
		i.mappable--
	}
	i.opens--
	if i.opens > 0 {
		return
	}
	t.open[i.ID] = slices.DeleteFunc(t.open[i.ID], func(other N) bool { return other == n })
	if len(t.open[i.ID]) == 0 {
		delete(t.open, i.ID)
	}
}

// IsOpen reports whether a node has handles.
func (t *Table[N]) IsOpen(n N) bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	return n.inode().opens > 0
}

// OpenNodes returns the nodes through which a file is open, in the order of their numbers.
func (t *Table[N]) OpenNodes(id client.Node) []N {
	t.mu.Lock()
	defer t.mu.Unlock()
	nodes := slices.Clone(t.open[id])
	slices.SortFunc(nodes, func(a, b N) int { return cmp.Compare(a.inode().Number, b.inode().Number) })
	return nodes
}

// OpenWithNumber returns the live file that is open under an inode number, or the zero Node.
func (t *Table[N]) OpenWithNumber(ino uint64) client.Node {
	t.mu.Lock()
	defer t.mu.Unlock()
	for id := range t.open {
		if id.Ino == ino && !id.ReadOnly() {
			return id
		}
	}
	return client.Node{}
}

// AllOpen returns every node that has handles, and how many.
func (t *Table[N]) AllOpen() map[N]int {
	t.mu.Lock()
	defer t.mu.Unlock()
	all := map[N]int{}
	for _, nodes := range t.open {
		for _, n := range nodes {
			all[n] = n.inode().opens
		}
	}
	return all
}

// Tell notes the attributes that an answer gives the kernel.
func (t *Table[N]) Tell(n N, attr fuse.Attr) {
	t.mu.Lock()
	defer t.mu.Unlock()
	i := n.inode()
	i.attr = attr
	if !slices.Contains(i.owners, attr.Uid) {
		i.owners = append(i.owners, attr.Uid)
	}
}

// LastAttr returns what the kernel was told last.
func (t *Table[N]) LastAttr(n N) fuse.Attr {
	t.mu.Lock()
	defer t.mu.Unlock()
	return n.inode().attr
}

// MayPassForOwner reports whether the kernel may take a user for a node's owner. It may have
// discarded any answer, so that can be whoever it has been told of since ForgetOwners.
func (t *Table[N]) MayPassForOwner(n N, uid uint32) bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	return slices.Contains(n.inode().owners, uid)
}

// ForgetOwners precedes the answer to a SETATTR, which the kernel never discards.
func (t *Table[N]) ForgetOwners(n N) {
	t.mu.Lock()
	defer t.mu.Unlock()
	n.inode().owners = nil
}
