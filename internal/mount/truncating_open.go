package mount

import (
	"sync"
	"syscall"

	"github.com/realmfs/realmfs/client"
	"github.com/realmfs/realmfs/internal/mount/pagecache"
)

// maxLockedOpens bounds the opens that hold an inode's lock or wait for it, since each takes a thread.
const maxLockedOpens = 256

// excludeAppends comes before an open with O_TRUNC empties its file, and the function that it returns afterwards.
//
// The kernel does not lock the inode for such an open. An append that is under way would keep its place
// at the old end, and the kernel would raise the size to that again. So the mount takes the lock itself.
// No other write needs that, since the client keeps every truncation from falling between two pieces.
func (r *request) excludeAppends(flags uint32) (done func()) {
	if flags&syscall.O_TRUNC == 0 || !r.node.pages.HasAppender() {
		return func() {}
	}
	f, n := r.fileSystem, r.node
	locked, unlock := make(chan struct{}), make(chan struct{})
	proceed := sync.OnceFunc(func() { close(locked) })
	go func() { // It ends with the kernel's connection at the latest.
		defer proceed()
		defer f.lockedOpens.Add(-1)
		if f.lockedOpens.Add(1) <= maxLockedOpens {
			kernelInode{f, n}.WhileLocked(func() {
				proceed()
				<-unlock
			})
		}
	}()
	select {
	case <-locked:
	case <-r.ctx.Done():
	}
	return func() {
		defer close(unlock)
		if attr, err := r.client.Stat(r.ctx, n.ID, client.Recent); err == nil {
			_ = n.pages.Follow(r.ctx, attr, pagecache.Need{Size: true}) // Failing that, the answer to the open lowers the size.
		}
	}
}
