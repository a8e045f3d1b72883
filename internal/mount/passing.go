package mount

import (
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"

	"github.com/realmfs/realmfs/client"
)

// The kernel asks twice for each step of a path: for the name, and then for the directory's attributes, to check permissions. It would spare the
// second request if it could keep those of the first. But whoever holds a directory, by a descriptor, as a working directory or by a mount, can use
// its attributes with no lookup, and by ".." those of all above it. No timeout bounds their age, since the machine may be paused.
//
// So attributes are lent only for a directory that nobody can hold, nor any below it. Every use of them then follows a lookup in the same
// call, which replaces them, or invalidates them if they differ (refreshAttr). A directory counts as held, with all above it and until the kernel
// forgets it, once it has been opened, or found by any call that is not known only to pass. journal/lending-attributes.md has the reasons.

// loanLasts need only outlast a step. Nothing depends on its end.
const loanLasts = time.Second

// loans orders all lending and holding. The zero value is ready.
type loans struct{ mu sync.Mutex }

// loan is the state of one directory. The zero value is that of a new node.
type loan struct {
	isHeld atomic.Bool // The kernel has no valid attributes of it, nor of any directory above it.

	// The lock of loans guards these.
	isOut       bool // The kernel may have valid attributes.
	isInherited bool // From before a remount, so that nobody knows whether it is held.
}

// passOrHold precedes the answer to a lookup of the client's, which has found something.
func (r *request) passOrHold(attr client.Attr, out *fuse.EntryOut) {
	if !attr.IsDir() {
		return
	}
	dir := r.table.Node(out.NodeId)
	if dir.loan.isHeld.Load() {
		return
	} else if !r.onlyPasses(dir, attr) {
		r.markHeld(dir)
		return
	}
	r.acquire(&r.loans.mu)
	defer r.loans.mu.Unlock()
	switch {
	case dir.loan.isInherited:
		r.markHeldLocked(dir)
	case dir.loan.isHeld.Load():
	case dir.clearedIn.Load() != r.client.Era(): // The request for its attributes sees to that (set_aside.go).
		r.recallLocked(dir)
	default:
		dir.loan.isOut = true
		out.SetAttrTimeout(loanLasts)
		if r.needsWalk() {
			r.walker.checked = dir
		}
	}
}

// onlyPasses reports whether the caller will keep no directory unseen, and a request for these attributes would do nothing but repeat them.
func (r *request) onlyPasses(dir *node, attr client.Attr) bool {
	isPlain := dir.canMove() && dir.task.Load() == nil && r.table.IsIn(dir, r.node.ID.Ino) && !r.tasks.covered.covers(dir.ID) &&
		dir.acl.told.Load() == nil && !dir.mayLackPermissions(kernelAttr(attr))
	if !isPlain {
		return false
	}
	w := r.ownWalker()
	call := w.presentCall(r)
	hasOldTimes := r.needsWalk() && w.walk.SkipsTimes
	return call.KeepsNoDirectoryUnseen() && !w.first.isVoid && (!hasOldTimes || !call.IsStat()) &&
		(attr.Access().AllowsAll(neededFor(attr)) || len(r.strictTasks()) == 0)
}

// holdFound precedes every other answer to a lookup that may give a directory.
func (f *fileSystem) holdFound(out *fuse.EntryOut) {
	if out.NodeId != 0 {
		f.markHeld(f.table.Node(out.NodeId))
	}
}

// markHeld precedes an answer by which somebody may come to hold a node. A file leads to no directory.
func (f *fileSystem) markHeld(n *node) {
	if n.ID.IsDir() && !n.loan.isHeld.Load() {
		f.acquire(&f.loans.mu)
		defer f.loans.mu.Unlock()
		f.markHeldLocked(n)
	}
}

// markHeldLocked goes by the kernel's names, which the table keeps whatever other clients do. A call of this mount that changes one has marked its directories.
func (f *fileSystem) markHeldLocked(dir *node) {
	var all []*node
	for n := dir; n != nil && !n.loan.isHeld.Load() && !slices.Contains(all, n); n = f.table.Parent(n) { // Old names can form a circle.
		f.recallLocked(n)
		all = append(all, n)
	}
	for _, n := range all {
		n.loan.isHeld.Store(true)
	}
}

// recallLocked also voids the loans that are on their way, since the kernel discards an answer that an invalidation has crossed.
func (f *fileSystem) recallLocked(dir *node) {
	if dir.loan.isOut {
		f.forgetAttr(dir)
		dir.loan.isOut = false
	}
}
