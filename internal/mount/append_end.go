package mount

import (
	"syscall"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"

	"github.com/realmfs/realmfs/client"
	"github.com/realmfs/realmfs/internal/mount/spans"
)

// This file keeps track of the offsets that the kernel may have given to an append (append.go).

// growthPatience bounds the wait for the end of a growth, since the waiter itself or a stalled write may hold the node's lock.
const growthPatience = time.Second

// maxFormerEnds bounds runs.formerEnds.
const maxFormerEnds = 32

// growth lasts from when the mount raises the kernel's size until it has seen the node's lock change hands.
// An append that was under way at the start has taken its offset from the former size.
type growth struct {
	began     time.Time
	from      uint64
	told      bool // The kernel has the new size.
	hasMarker bool // One is on its way (marker.go).
	over      chan struct{}
}

// ownWrites is how far this node's own writes and resizes have left the file reaching, since that has had a basis.
// The kernel's size is no less, whatever a stat that has crossed one of them has said.
type ownWrites struct {
	end   uint64
	basis client.Basis
}

// endEstimate is what the mount knows of the size from which a piece may have taken its offset.
type endEstimate struct {
	low, latest uint64 // They differ during a growth.
	isFormer    bool   // The piece begins at one of runs.formerEnds.
	resized     bool   // The kernel has been told another size since the piece before.
	own         ownWrites
	ofAppend    uint64 // Where the piece before has ended, if that may have been an append's. Otherwise it is 0.
}

// includes reports whether an append can have taken the piece's offset from the kernel's size.
func (end endEstimate) includes(offset uint64) bool {
	return offset >= end.low && (offset <= end.latest || end.isFormer)
}

// isUncovered is for delivery.isUncovered.
func (end endEstimate) isUncovered(in *fuse.WriteIn) bool {
	return in.Offset < end.latest && (in.Flags&syscall.O_APPEND != 0 || in.Offset >= end.low || end.isContinuedBy(in))
}

func (end endEstimate) isContinuedBy(in *fuse.WriteIn) bool {
	return in.Offset != 0 && in.Offset == end.ofAppend
}

// endBefore also notes where a piece ends.
func (all *runs) endBefore(offset, pieceEnd uint64) endEstimate {
	all.mu.Lock()
	defer all.mu.Unlock()
	end := endEstimate{low: all.size, latest: all.size, resized: all.resized, own: all.own, ofAppend: all.appendEnd}
	end.isFormer = len(all.formerEnds) > 0 && len(all.formerEnds.Gaps(spans.Of(offset, offset+1))) == 0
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
	} else if all.size < size { // The kernel may have ignored a size that it was told meanwhile.
		all.addFormerEndLocked(size)
	} else if all.size > size && all.growth == nil { // So it may a greater one, which no growth stands for.
		all.addFormerEndLocked(all.size)
		all.size = size
	}
	if all.growth != nil {
		all.growth.from = min(all.growth.from, size)
	}
}

// noteOffered is noteSize for an answer, which the kernel may ignore, or take late. So a greater size that it is not
// sure to have is only one more at which an append may begin. The present one stays until a growth has replaced it.
func (all *runs) noteOffered(size uint64, isUnsure bool) {
	all.mu.Lock()
	defer all.mu.Unlock()
	present := all.size
	if all.noteSizeLocked(size); isUnsure && size > present {
		all.size = present
		all.addFormerEndLocked(size)
	}
}

// noteAtLeast is for a size that the kernel is sure to have reached.
func (all *runs) noteAtLeast(size uint64) {
	all.mu.Lock()
	defer all.mu.Unlock()
	all.size = max(all.size, size)
}

// noteWritten follows a piece that has been accepted. An open for writing counts as one that ends at 0.
func (all *runs) noteWritten(end uint64, basis client.Basis) {
	all.mu.Lock()
	defer all.mu.Unlock()
	if basis != all.own.basis || end > all.own.end {
		all.own = ownWrites{end, basis}
	}
	if len(all.formerEnds) > 0 {
		all.formerEnds.Remove(spans.Of(0, end))
	}
}

// forgetWrites follows a truncation through another node.
func (all *runs) forgetWrites() { all.noteWritten(0, 0) }

// noteResized precedes the answer to a fallocate or a truncation. The kernel keeps the node locked, and is sure to take that size.
func (all *runs) noteResized(size uint64, truncates bool) {
	all.mu.Lock()
	defer all.mu.Unlock()
	if !truncates {
		all.own.end = max(all.own.end, size)
		all.noteSizeLocked(max(size, all.size))
		return
	}
	all.noteSizeLocked(size)
	all.own.end = size
	all.forgetFormerEndsLocked()
}

// noteEmptied precedes the answer to an open with O_TRUNC. The kernel takes no lock for that, so another handle's append may be under way.
func (all *runs) noteEmptied(hasOtherWriter bool) {
	all.mu.Lock()
	defer all.mu.Unlock()
	all.noteSizeLocked(0)
	if all.own.end = 0; !hasOtherWriter {
		all.forgetFormerEndsLocked()
	}
}

// addFormerEndLocked keeps the set small, by making it too wide.
func (all *runs) addFormerEndLocked(size uint64) {
	all.formerEnds.Add(spans.Of(size, size+1))
	if ends := all.formerEnds; len(ends) > maxFormerEnds {
		all.formerEnds = spans.Set{spans.Of(ends[0].Start, ends[len(ends)-1].End)}
	}
}

// forgetFormerEndsLocked keeps them while a rise is on its way, which may yet give the kernel one of them.
func (all *runs) forgetFormerEndsLocked() {
	if all.rises.Load() == 0 {
		all.formerEnds = nil
	}
}

// measureEnd forgets the former ends that the kernel no longer has. The node must be locked, so that no append has taken one.
func (f *fileSystem) measureEnd(n *node) {
	gauge, err := kernelInode{f, n}.OpenGauge()
	if err != nil {
		return
	}
	defer gauge.Close()
	all := &n.runs
	all.mu.Lock()
	defer all.mu.Unlock()
	if size, err := gauge.Size(); err == nil {
		if all.forgetFormerEndsLocked(); size > all.size {
			all.addFormerEndLocked(size)
		}
	}
}

// trustLatestSize stands in for measureEnd on a mount that cannot reach itself. It reports false if that size is not below an offset.
func (all *runs) trustLatestSize(offset uint64) bool {
	all.mu.Lock()
	defer all.mu.Unlock()
	if all.size >= offset {
		return false
	}
	all.forgetFormerEndsLocked()
	return true
}

// grow raises the kernel's size of a node. It sends a marker if nothing else will end the growth.
func (f *fileSystem) grow(n *node, size uint64) {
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

	if n.runs.mayUncoverAppend(size) {
		var admit func()
		n.pages.AwaitLock(func(noteStall func()) { admit = f.excludeCachedAppends(n, noteStall) })
		defer admit()
	}
	all.rises.Add(1)
	all.noteSize(size)
	kernelInode{f, n}.raise(size)
	if g == nil {
		return
	}
	all.mu.Lock()
	defer all.mu.Unlock()
	if g.told = true; all.lockHolders > 0 && !all.isInSetAttr {
		all.endGrowthLocked()
	} else if !all.isWritingLocked() && !g.hasMarker {
		g.hasMarker = true
		go f.endGrowth(n, g) // It ends with the connection at the latest.
	}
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
