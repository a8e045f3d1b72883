package mount

import (
	"fmt"
	"math"
	"sync/atomic"
	"syscall"

	"golang.org/x/sys/unix"

	"github.com/realmfs/realmfs/internal/mount/mapped"
	"github.com/realmfs/realmfs/internal/mount/spans"
)

// The kernel writes no page of a file back while it waits for the answer to a truncation, which must still follow
// the mapped writes to that file (P2). So the mount reads those pages out of the kernel, and saves them itself.

// awaitMappedWritesBeforeTruncation leaves out those that the truncation cuts off, which might have to wait for room.
func (r *request) awaitMappedWritesBeforeTruncation(size uint64) error {
	f, n := r.fileSystem, r.node
	var limit atomic.Uint64
	var failure atomic.Pointer[error]
	limit.Store(size)
	save := func() {
		if err := f.savePages(n, limit.Swap(math.MaxUint64)); err != nil { // Any later call is for another change.
			failure.Store(&err)
		}
	}
	if err := r.awaitMappedWritesFor(mapped.Change{Blocks: &n.mapped, SyncRest: save}); err != nil {
		return err
	} else if err := failure.Load(); err != nil {
		return fmt.Errorf("%w: the mapped writes before a truncation cannot be saved: %s", syscall.EIO, (*err).Error())
	}
	return nil
}

// savePages saves the mapped writes below an offset, without any write-back.
func (f *fileSystem) savePages(n *node, end uint64) error {
	offsets := n.mapped.PagesBelow(end)
	if len(offsets) == 0 {
		return nil
	}
	// The way to the node must not need the lock of the top, whose holder may be waiting for this file's write-backs.
	if !f.self.pinSoon() {
		return errUnpinned
	}
	n.borrowing.Lock()
	defer n.borrowing.Unlock()
	handle, found := n.pages.MappableHandle()
	if !found {
		return nil
	}
	file, page := writeBackFile{f.files.get(handle), f, n}, make([]byte, spans.PageSize)
	own := request{fileSystem: f, node: n}
	return f.readOwnPages(n, func(fd int) {
		for _, offset := range offsets {
			if !f.kernel.CopiesWriteBacks() && isClean(fd, offset) { // A page whose copy is held back counts as clean.
				continue
			}
			n.mapped.SavePage(f.ctx, file, offset, own.disown, func() []byte {
				size, _ := unix.Pread(fd, page, int64(offset)) // It fails if the kernel lacks that page.
				return page[:max(size, 0)]
			})
		}
	})
}

// isClean reports whether a page is known to have no unsaved stores. Linux tells that from 6.5 on.
func isClean(fd int, offset uint64) bool {
	var pages unix.Cachestat_t
	err := unix.Cachestat(uint(fd), &unix.CachestatRange{Off: offset, Len: spans.PageSize}, &pages, 0)
	return err == nil && pages.Dirty+pages.Writeback == 0
}
