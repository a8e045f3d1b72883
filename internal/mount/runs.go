package mount

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"

	"github.com/realmfs/realmfs/client"
	"github.com/realmfs/realmfs/internal/mount/caller"
	"github.com/realmfs/realmfs/internal/mount/spans"
)

// The kernel sends a write() in pieces, and does not mark the last. But it keeps the inode locked for the whole
// call. So any other request that it sends under that lock shows that the pieces so far are whole calls. So does a piece
// that cannot continue the one before. The pieces between two such signs are a run.
//
// An ordinary save needs nothing more. If the client wants to commit in the middle of a run, the mount sends a marker (marker.go).

const (
	// minScattered is the shortest piece of a direct write that can have a successor. It has a
	// byte from each of the pages that a request can refer to.
	minScattered = 256
	// buffersPerShortPiece is the fewest buffers that touch all of those pages before a piece is full.
	buffersPerShortPiece = 64
	// maxPieces is more than one call can have.
	maxPieces = 5000
)

// runs divides a node's pieces into runs. The zero value is ready.
type runs struct {
	mu      sync.Mutex // It guards the runs too, and nothing waits while holding it.
	current *run       // Nil if all pieces so far are known to be whole calls.

	cachedWriters []uint64             // The handles whose writes go through the kernel's pages.
	byWriter      map[uint64]*heldPath // By handle, the markers' ways to the node on a mount that cannot reach itself.
	way           keptWay
	lockHolders   int  // The unanswered requests, other than writes, for which the kernel keeps the node locked.
	mayTruncate   bool // The latest of them is a setattr, and is not known to keep the size.
	isInSetAttr   bool // It is any setattr. An append sends one to clear setuid, after it has taken its offset.

	size    uint64  // What the kernel has been told last, or has written up to since.
	resized bool    // It has been told another size since the last piece came.
	growth  *growth // Nil as a rule.
	own     ownWrites
	// formerEnds has the sizes that a lower one has replaced. The kernel may have ignored that, or an append may have taken its offset before.
	// It also has the greater ones that the kernel may or may not have taken (noteOffered).
	formerEnds spans.Set
	rises      atomic.Int32 // The notifications of a greater size that have yet to return.

	appendEnd uint64 // See endEstimate.ofAppend.
}

// run is the pieces of one or more write() calls in a row. It implements client.Run.
type run struct {
	fs     *fileSystem
	node   *node
	handle uint64
	thread uint32

	pieces   []runPiece // The latest, in order.
	end      uint64     // Of the last of them.
	inFlight int        // How many have no answer yet.
	answered time.Time
	// unordered says that the pieces do not follow each other, as those of an asynchronous write need not, or that a write-back is among them.
	unordered bool

	// start and firstEnd bound the first piece. lengthens says that the kernel's size was below firstEnd when that came.
	start, firstEnd uint64
	lengthens       bool
	toldSize        uint64 // The greatest size that the mount has given the kernel since.

	cached bool // The kernel copies each piece into its pages before it sends that.
	// synchronous says that an fsync will end the first call, so that it is the only one.
	synchronous bool
	// overtaken says that the kernel's size was beyond the latest piece that has been answered, which may have been
	// an append's and was probably not its last. Another append cannot begin where that piece ends.
	overtaken bool

	marker  marker
	sources sources
}

type runPiece struct {
	offset uint64
	short  bool // It ends its call, unless that has very many buffers.
}

// beginPiece returns the run that a piece belongs to. The caller must call endPiece before it answers.
func (r *request) beginPiece(in *fuse.WriteIn, short bool) *run {
	all, end := &r.node.runs, in.Offset+uint64(in.Size)
	all.mu.Lock()
	defer all.mu.Unlock()
	c := all.current
	if c != nil && (c.inFlight > 0 || c.unordered) {
		c.unordered = true
	} else if c == nil || c.handle != in.Fh || c.thread != in.Pid || c.end != in.Offset {
		c = &run{fs: r.fileSystem, node: r.node, handle: in.Fh, thread: in.Pid, start: in.Offset, firstEnd: end}
		c.lengthens = !r.node.pages.MayExceed(end - 1)
		all.current = c
	}
	c.cached = in.WriteFlags&fuse.WRITE_LOCKOWNER == 0
	c.synchronous = c.cached && in.Flags&syscall.O_DSYNC != 0
	if len(c.pieces) == 2*maxPieces {
		c.pieces = slices.Delete(c.pieces, 0, maxPieces)
	}
	c.pieces, c.end = append(c.pieces, runPiece{in.Offset, short}), end
	c.inFlight++
	return c
}

// endPiece precedes the answer to a piece. isLast says that its call has no further one.
func (c *run) endPiece(isLast bool) {
	all := &c.node.runs
	all.mu.Lock()
	defer all.mu.Unlock()
	c.inFlight--
	c.answered = time.Now()
	c.overtaken = all.appendEnd == c.end && c.expectsPieceLocked() && c.node.pages.Reaches(c.end+1)
	all.endGrowthLocked()
	if isLast && all.current == c {
		all.current = nil
	}
}

// cachedPieceAndThread returns the offsets of a cached write's piece that awaits its answer, if there is one.
func (all *runs) cachedPieceAndThread() (thread uint32, piece spans.Span) {
	all.mu.Lock()
	defer all.mu.Unlock()
	if c := all.current; all.isWritingLocked() && c.cached {
		return c.thread, spans.Of(c.pieces[len(c.pieces)-1].offset, c.end)
	}
	return 0, spans.Span{}
}

// hasEarlierPiece reports whether the piece that awaits its answer follows another.
func (c *run) hasEarlierPiece() (has bool) {
	c.locked(func() { has = len(c.pieces) > 1 && !c.unordered })
	return has
}

// isAtStartOfRun reports whether that piece is sure to begin its call.
func (all *runs) isAtStartOfRun() bool {
	all.mu.Lock()
	defer all.mu.Unlock()
	return all.current != nil && len(all.current.pieces) == 1
}

// startOfPresentCall returns the offset at which that piece's call began, or any before the piece's own if it began earlier.
func (c *run) startOfPresentCall() (start uint64, found bool) {
	var offset uint64
	c.locked(func() { offset, found = c.pieces[len(c.pieces)-1].offset, c.synchronous || c.overtaken })
	if found {
		return c.start, true
	}
	inode := inodeNumber(c.node.ID)
	call, found := caller.CurrentWrite(c.thread)
	c.locked(func() {
		if found = found && call.Inode == inode; found && call.Appends && !c.endsWithLocked(call) {
			call.Offset = c.afterShortPieceLocked() // A descriptor's position shows where an append began only if another came just before.
		}
		found = found && c.endsWithLocked(call)
	})
	if found {
		return call.Offset, true
	}
	return c.start, c.isBeyondKernelSize(offset)
}

// afterShortPieceLocked returns the offset that follows the latest piece which has probably ended its call.
func (c *run) afterShortPieceLocked() uint64 {
	i := len(c.pieces) - 1
	for i > 0 && !c.pieces[i-1].short {
		i--
	}
	return c.pieces[i].offset
}

// isBeyondKernelSize shows that no call has ended at an offset, since the kernel would have raised its size to that.
func (c *run) isBeyondKernelSize(offset uint64) bool {
	gauge, err := kernelInode{c.fs, c.node}.OpenGauge()
	if err != nil {
		return false
	}
	defer gauge.Close()
	size, err := gauge.Size()
	return err == nil && size < offset
}

// restartRun makes that piece the first of a new run, since it is known to begin a call.
func (r *request) restartRun(in *fuse.WriteIn, c *run) *run {
	var short bool
	c.locked(func() { short = c.pieces[len(c.pieces)-1].short })
	c.endPiece(true)
	r.client.ReviewRun(c)
	return r.beginPiece(in, short)
}

// locksItsNode reports whether the kernel sends an operation with the lock that a write() holds too.
// A marker could not pass such a request, which may be waiting for a commit.
func locksItsNode(op uint32) bool {
	const fsync, fallocate = 20, 43 // From linux/fuse.h.
	return op == opSetAttr || op == fsync || op == opSetXattr || op == opRemoveXattr || op == fallocate
}

// end follows a request that the kernel has sent with the node locked.
func (all *runs) end() {
	all.mu.Lock()
	defer all.mu.Unlock()
	all.current = nil
	all.endGrowthLocked()
}

// endBy follows a request that shows that a thread is in no write().
func (all *runs) endBy(thread uint32) {
	all.mu.Lock()
	defer all.mu.Unlock()
	if all.current != nil && all.current.thread == thread {
		all.current = nil
	}
}

func (all *runs) noteHolder(op uint32) {
	all.mu.Lock()
	defer all.mu.Unlock()
	all.mayTruncate, all.isInSetAttr = op == opSetAttr, op == opSetAttr
}

func (all *runs) addLockHolders(count int) {
	all.mu.Lock()
	defer all.mu.Unlock()
	all.lockHolders += count
}

// holdsLockOf notes that the kernel keeps a node locked until the request is answered. That ends its
// run, and no write-back begins another meanwhile, since a marker could not pass the request.
func (r *request) holdsLockOf(n *node) {
	r.locked = append(r.locked, n)
	n.runs.noteHolder(r.op)
	n.runs.addLockHolders(1)
	n.noteLocked()
}

// noteSize must precede each answer and notification that gives the kernel a size of the node.
func (all *runs) noteSize(size uint64) {
	all.mu.Lock()
	defer all.mu.Unlock()
	all.noteSizeLocked(size)
}

func (all *runs) noteSizeLocked(size uint64) {
	if size < all.size {
		all.addFormerEndLocked(all.size)
	}
	all.size, all.resized = size, all.resized || size != all.size
	if c := all.current; c != nil {
		c.toldSize = max(c.toldSize, size)
	}
}

// expectsPiece reports whether the last piece that has been answered was probably not the last of its call.
func (c *run) expectsPiece() (expects bool) {
	c.locked(func() { expects = c.expectsPieceLocked() })
	return expects
}

func (c *run) expectsPieceLocked() bool {
	last := len(c.pieces) - c.inFlight - 1
	return last >= 0 && !c.pieces[last].short
}

// startBySizeLocked tells from the kernel's size of the file where the calls that have returned end.
// The kernel raises that size as a call ends, and not after each piece.
func (c *run) startBySizeLocked(size uint64) (start uint64, known bool) {
	if size < c.firstEnd {
		return c.start, c.lengthens
	}
	return size, c.lengthens && size > c.toldSize
}

// endsWithLocked reports whether the pieces from a call's offset on can all be that call's.
// If not, the call is a later one, which goes back over bytes of the run.
func (c *run) endsWithLocked(call caller.Write) bool {
	// A call that has had all its answers would not be asleep.
	if left := int64(call.Offset+call.MaxBytes) - int64(c.end); left < 0 || left == 0 && c.inFlight == 0 {
		return false
	}
	var short uint64
	end := c.end
	for i, piece := range slices.Backward(c.pieces) {
		if piece.short && i < len(c.pieces)-c.inFlight {
			if pages, known := call.PagesOf(piece.offset, end); known && (pages < 2*buffersPerShortPiece || pages > minScattered) {
				return false // The kernel would not have ended a piece of this call there.
			}
			short++
		}
		end = piece.offset
		if piece.offset <= call.Offset {
			return piece.offset == call.Offset && short*buffersPerShortPiece < call.Buffers
		}
	}
	return false
}

func (all *runs) addCachedWriter(handle uint64) {
	all.mu.Lock()
	defer all.mu.Unlock()
	all.cachedWriters = append(all.cachedWriters, handle)
}

func (all *runs) release(handle uint64) {
	all.mu.Lock()
	defer all.mu.Unlock()
	all.cachedWriters = slices.DeleteFunc(all.cachedWriters, func(other uint64) bool { return other == handle })
	if len(all.cachedWriters) == 0 {
		all.way.drop()
	}
	if held := all.byWriter[handle]; held != nil {
		held.close()
		delete(all.byWriter, handle)
	}
}

// writeBackFile makes write-backs part of a run, if the file has a cached writer. The kernel copies such
// a write into its pages before it sends a piece, so a write-back can carry the first bytes of a call.
type writeBackFile struct {
	*client.File
	fs   *fileSystem
	node *node
}

func (f writeBackFile) Write(ctx context.Context, w client.Write) (int64, error) {
	all := &f.node.runs
	all.mu.Lock()
	c, start := all.current, uint64(w.Offset)
	// While a piece awaits its answer, the kernel has copied nothing beyond it.
	isApart := c != nil && c.inFlight > 0 && !c.unordered && (start >= c.end || start+uint64(len(w.Data)) <= c.start)
	if len(all.cachedWriters) > 0 && all.lockHolders == 0 && !isApart {
		if all.current == nil {
			all.current = &run{fs: f.fs, node: f.node}
		}
		all.current.unordered, w.Call = true, all.current
	}
	all.mu.Unlock()
	return f.File.Write(ctx, w)
}
