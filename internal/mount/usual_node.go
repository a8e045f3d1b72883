package mount

import (
	"syscall"

	"github.com/hanwen/go-fuse/v2/fuse"

	"github.com/realmfs/realmfs/internal/mount/pagecache"
	"github.com/realmfs/realmfs/internal/wire"
)

// Each node of a file has its own lock and its own pages. Two writers would mix their pieces, and two mappings would miss each
// other's stores. So a file is opened only through its usual node, and an open of any other is sent back to look the name up again.
//
// An open that has no try left fails with ESTALE. A reader thus waits for its own mount's write, if that keeps a page locked or
// the inode's permissions as they are.
//
// Only a task that has failed opens another node (origins.go). The usual node's stores go first when that is read, synced or closed.

// isSentBack reports whether an open of a live file must start again.
func (r *request) isSentBack() bool {
	return (r.node.standIn != nil || r.table.IsOpenElsewhere(r.node)) && !r.origin.HasFailed()
}

func (r *request) sendBack() fuse.Status {
	if s := r.node.standIn; s != nil && s.usual != nil {
		// The kernel has taken the directory's lock to install the stand-in, so no rename into it still holds a former name.
		r.table.ForgetNames(s.usual, s.formerNames)
	}
	return r.endOpen(errWalkAgain)
}

// awaitUsualPermissions waits until the usual node has the permissions that an open has passed on a stand-in, if that takes another
// client's lease. The open's second walk may hold the directory's lock.
func (r *request) awaitUsualPermissions() error {
	n := r.node
	for n.standIn != nil && !r.origin.HasFailed() && r.client.AwaitsOtherWriter(r.ctx, n.ID) {
		usual, attr := r.table.Usual(n.ID), r.table.LastAttr(n)
		if !usual.mayLackPermissions(attr) {
			break
		}
		usual.permissions.tell(permissionsOf(attr))
		if err := r.settlePermissions(usual); err != nil {
			return err
		}
		if err := wire.Sleep(r.ctx, briefPatience); err != nil {
			return err
		}
	}
	return nil
}

// countHandle reports false if the open must start again after all, since another node has been opened meanwhile.
func (r *request) countHandle(how pagecache.Access) bool {
	n := r.node
	if n.standIn != nil || n.ID.ReadOnly() {
		return r.table.Open(n, how.Mappable)
	}
	return r.table.OpenUsual(n, how.Mappable)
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
