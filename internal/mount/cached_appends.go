package mount

import (
	"sync"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"

	"github.com/realmfs/realmfs/internal/mount/caller"
	"github.com/realmfs/realmfs/internal/mount/mapped"
	"github.com/realmfs/realmfs/internal/mount/spans"
)

// No handle that was opened with O_APPEND is cached. But RWF_APPEND or fcntl can make an append of any write, and the kernel copies a cached one
// into its pages at its own size before it sends a request. If that size rose meanwhile, the copy would cover another client's bytes,
// and the stores into them. So it rises only while the inode's lock is seen to be held by something else.
// No look can be sure of that, since an append may stand still between taking its offset and its copy. Its piece then shows what has happened.

const (
	// markerPatience is how long a rise waits for the lock before it finds out who has that. It may be a seek that needs the rise.
	markerPatience = time.Second
	// probePause is the time between two tries to find that out. It is also the most that a pause of the mount counts for.
	probePause = 10 * time.Millisecond
)

// mayUncoverAppend reports whether a greater size may be for another client's bytes, while a cached append may be under way.
// An answer with that size does not show that the kernel has it.
func (all *runs) mayUncoverAppend(size uint64) bool {
	all.mu.Lock()
	defer all.mu.Unlock()
	return len(all.cachedWriters) > 0 && size > min(all.size, all.own.end)
}

// reportCoveredStores is for a cached piece that lies below the kernel's size, and does not go there. It has been copied over whatever stores
// those pages had, so their write-backs must fail. If one has come before the piece, that may have saved an append's bytes in the wrong place.
func (r *request) reportCoveredStores(in *fuse.WriteIn, c *run, isAppend bool) {
	var followsWriteBack bool
	c.locked(func() { followsWriteBack = c.unordered })
	if covered := r.node.mapped.Cover(spans.Of(in.Offset, in.Offset+uint64(in.Size))); len(covered) > 0 && isAppend && followsWriteBack {
		_ = r.files.get(in.Fh).RefuseWriteBack(mapped.ErrCovered) // The handles keep that for their programs.
	}
}

// isLockedByNoCachedAppend reports whether the node's lock is held by an unanswered request that is known to be none.
func (all *runs) isLockedByNoCachedAppend() bool {
	all.mu.Lock()
	defer all.mu.Unlock()
	return all.lockHolders > 0 || all.isWritingLocked() && !all.current.cached
}

// excludeCachedAppends waits until the node's lock is held by a marker, or by a call that is no cached append. That wait has no limit.
// The lock stays there until admit is called.
func (f *fileSystem) excludeCachedAppends(n *node, noteStall func()) (admit func()) {
	if letGo := n.holder.keepIf(func(uint64) bool { return n.runs.isLockedByNoCachedAppend() }); letGo != nil {
		return letGo
	}
	inode, locked, over := kernelInode{f, n}, make(chan struct{}), make(chan struct{})
	proceed := sync.OnceFunc(func() { close(locked) })
	go func() { // It ends with the kernel's connection at the latest.
		defer proceed()
		inode.WhileLocked(func() {
			proceed()
			<-over
		})
	}()
	var held, nextSearch time.Duration // For so long no holder has been answered.
	var answers uint64
	isNoCachedAppend := func(answersNow uint64) bool {
		if answersNow != answers {
			answers, held, nextSearch = answersNow, 0, 0
		}
		switch {
		case n.runs.isLockedByNoCachedAppend() || held >= markerPatience && inode.takesAnswers():
			return true
		case held < max(markerPatience, nextSearch):
			return false
		case f.isLockedByAPlainWrite(n):
			return true
		}
		nextSearch = held + markerPatience
		noteStall()
		return false
	}
	for f.ctx.Err() == nil {
		began, pause := time.Now(), time.Millisecond
		if held >= markerPatience {
			pause = probePause
		}
		select {
		case <-locked:
			return func() { close(over) }
		case <-time.After(pause):
		}
		held += min(time.Since(began), probePause)
		if letGo := n.holder.keepIf(isNoCachedAppend); letGo != nil {
			return func() { letGo(); close(over) }
		}
	}
	return func() { close(over) }
}

// isLockedByAPlainWrite asks procfs, for a holder that keeps the kernel from taking answers.
func (f *fileSystem) isLockedByAPlainWrite(n *node) bool {
	thread, piece := n.runs.cachedPieceAndThread()
	isPlain, _ := within(lookLimit, func() (bool, bool) {
		if piece.IsEmpty() {
			return caller.OnlyPlainWritesAwaitAPage(f.kernel.Number(), inodeNumber(n.ID)), true
		}
		call, found := caller.CurrentWrite(thread)
		return found && !call.Appends, true
	})
	return isPlain
}

// lockHolder delays the answers that would let a node's lock pass on, between a look at its holder and the rise that follows.
type lockHolder struct {
	mu      sync.Mutex
	answers uint64 // How many there have been.
}

// keepIf returns nil unless a condition holds. The keeping ends by itself, since the rise goes on to wait for a page that the holder may have.
func (h *lockHolder) keepIf(holds func(answers uint64) bool) (letGo func()) {
	h.mu.Lock()
	if !holds(h.answers) {
		h.mu.Unlock()
		return nil
	}
	unlock := sync.OnceFunc(h.mu.Unlock)
	timer := time.AfterFunc(markerPatience, unlock)
	return func() { timer.Stop(); unlock() }
}

// passLockOn precedes the answer to a request that has a node's lock.
func (f *fileSystem) passLockOn(n *node) {
	f.acquire(&n.holder.mu)
	defer n.holder.mu.Unlock()
	n.holder.answers++
	n.lastPage.noteCleared(spans.Span{})
}
