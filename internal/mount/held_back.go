package mount

import (
	"fmt"
	"sync"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"github.com/realmfs/realmfs/internal/mount/spans"
)

// Before Linux 6.16, the kernel takes a page to be written once it has a copy of it. It holds such copies back during
// parts of an fsync, a close, a truncation and some other calls, all of which have the inode's lock. A later change must wait for them too (P2).
//
// Two facts show that none is left. A direct read returns only when its range has no copies, and takes the lock only if it finds some.
// And none is held back while the mount has a request, other than a truncation, for which the kernel keeps the inode locked.
// The read could wait for ever in that case, since the request may be the very change that waits for it.

const (
	// probeSize is the length of one such read. The kernel shortens those of 2 GiB.
	probeSize = 1 << 30
	// maxProbes bounds the threads that one wait leaves behind the inode's lock.
	maxProbes = 3
	// holderPoll is how often that wait looks at who has the lock.
	holderPoll = 2 * time.Millisecond
)

// noMemory is a buffer into which the kernel can read nothing, so that a read fails before it sends a request.
var noMemory = sync.OnceValues(func() ([]byte, error) {
	return unix.Mmap(-1, 0, probeSize, unix.PROT_NONE, unix.MAP_PRIVATE|unix.MAP_ANONYMOUS)
})

// securePages comes before the kernel gets a page, or keeps one that a write has filled. If programs can
// write to that and the kernel makes copies, only the mount's own descriptors can wait for those. So it fails unless the mount can open them.
func (r *request) securePages() error {
	if r.kernel.CopiesWriteBacks() && r.node.mapped.IsMappable() && !r.self.pinSoon() {
		return fmt.Errorf("%w: before Linux 6.16, mapped writes cannot be kept in order: %s", syscall.EIO, errUnpinned.Error())
	}
	return nil
}

// syncAll is syncAround, and also waits for the copies that the kernel holds back.
func (m mappedNode) syncAll(spared spans.Span) error {
	probed, probes := make(chan error, maxProbes), 0
	for {
		isFree, err := m.syncAround(spared)
		if err != nil || isFree {
			return err
		}
		// A read that has met a later copy can be stuck behind a stalled write, which the next one need not be.
		for polls := 0; !m.node.runs.holdsNothingBack(); polls++ {
			if probes < maxProbes && polls >= probes*int(piecePatience/holderPoll) {
				probes++
				go func() { probed <- m.probe() }() // It ends with the kernel's connection at the latest.
			}
			select {
			case err := <-probed:
				return err
			case <-m.fs.ctx.Done():
				return nil
			case <-time.After(holderPoll):
			}
		}
	}
}

// probe returns once all copies that the kernel has made so far have been answered.
func (m mappedNode) probe() error {
	buffer, err := noMemory()
	if err != nil {
		return err
	}
	end := m.node.pages.Clip(spans.WholeFile).End
	return m.fs.self.call(m.node, func(path string) error {
		return m.fs.ownOpens.use(path, &ownOpen{released: make(chan struct{})}, func(fd int) {
			for offset := uint64(0); offset < end; offset += probeSize {
				_, _ = unix.Pread(fd, buffer[:min(probeSize, end-offset)], int64(offset)) // It always fails, after the wait.
			}
		})
	})
}

// holdsNothingBack reports whether the node is locked for a request that is no truncation.
func (all *runs) holdsNothingBack() bool {
	all.mu.Lock()
	defer all.mu.Unlock()
	return all.isWritingLocked() || all.lockHolders > 0 && !all.mayTruncate
}

// noteMayTruncate describes the request that has the node's lock.
func (all *runs) noteMayTruncate(may bool) {
	all.mu.Lock()
	defer all.mu.Unlock()
	all.mayTruncate = may
}
