package mount

import (
	"context"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"github.com/realmfs/realmfs/client"
	"github.com/realmfs/realmfs/internal/wire"
)

// The kernel checks permissions by the mode and the owner that it holds. It asks for them first, but it discards an answer
// that has crossed another, the end of a write or an invalidation, and then goes on with what it had. So an answer with other
// permissions than the kernel is known to hold waits, while the mount hands them over by calls of its own and sees that
// they have been taken. No older answer can undo that, since each has crossed those calls.
//
// The kernel takes no answer at all during a truncation or a fallocate, and those can wait for a client that is cut off.
// An open then waits (usual_node.go). A stat goes ahead, since it shows the answer itself and is not judged by it.

// maxHandOvers bounds the tries for a directory. Each takes a walk from the top.
const maxHandOvers = 10

// permissions are the attributes that the kernel judges a caller by.
type permissions struct {
	mode  uint32
	owner fuse.Owner
}

func permissionsOf(attr fuse.Attr) permissions { return permissions{attr.Mode, attr.Owner} }

// differsUnasked reports whether there is a difference by which the kernel may judge a call before it asks.
func (p permissions) differsUnasked(other permissions) bool {
	return p.owner != other.owner || testedBits(p.mode) != testedBits(other.mode)
}

// heldPermissions is what the mount knows of those that the kernel holds of one node. The zero value is that of a new node.
type heldPermissions struct {
	locking atomic.Bool // A hand-over has the inode's lock, or waits for it.

	mu      sync.Mutex
	latest  permissions // Those of the latest answer.
	changes uint64      // Of latest.
	inDoubt bool        // The kernel may hold others.
	// unasked says that the doubt covers the owner, the link count or testedBits. The kernel uses those straight after a lookup.
	unasked bool
	// imposed are those of an answer that the kernel takes whatever crosses it, but only when the calling thread
	// runs. They are zero once the inode's lock has changed hands.
	imposed  permissions
	underWay chan struct{} // Closed at the end of the present hand-over, or nil.
	deferred func()        // To be called at that end, or nil.
}

func (h *heldPermissions) locked(do func()) {
	h.mu.Lock()
	defer h.mu.Unlock()
	do()
}

// tell precedes every answer that has the node's attributes.
func (h *heldPermissions) tell(p permissions) { h.locked(func() { h.tellLocked(p) }) }

func (h *heldPermissions) tellLocked(p permissions) {
	if h.latest != p && h.latest != (permissions{}) {
		h.changes++
		h.inDoubt, h.unasked = true, h.unasked || h.latest.differsUnasked(p)
	}
	h.latest = p
}

// impose is for the answer to a setattr or a link. If it precedes tell, what the call has set by itself needs no hand-over.
func (h *heldPermissions) impose(p permissions, valid uint32) {
	h.locked(func() {
		h.imposed = p
		h.changes++
		if valid&fuse.FATTR_MODE != 0 {
			h.latest.mode = p.mode
		}
		if valid&fuse.FATTR_UID != 0 {
			h.latest.owner.Uid = p.owner.Uid
		}
		if valid&fuse.FATTR_GID != 0 {
			h.latest.owner.Gid = p.owner.Gid
		}
	})
}

// doubt is for a node of which the kernel may hold anything, also once the present holder of its lock has let go.
func (h *heldPermissions) doubt() {
	unknown := permissions{mode: syscall.S_IFMT}
	h.locked(func() { h.inDoubt, h.unasked, h.imposed, h.changes = true, true, unknown, h.changes+1 })
}

func (h *heldPermissions) noteLocked() { h.locked(func() { h.imposed = permissions{} }) }

func (h *heldPermissions) needsMoreThanALookup() (needs bool) {
	h.locked(func() { needs = h.unasked })
	return needs
}

// mayLackPermissions reports whether an answer with these attributes would need a hand-over. It may be called on nil.
func (n *node) mayLackPermissions(attr fuse.Attr) (may bool) {
	if n != nil {
		n.permissions.locked(func() { may = n.permissions.inDoubt || n.permissions.latest != permissionsOf(attr) })
	}
	return may
}

// needsHandOver is mayLackPermissions for a file's usual node.
func (f *fileSystem) needsHandOver(attr client.Attr) bool {
	return f.table.Usual(attr.Node).mayLackPermissions(kernelAttr(f.enforceable(attr)))
}

// offer begins a try at a hand-over, and returns what must follow its success. That reports whether an imposed answer may yet undo it.
func (h *heldPermissions) offer(attr fuse.Attr) (taken func() (mayBeUndone bool)) {
	h.mu.Lock()
	defer h.mu.Unlock()
	h.tellLocked(permissionsOf(attr))
	// A directory's answers are seldom discarded, and its lock may be held by a caller who waits for the hand-over.
	changes, mayBeUndone := h.changes, !attr.IsDir() && h.imposed != permissions{} && h.imposed != h.latest
	return func() bool {
		h.locked(func() {
			if h.changes == changes && !mayBeUndone {
				h.inDoubt, h.unasked = false, false
			}
		})
		return mayBeUndone
	}
}

// turn returns the hand-over to wait for, or nil if none is needed. If that is new, the caller must make it, and then call endTurn.
func (h *heldPermissions) turn() (over <-chan struct{}, isNew bool) {
	h.mu.Lock()
	defer h.mu.Unlock()
	if !h.inDoubt {
		return nil, false
	}
	if isNew = h.underWay == nil; isNew {
		h.underWay = make(chan struct{})
	}
	return h.underWay, isNew
}

func (h *heldPermissions) endTurn() {
	h.locked(func() {
		close(h.underWay)
		h.underWay = nil
		if h.deferred != nil {
			h.deferred()
			h.deferred = nil
		}
	})
}

// betweenHandOvers invalidates the node now, or at the end of the present hand-over, whose answers the kernel would discard.
// The function must not wait.
func (h *heldPermissions) betweenHandOvers(invalidate func()) {
	h.locked(func() {
		if h.underWay == nil {
			invalidate()
		} else {
			h.deferred = invalidate
		}
	})
}

// settlePermissions follows the filling in of an answer. It returns once the kernel holds no older permissions than that has.
// A mount that cannot reach the node has to leave it at the answer.
func (r *request) settlePermissions(n *node) error {
	if n.ID.Snapshot != 0 {
		return nil
	}
	for {
		over, isNew := n.permissions.turn()
		if over == nil {
			return nil
		} else if isOwnThread(r.caller.Pid) { // It may be part of a hand-over.
			if isNew {
				n.permissions.endTurn()
			}
			return nil
		}
		var impatient <-chan time.Time
		if !r.self.pinned.isOpen() || n.ID.IsDir() && !n.canMove() { // The way may need the lock of a directory, which the caller may hold.
			impatient = time.After(guidePatience)
		}
		if isNew {
			own := request{fileSystem: r.fileSystem, ctx: r.ctx, node: n}
			n.ownCalls.Add(1)
			go func() { // It ends with the kernel's connection at the latest.
				defer n.ownCalls.Add(-1)
				defer n.permissions.endTurn()
				own.handOverPermissions()
			}()
		}
		if givesUp := r.awaitHandOver(n, over, impatient); givesUp {
			return nil
		} else if r.ctx.Err() != nil {
			return syscall.EINTR
		} else if isNew { // An earlier one may have had older permissions.
			return nil
		}
	}
}

func (r *request) awaitHandOver(n *node, over <-chan struct{}, impatient <-chan time.Time) (givesUp bool) {
	for {
		select {
		case <-over:
			return false
		case <-r.ctx.Done():
			return false
		case <-impatient:
			return true
		case <-time.After(briefPatience):
			if r.client.AwaitsOtherWriter(r.ctx, n.ID) && r.systemCall().IsStat() {
				return true
			}
		}
	}
}

// mayBeJudgedByLag reports whether a file's recent attributes may be too old for the request. A descriptor may
// lag in what it shows, but a call that comes by one, with no lookup, must still be judged by the latest permissions.
func (r *request) mayBeJudgedByLag(attr client.Attr) bool {
	if r.needsWalk() || attr.IsDir() || attr.Node.ReadOnly() {
		return false
	}
	return !r.ownWalker().watch.SystemCall(r.caller.Pid).IsStat()
}

// isOwnThread sends no signal.
func isOwnThread(thread uint32) bool {
	return thread != 0 && unix.Tgkill(os.Getpid(), int(thread), 0) == nil
}

func (r *request) handOverPermissions() {
	if !r.node.ID.IsDir() {
		r.handOverToFile()
		return
	}
	for try := 0; try < maxHandOvers; try++ {
		if again := r.handOverToDir(); !again || wire.Sleep(r.ctx, time.Duration(try)*guidePause) != nil {
			return
		}
	}
}

// offerPermissions begins a try. From then on the kernel takes no answer with older attributes.
func (r *request) offerPermissions(attr client.Attr) (offered fuse.Attr, taken func() (mayBeUndone bool)) {
	offered = kernelAttr(r.enforceable(attr))
	taken = r.node.permissions.offer(offered)
	r.node.acl.tell(attr)
	r.table.Tell(r.node, offered)
	r.forgetAttr(r.node)
	return offered, taken
}

// handOverToFile answers lookups of its own (self.go) until one is taken. A busy writer could cross them all, so it is kept out
// meanwhile. A write that has stalled holds the inode's lock but crosses nothing, so the tries do not wait for the lock.
func (r *request) handOverToFile() {
	n := r.node
	fd, err := r.self.open(n)
	if err != nil {
		return
	}
	defer unix.Close(fd)
	over := make(chan struct{})
	defer close(over)
	for pause := 50 * time.Microsecond; ; pause = min(2*pause, guidePause) {
		attr, err := r.client.Stat(r.ctx, n.ID, client.Recent)
		if err != nil {
			return
		}
		offered, taken := r.offerPermissions(attr)
		path, err := r.self.lookUp(secret{n, func(answer *fuse.Attr) bool {
			// The size and the mtime have rules of their own (package pagecache). Whatever changes them from here on crosses this answer.
			held, err := heldAttr(fd, unix.AT_STATX_DONT_SYNC)
			*answer = offered
			answer.Size, answer.Mtime, answer.Mtimensec = held.Size, uint64(held.Mtime.Sec), held.Mtime.Nsec
			return err == nil
		}})
		if err != nil {
			return
		}
		_ = unix.Close(path) // It is only a path.
		// The ctime stands for the owner, whose number may not be shown in this user namespace.
		held, err := heldAttr(fd, unix.AT_STATX_DONT_SYNC)
		isTaken := uint32(held.Mode) == offered.Mode && held.Nlink == offered.Nlink &&
			uint64(held.Ctime.Sec) == offered.Ctime && held.Ctime.Nsec == offered.Ctimensec
		if err != nil || isTaken && !taken() {
			return
		}
		if r.lockUntil(n, over); isTaken || wire.Sleep(r.ctx, pause) != nil {
			return
		}
	}
}

// lockUntil asks for a file's lock without waiting for it.
func (f *fileSystem) lockUntil(n *node, over <-chan struct{}) {
	if !n.permissions.locking.Swap(true) {
		go func() { // It ends with the kernel's connection at the latest.
			defer n.permissions.locking.Store(false)
			kernelInode{f, n}.WhileLocked(func() { <-over })
		}()
	}
}

// handOverToDir calls stat on the directory, and reports whether to try again. It walks there from the top, since
// the kernel would move a directory to a secret name. If other clients can rename it, only a guide is sure to arrive (moved.go).
func (r *request) handOverToDir() (again bool) {
	n := r.node
	attr, at, err := r.client.StatPlace(r.ctx, n.ID.Live(), client.Recent)
	if err != nil || n.canMove() && at == (client.Place{}) {
		return false
	}
	attr.Node = n.ID
	_, taken := r.offerPermissions(attr)
	result := make(chan bool, 1)
	visit := func(dir int) { result <- takesAnswer(dir) }
	if n.canMove() {
		_, err = r.follow(r.ctx, route{Place: at, visit: visit}, guidePatience)
	} else {
		way := stepsOf(r.table.NamesUpFrom(n))
		r.self.callAtTop(func(top string) {
			var dir int
			if dir, err = openWay(top, way); err == nil {
				visit(dir)
				_ = unix.Close(dir)
			}
		})
	}
	if len(result) > 0 && <-result {
		return taken()
	}
	return err == nil
}

// takesAnswer reports whether the kernel has taken the permissions with which the mount answers a stat.
func takesAnswer(dir int) bool {
	for range maxHandOvers {
		answered, err := heldAttr(dir, unix.AT_STATX_FORCE_SYNC)
		if err != nil {
			break
		}
		held, err := heldAttr(dir, unix.AT_STATX_DONT_SYNC)
		if err == nil && held.Mode == answered.Mode && held.Uid == answered.Uid && held.Gid == answered.Gid {
			return true
		}
	}
	return false
}

// heldAttr gives the kernel's attributes under AT_STATX_DONT_SYNC, and otherwise those of the mount's answer.
func heldAttr(fd, flags int) (stat unix.Statx_t, err error) {
	err = unix.Statx(fd, "", unix.AT_EMPTY_PATH|flags, unix.STATX_BASIC_STATS, &stat)
	return stat, err
}

// pushPermissions gives the kernel those of a node that a descriptor holds, if it would judge a call by old ones.
// Before fchmod it asks nothing, and would refuse the new owner by itself.
func (r *request) pushPermissions(n *node) {
	attr, err := r.client.Stat(r.ctx, n.ID, client.Latest)
	f, latest := r.fileSystem, permissionsOf(kernelAttr(r.enforceable(attr)))
	if err != nil || !f.needsPush(n, latest) || n.pushing.Swap(true) {
		return
	}
	n.permissions.tell(latest)
	go func() { // It can wait for a directory's lock.
		defer n.pushing.Store(false)
		f.pushingOwner.Lock()
		defer f.pushingOwner.Unlock()
		ctx, cancel := context.WithTimeout(f.ctx, guidePatience)
		defer cancel()
		if f.hasDescriptor(n) {
			_ = (&request{fileSystem: f, ctx: ctx}).settlePermissions(n) // The next poll tries again.
		}
	}()
}

func (f *fileSystem) needsPush(n *node, latest permissions) bool {
	return (permissionsOf(f.table.LastAttr(n)).differsUnasked(latest) || n.permissions.needsMoreThanALookup()) && f.hasDescriptor(n)
}

func (f *fileSystem) hasDescriptor(n *node) bool {
	return f.table.IsOpen(n) || f.table.Find(n.Number) == n && slices.Contains(f.kept.all(), n)
}
