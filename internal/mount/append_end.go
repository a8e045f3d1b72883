package mount

import (
	"sync"
	"syscall"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"

	"github.com/realmfs/realmfs/client"
)

// This file keeps track of the offsets that the kernel may have given to an append (append.go).

// growthPatience bounds the wait for the end of a growth, since the waiter itself or a stalled write may hold the node's lock.
const growthPatience = time.Second

// growth lasts from when the mount raises the kernel's size until it has seen the node's lock change hands.
// An append that was under way at the start has taken its offset from the former size.
type growth struct {
	began     time.Time
	from      uint64
	told      bool // The kernel has the new size.
	hasMarker bool // One is on its way (marker.go).
	over      chan struct{}
}

// ownWrites is how far this node's writes have reached since its last truncation, and since the file has had a basis.
// The kernel's size is no less, whatever a stat that has crossed one of them has said.
type ownWrites struct {
	end   uint64
	basis client.Basis
}

// endEstimate is what the mount knows of the size from which a piece may have taken its offset.
type endEstimate struct {
	low, latest uint64 // They differ during a growth.
	resized     bool   // The kernel has been told another size since the piece before.
	own         ownWrites
	ofAppend    uint64 // Where the piece before has ended, if that may have been an append's. Otherwise it is 0.
}

// isUncovered is for delivery.isUncovered.
func (end endEstimate) isUncovered(in *fuse.WriteIn) bool {
	return in.Offset < end.latest && (in.Flags&syscall.O_APPEND != 0 || in.Offset >= end.low || end.isContinuedBy(in))
}

func (end endEstimate) isContinuedBy(in *fuse.WriteIn) bool {
	return in.Offset != 0 && in.Offset == end.ofAppend
}

// endBefore also notes where a piece ends.
func (all *runs) endBefore(pieceEnd uint64) endEstimate {
	all.mu.Lock()
	defer all.mu.Unlock()
	end := endEstimate{low: all.size, latest: all.size, resized: all.resized, own: all.own, ofAppend: all.appendEnd}
	if all.growth != nil {
		end.low = min(end.low, all.growth.from)
	}
	all.size, all.resized, all.appendEnd = max(all.size, pieceEnd), false, 0
	return end
}

// noteAppend takes the end of the present piece if that may be an append's, and otherwise 0.
func (all *runs) noteAppend(pieceEnd uint64) {
	all.mu.Lock()
	defer all.mu.Unlock()
	all.appendEnd = pieceEnd
}

// noteShortOf takes back what endBefore has noted, for a piece that fails or is cut short. The kernel's size stays
// lower, and the next append takes its offset from that.
func (all *runs) noteShortOf(pieceEnd, size uint64) {
	all.mu.Lock()
	defer all.mu.Unlock()
	if all.size == pieceEnd {
		all.size = size
	}
	if all.growth != nil {
		all.growth.from = min(all.growth.from, size)
	}
}

// noteAtLeast is for a size that the kernel is sure to have reached.
func (all *runs) noteAtLeast(size uint64) {
	all.mu.Lock()
	defer all.mu.Unlock()
	all.size = max(all.size, size)
}

// noteWritten follows a piece that has been accepted.
func (all *runs) noteWritten(end uint64, basis client.Basis) {
	all.mu.Lock()
	defer all.mu.Unlock()
	if basis != all.own.basis || end > all.own.end {
		all.own = ownWrites{end, basis}
	}
}

// forgetWrites follows a truncation through another node.
func (all *runs) forgetWrites() { all.noteWritten(0, 0) }

// noteResized precedes the answer to a fallocate or a truncation.
func (all *runs) noteResized(size uint64, truncates bool) {
	all.mu.Lock()
	if truncates {
		all.own = ownWrites{}
	} else {
		size = max(size, all.size)
	}
	all.mu.Unlock()
	all.noteSize(size)
}

// grow raises the kernel's size of a node. It sends a marker if nothing else will end the growth.
func (f *fileSystem) grow(n *node, size uint64) {
	uncovers := n.runs.mayUncoverAppend(size)
	if uncovers {
		defer f.excludeCachedWrites(n)()
	}
	all, hasWriter := &n.runs, n.pages.HasPlainWriter()
	all.mu.Lock()
	if hasWriter && (size > all.size || all.isWritingLocked()) && all.growth == nil { // A piece that has no answer yet may fail.
		all.growth = &growth{from: all.size, began: time.Now(), over: make(chan struct{})}
	}
	g := all.growth
	if g != nil {
		g.told = false
	}
	all.mu.Unlock()

	all.noteSize(size)
	if copied := all.cachedPiece(); uncovers && !copied.IsEmpty() { // Later pieces drop their pages as they come (delivery.go).
		n.pages.Drop(f.ctx, copied)
	}
	f.kernel.Lengthen(n.Number, size)
	if g == nil {
		return
	}
	all.mu.Lock()
	defer all.mu.Unlock()
	if g.told = true; all.lockHolders > 0 {
		all.endGrowthLocked()
	} else if !all.isWritingLocked() && !g.hasMarker {
		g.hasMarker = true
		go f.endGrowth(n, g) // It ends with the connection at the latest.
	}
}

// mayUncoverAppend reports whether a greater size is for another client's bytes, and a cached append may be under way. The kernel
// copies that into its pages at the former end, where nobody can read it for as long as the size stays.
func (all *runs) mayUncoverAppend(size uint64) bool {
	copied := all.cachedPiece()
	all.mu.Lock()
	defer all.mu.Unlock()
	return len(all.cachedWriters) > 0 && size > all.size || !copied.IsEmpty() && all.appendEnd != 0 && size > max(copied.Start, all.own.end)
}

// excludeCachedWrites waits until the node's lock is held by a marker, or by a request that is no such write and may be waiting for the caller.
func (f *fileSystem) excludeCachedWrites(n *node) (admit func()) {
	all, locked, over := &n.runs, make(chan struct{}), make(chan struct{})
	isHeld := func() bool {
		all.mu.Lock()
		defer all.mu.Unlock()
		return all.lockHolders > 0 || all.isWritingLocked() && !all.current.cached
	}
	if isHeld() {
		return func() {}
	}
	proceed := sync.OnceFunc(func() { close(locked) })
	go func() { // It ends with the kernel's connection at the latest.
		defer proceed()
		kernelInode{f, n}.WhileLocked(func() {
			proceed()
			<-over
		})
	}()
	for began := time.Now(); !isHeld() && time.Since(began) < growthPatience; {
		select {
		case <-locked:
			return func() { close(over) }
		case <-time.After(time.Millisecond):
		}
	}
	return func() { close(over) }
}

// endGrowth sends markers until one has followed the latest rise.
func (f *fileSystem) endGrowth(n *node, g *growth) {
	all := &n.runs
	for again := true; again; {
		arrived := make(chan struct{}, 1)
		kernelInode{f, n}.WhileLocked(func() { arrived <- struct{}{} })
		all.mu.Lock()
		again = len(arrived) > 0 && all.growth == g && g.told
		g.hasMarker = again
		all.mu.Unlock()
	}
}

func (all *runs) isWritingLocked() bool { return all.current != nil && all.current.inFlight > 0 }

// endGrowthLocked is for a moment at which a request that the mount has looked at holds the node's lock.
func (all *runs) endGrowthLocked() {
	if g := all.growth; g != nil && g.told {
		close(g.over)
		all.growth = nil
	}
}

// awaitGrowth lets the caller of an open, a lock or a stat go on to write at the former end.
func (r *request) awaitGrowth(n *node) {
	n.runs.mu.Lock()
	g := n.runs.growth
	waits := g != nil && g.hasMarker && !n.runs.isWritingLocked()
	n.runs.mu.Unlock()
	if waits {
		select {
		case <-g.over:
		case <-r.ctx.Done():
		case <-time.After(time.Until(g.began.Add(growthPatience))):
		}
	}
}
