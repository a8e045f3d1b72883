package mount

import (
	"syscall"

	"github.com/realmfs/realmfs/internal/mount/pagecache"
)

// Each node of a file has its own lock and its own pages. Two writers would mix their pieces, and two mappings would miss each
// other's stores. So a file is opened only through its usual node, and an open of any other is sent back to look the name up again.
//
// An open by way of /proc makes no lookup, and comes back with the same node. That takes an O_PATH descriptor from a caller whom
// the mount cannot trace (lookup.go). Such a twin cannot be opened for writing. If it is read, the usual node's stores go first.

// isSentBack reports whether an open must start again.
func (r *request) isSentBack(flags uint32) bool {
	if n := r.node; n.ID.ReadOnly() || n.standIn == nil && !r.table.IsOpenElsewhere(n) {
		return false
	}
	if flags&openFlags == syscall.O_RDONLY {
		return !r.reopens.has(r.caller.Pid)
	}
	return !r.origin.HasFailed() // A failed task has only stand-ins, and is about to get its own error.
}

// countHandle reports false if the open must start again after all, since another node has been opened meanwhile.
func (r *request) countHandle(how pagecache.Access) bool {
	n := r.node
	if n.standIn == nil && !n.ID.ReadOnly() && r.table.OpenUsual(n, how.Mappable) {
		return true
	}
	return (n.ID.ReadOnly() || !how.Writes && (n.standIn != nil || r.reopens.has(r.caller.Pid))) && r.table.Open(n, false)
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
