package mount

import (
	"sync"
	"sync/atomic"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"

	"github.com/realmfs/realmfs/client"
	"github.com/realmfs/realmfs/internal/mount/control"
	"github.com/realmfs/realmfs/internal/mount/inodes"
	"github.com/realmfs/realmfs/internal/mount/mapped"
	"github.com/realmfs/realmfs/internal/mount/pagecache"
)

// forever is the kernel's timeout for what lies in a snapshot, which never changes.
const forever = 365 * 24 * time.Hour

type (
	table  = inodes.Table[*node]
	place  = inodes.Place[*node]
	dentry = inodes.Dentry[*node]
)

// node is an inode that the kernel knows. A file has a second one only in the cases that lookup.go explains.
type node struct {
	inodes.Inode[*node]

	// These are set before the kernel hears of the node.
	claim   *control.Claim // Set for a made-up file, whose ID is that of its directory (access.go), and for that of secrets.
	standIn *standIn
	view    *view           // Set for what is made up for tasks (views.go).
	pages   *pagecache.File // Nil for a directory.

	// The lock of fileSystem.moves guards these.
	guide      *guide    // Of a directory: whoever is moving its dentry (moved.go).
	restsUntil time.Time // Set when that has failed.

	task atomic.Pointer[task] // Set if only one task can reach the node (origins.go).

	permissions heldPermissions
	mayBeKept   atomic.Bool // By a descriptor without a handle (kept_nodes.go).

	acl         aclState
	mapped      mapped.File
	runs        runs
	holder      lockHolder
	lastPage    lastPage
	begunAppend atomic.Pointer[begunAppend] // Nil as a rule (whole_append.go).
	borrowing   sync.Mutex                  // Held while a read uses one of its handles (read_into_mapping.go).
	pushing     atomic.Bool                 // Its owner (permissions.go).

	ownCalls atomic.Int32 // The mount's own system calls on it that are under way (remount.go).

	givesWaySince atomic.Pointer[time.Time] // Its fills, to a hold (lent_pages.go).

	clearedIn atomic.Uint64 // Of a directory: an era in which it may be served (set_aside.go).

	loan loan // Of a directory (passing.go).

	preloading sync.Once // See snapshot_pages.go.

	// The kernel holds no attributes that are older than floor, and will accept none.
	floorMu sync.Mutex
	floor   fuse.Attr
}

func (f *fileSystem) newNode(attr client.Attr) *node {
	n := &node{floor: lastingAttr(attr)}
	if !attr.IsDir() {
		n.pages, n.runs.size = pagecache.New(f.ctx, kernelInode{f, n}, attr.Size), attr.Size
	}
	return n
}

// enter fills in the answer that a name leads to attr's file or directory.
func (r *request) enter(at place, attr client.Attr, out *fuse.EntryOut) *node {
	n := r.table.Enter(at, attr, inodes.LinkState{})
	r.fillEntry(at, n, attr, out)
	return n
}

// enterStandIn is enter with a node that no other lookup will give.
func (f *fileSystem) enterStandIn(at place, attr client.Attr, why *standIn, out *fuse.EntryOut) *node {
	n := f.table.EnterOnce(at, attr)
	n.standIn = why
	n.task.Store(at.Dir.task.Load())
	f.fillEntry(at, n, attr, out)
	return n
}

func (f *fileSystem) fillEntry(at place, n *node, attr client.Attr, out *fuse.EntryOut) {
	if t := at.Dir.task.Load(); t != nil && attr.IsDir() {
		n.task.CompareAndSwap(nil, t)
	}
	*out = fuse.EntryOut{NodeId: n.Number}
	out.SetAttrTimeout(f.tell(n, attr, &out.Attr))
	if at.Dir.ID.Snapshot != 0 {
		out.SetEntryTimeout(forever)
	}
}
