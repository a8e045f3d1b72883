package mount

import (
	"context"
	"syscall"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"

	"github.com/realmfs/realmfs/internal/mount/pagecache"
	"github.com/realmfs/realmfs/internal/wire"
)

// Each node of a file has its own lock and its own pages. Two writers would mix their pieces, and two mappings would miss each
// other's stores. So a file is opened only through its usual node, and an open of any other is sent back to look the name up again.
//
// Another node that is opened all the same is a twin. The usual node's stores go first when that is read, synced or closed,
// but a mapping of it sees them only as it sees another mount's. It takes one of these:
//
//   - An open for reading by way of /proc, which makes no lookup and so comes back with the same node. The node is from an
//     O_PATH open by a caller whom the mount cannot trace (lookup.go).
//   - An open for reading while a cached write or a page fault waits long for another client. That may have a page locked, which the reader would need.
//   - An open for reading after a change of permissions, while a truncation or a fallocate waits long for another client (permissions.go).
//   - A task that has failed, on a mount that cannot see its callers (origins.go).
//   - A hidden receiver, beside which nobody can write (receivers.go).

// twinPatience is how long a reader waits for those.
const twinPatience = 2 * time.Second

// isSentBack reports whether an open of a live file must start again.
func (r *request) isSentBack(flags uint32) bool {
	n := r.node
	if n.standIn == nil && !r.table.IsOpenElsewhere(n) || r.origin.HasFailed() {
		return false
	}
	usual := r.table.Usual(n.ID)
	if flags&syscall.O_ACCMODE != syscall.O_RDWR && (r.receivers.own(n) || usual != nil && usual.finders.hasFailed()) {
		return false
	}
	return flags&openFlags != syscall.O_RDONLY || !r.mayBeSecondWalk(n.ID) && !r.staysHeldUp(usual)
}

func (r *request) sendBack() fuse.Status {
	if s := r.node.standIn; s != nil && s.usual != nil {
		// The kernel has taken the directory's lock to install the stand-in, so no rename into it still holds a former name.
		r.table.ForgetNames(s.usual, s.formerNames)
	} else if r.caller.Pid == 0 { // Or every hidden caller's lookup, of any file, would pass for a second walk.
		r.renewals.add(r.node.ID)
		return fuse.Status(syscall.ESTALE)
	}
	return r.endOpen(errWalkAgain)
}

func (r *request) staysHeldUp(usual *node) bool {
	for began := time.Now(); usual.mayHaveLockedPages() && r.client.AwaitsOtherWriter(r.ctx, usual.ID); {
		if time.Since(began) >= twinPatience || wire.Sleep(r.ctx, guidePause) != nil {
			return true
		}
	}
	return r.takesNoPermissions(usual)
}

// takesNoPermissions tries to give the usual node those of the request's node, and reports whether that has to wait for another client.
func (r *request) takesNoPermissions(usual *node) bool {
	attr := r.table.LastAttr(r.node)
	if !usual.mayLackPermissions(attr) || !r.client.AwaitsOtherWriter(r.ctx, usual.ID) {
		return false
	}
	usual.permissions.tell(permissionsOf(attr))
	ctx, cancel := context.WithTimeout(r.ctx, twinPatience)
	defer cancel()
	return (&request{fileSystem: r.fileSystem, ctx: ctx}).settlePermissions(usual) != nil
}

// precedeWriter waits until the usual node has the permissions that a writer has passed, since its second walk may hold the
// directory's lock. Hidden callers cannot be told apart, so none of them gets that node while it may be unable to take new ones.
func (r *request) precedeWriter() error {
	n := r.node
	for n.standIn != nil && !r.origin.HasFailed() && r.client.AwaitsOtherWriter(r.ctx, n.ID) {
		usual := r.table.Usual(n.ID)
		if !r.takesNoPermissions(usual) && (r.caller.Pid != 0 || !usual.mayLackPermissions(r.table.LastAttr(n))) {
			break
		} else if err := wire.Sleep(r.ctx, briefPatience); err != nil {
			return err
		}
	}
	return nil
}

// mayHaveLockedPages reports whether a cached write or a fill is waiting. It may be called on nil.
func (n *node) mayHaveLockedPages() bool {
	return n != nil && n.pages != nil && (!n.runs.cachedPiece().IsEmpty() || n.pages.HasStalledFill())
}

// countHandle reports false if the open must start again after all, since another node has been opened meanwhile.
func (r *request) countHandle(how pagecache.Access) bool {
	n := r.node
	if n.standIn != nil || n.ID.ReadOnly() {
		return r.table.Open(n, how.Mappable)
	}
	return r.table.OpenUsual(n, how.Mappable) || !how.Writes && r.mayBeSecondWalk(n.ID) && r.table.Open(n, false)
}

// awaitUsualNode precedes a read, an fsync or a close, for which the kernel writes back only the pages of their own node.
func (r *request) awaitUsualNode() error {
	if r.node.ID.ReadOnly() {
		return nil
	}
	usual := r.table.Usual(r.node.ID)
	if usual == nil || usual == r.node || !usual.mapped.MayHaveWrites() {
		return nil
	}
	pages, saved := mappedNode{r.fileSystem, usual}, make(chan struct{})
	go func() { // It ends with the kernel's connection at the latest.
		defer close(saved)
		if pages.Sync() != nil {
			pages.DropPages()
		}
	}()
	select {
	case <-saved:
		return nil
	case <-r.ctx.Done():
		return syscall.EINTR
	}
}
