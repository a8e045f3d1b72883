package writelog

import (
	"cmp"
	"time"

	"github.com/realmfs/realmfs/internal/realm"
)

// The kernel sends a long write() in pieces, and does not mark the last. A snapshot should
// hold all of the write or none. So from a piece that may not be the last until the write
// is known to be over, it is a split write, and no cut may divide it.
//
// A cut first looks at each split write. One that has returned goes before the cut, since what
// follows in the stretch may have been issued after it. One that is still under way is
// concurrent with all of that, so it moves behind the cut (carry.go), and holds up nothing.
// Only one of which neither is known puts the cut off.

const (
	// MaxSplitWrite is the most that Linux takes in one write().
	MaxSplitWrite = 0x7ffff000
	// longWrite is the length beyond which a split write heeds the backlog. One that cannot be
	// watched ends there, since it may be any number of calls in a row.
	longWrite = 32 << 20
	// defaultPatience stands in for a Piece.Patience of 0.
	defaultPatience = 100 * time.Millisecond

	// A split write is ended once its caller has kept others waiting for so long in all: for a
	// cut, or for its file or its memory. The second must leave time to commit before a fence (R14).
	maxCutDelay = 3 * time.Second
	maxDelay    = 15 * time.Second
	// maxStarved is for how long in all it may keep them waiting while it waits for room itself.
	maxStarved = 8 * time.Second
	// While others wait for a split write, it is looked at again after a pause between these.
	minPause, maxPause = 200 * time.Microsecond, 50 * time.Millisecond
)

// Progress is what can be seen of a write() from outside.
type Progress int

const (
	// Hidden says that looking is of no use, so that silence has to tell.
	Hidden Progress = iota
	// Unclear says that another look may tell.
	Unclear
	// UnderWay says that the call had not returned when the look began.
	UnderWay
	// Returned says that no more pieces will come.
	Returned
)

// Call is one write(). All of its pieces have the same Call, and no other's has.
type Call interface {
	// Progress is called with the host's lock held.
	Progress() Progress
}

// Run is a Call that stands for any number of write() calls in a row, since it takes time to find where one ends.
// It has returned when all of them have. Its methods are called with the host's lock held.
type Run interface {
	Call
	// FindEnd asks for the run to be ended after its present call. Log.ReviewRun follows when more is known.
	FindEnd()
	// LatestCall is Progress. With UnderWay it gives the Piece.Offset at which the present call began. The earlier ones have returned.
	LatestCall() (progress Progress, start uint64)
}

// Sourced is a Call that can be under way, as far as Progress knows, and need no more of its caller's memory.
type Sourced interface {
	// AwaitsSource reports whether another piece will come, whose bytes the kernel does not have yet, since they
	// lie in a mapping of a file. It reports false where it cannot see that.
	AwaitsSource(file realm.Ino) bool
	// RefuseRest makes the call's next piece fail, so that it returns the count of those so far.
	RefuseRest()
}

// Piece describes one request of a write().
type Piece struct {
	Inode  Inode
	Handle Handle
	Caller uint64 // The calling thread.
	Call   Call   // Nil if it is not known.
	Offset uint64
	Bytes  int
	Append bool // The piece goes to the file's end, wherever Offset points.
	More   bool // The write may continue in the handle's next request.
	// Part says that it may too, but that this piece may be committed without the rest.
	Part bool
	// Patience is the silence after which a hidden write clearly won't. It is zero if this piece is probably the last.
	Patience time.Duration
}

// splitWrite is a write() that may continue. A handle has at most one.
type splitWrite struct {
	inode       Inode
	caller      uint64
	call        Call
	start, next uint64 // Its pieces so far lie between these.
	shift       uint64 // How far they lie beyond their Piece.Offset, as an append can. It may wrap around.
	cost        int64  // Their share of their change's.
	// before is what the file's open change was without them. It is nil if they are all of that change.
	before *earlierState
	// tied says that the file has had another change since, so that the pieces cannot be taken out.
	tied bool

	expectsMore bool // The latest piece is unlikely to be the last.
	last        bool // The last piece has been logged, and is about to be answered.
	busy        bool // The next piece has come, so silence means nothing.
	queued      bool // That piece waits for a longer write to end.
	wanted      bool // Somebody waits for its file's lease, or for its memory.
	// recalled is since when another client has waited for that lease, or zero.
	recalled time.Time

	patience time.Duration
	starved  time.Duration // See Log.Starve.
	// These count only the time that the timer was set for, which leaves out a pause of this process.
	silence, cutDelay, delay time.Duration
	pause                    time.Duration // What the timer is set for,
	due                      time.Time     // and when that is over.
	timer                    *time.Timer
}

// progress looks at the write. Of a run, it keeps only the call that is under way.
func (w *splitWrite) progress() Progress {
	if w.call == nil {
		return Hidden
	}
	run, isRun := w.call.(Run)
	if !isRun {
		return w.call.Progress()
	}
	progress, start := run.LatestCall()
	switch start += w.shift; {
	case progress != UnderWay || w.tied:
	case int64(start) >= int64(w.next):
		return Returned
	case int64(start) > int64(w.start):
		w.skipTo(start)
	}
	return progress
}

func (w *splitWrite) findEnd() {
	if run, isRun := w.call.(Run); isRun {
		run.FindEnd()
	}
}

// continuedBy reports whether a piece of the same handle belongs to the write.
func (w *splitWrite) continuedBy(p Piece) bool {
	if _, isRun := w.call.(Run); isRun {
		return p.Call == w.call
	}
	switch {
	case !p.Append && w.next != p.Offset:
		return false
	case p.Call != nil && w.call != nil:
		return p.Call == w.call
	}
	return w.progress() != Returned
}

// PieceArrived must precede any wait for room. A piece that continues no split write shows
// that those of its file are over, since the kernel lets a file have one write() at a time.
func (l *Log) PieceArrived(p Piece) {
	if c := l.cutCalls[p.Inode]; c != nil && c.run != p.Call {
		l.endCutCall(p.Inode, c)
	}
	if w := l.splitWrites[p.Call]; w != nil { // See WriteBack.
		delete(l.splitWrites, p.Call)
		if l.InSplitWrite(p.Handle) {
			l.forgetSplitWrite(p.Handle)
		}
		w.timer.Stop()
		l.beginSplitWrite(p.Handle, &splitWrite{inode: p.Inode, call: p.Call, start: p.Offset, next: p.Offset, tied: true})
	}
	if w := l.splitWrites[p.Handle]; w != nil && w.continuedBy(p) {
		w.busy = true
	} else {
		l.EndSplitWritesTo(p.Inode)
	}
}

// WritePiece is Write for a piece that has arrived. The offset is where it truly goes.
func (l *Log) WritePiece(p Piece, offset uint64, data []byte, copies [][]byte) *Change {
	l.offerTurn(p)
	if p.Part {
		l.keepLeaseFor(p.Inode, p.Call, 0)
	}
	w, patience := l.splitWrites[p.Handle], cmp.Or(p.Patience, defaultPatience)
	if w == nil && !p.More {
		return l.Write(p.Inode, p.Handle, offset, data, copies)
	}
	if w == nil {
		w = &splitWrite{inode: p.Inode, call: p.Call, start: offset, next: offset, before: stateOf(p.Inode)}
		l.beginSplitWrite(p.Handle, w)
	}
	tied, cost := w.tied || offset != w.next, l.open.cost
	w.before.save(p.Inode, offset, offset+uint64(len(data)))
	ch := l.Write(p.Inode, p.Handle, offset, data, copies)
	w.tied, w.cost, w.next = tied, w.cost+l.open.cost-cost, offset+uint64(len(data))
	w.start, w.shift = min(w.start, offset), offset-p.Offset
	w.caller, w.last, w.busy, w.queued = p.Caller, !p.More, false, false
	w.expectsMore = p.Patience > 0
	// The pause that is running began before this piece.
	w.patience, w.silence = patience, max(time.Until(w.due), 0)-w.pause
	return ch
}

func (l *Log) beginSplitWrite(handle Handle, w *splitWrite) {
	w.pause, w.due = defaultPatience, time.Now().Add(defaultPatience)
	w.timer = l.host.After(w.pause, func() { l.review(handle, w) })
	l.splitWrites[handle] = w
}

// WriteBack is Write for bytes from a mapping. If they may include some of a run's, they are committed only with that.
// Until the run has a piece, its split write has the run itself for a handle.
func (l *Log) WriteBack(p Piece, offset uint64, data []byte, copies [][]byte) *Change {
	l.wroteBack = time.Now()
	l.keepWith(p.Inode, p.Call)
	return l.Write(p.Inode, p.Handle, offset, data, copies)
}

// keepWith precedes a change that no cut may follow until a call has returned. That may be nil.
func (l *Log) keepWith(inode Inode, call Call) {
	isNew := call != nil
	for _, w := range l.splitWrites {
		isNew = isNew && w.call != call
	}
	if isNew {
		l.beginSplitWrite(call, &splitWrite{inode: inode, call: call})
	}
}

// PieceAnswered ends the handle's split write, unless another piece may follow.
func (l *Log) PieceAnswered(p Piece, failed bool) {
	w := l.splitWrites[p.Handle]
	if w == nil {
		return
	}
	length := w.next - w.start
	if failed || !p.More || p.Bytes == 0 || length >= MaxSplitWrite || length >= longWrite && w.progress() == Hidden {
		l.EndSplitWrite(p.Handle)
	}
}

// review is a split write's timer.
func (l *Log) review(handle Handle, w *splitWrite) {
	if l.splitWrites[handle] != w {
		return
	}
	// If this process was held up, the next piece may be waiting to be read.
	if (!w.busy || w.queued) && time.Since(w.due) <= defaultPatience/4 {
		w.silence += w.pause
		if w.wanted {
			w.delay += w.pause
		}
	}
	progress := w.progress()
	if l.open.cutWanted && !w.busy && (progress != UnderWay || !l.mayCarry(w)) {
		w.cutDelay += w.pause
	}
	silent := progress == Hidden && !w.busy && w.silence >= w.patience
	if overdue := w.isOverdue(); progress == Returned || silent || overdue || w.cutDelay >= max(maxCutDelay, w.patience) {
		if progress != Returned && !silent && !overdue {
			l.keepLeaseFor(w.inode, w.call, w.delay)
		} else if overdue {
			delete(l.cutCalls, w.inode)
		}
		l.EndSplitWrite(handle)
		return
	}
	pause := defaultPatience
	if w.wanted || l.open.cutWanted {
		pause = min(2*w.pause, maxPause)
	}
	if rest := w.patience - w.silence; progress == Hidden && rest > 0 {
		pause = min(pause, rest)
	}
	w.reviewAfter(pause)
	if l.open.obstacle == w {
		l.Cut()
	}
}

// ReviewRun looks at a run again, without waiting for its timer.
func (l *Log) ReviewRun(run Run) {
	for handle, w := range l.splitWrites {
		if w.call == run && w.progress() == Returned {
			l.EndSplitWrite(handle)
		} else if w.call == run && l.open.obstacle == w {
			l.Cut()
		}
	}
	for inode, c := range l.cutCalls {
		if c.run == run {
			l.reviewCutCall(inode, c)
		}
	}
}

// isOverdue reports whether others have waited too long for the write's file or memory. As a rule only time in which
// its caller was awaited counts. But the stores alone can make a long one outlast a recall.
func (w *splitWrite) isOverdue() bool {
	return w.delay >= maxDelay || w.next-w.start >= longWrite && !w.recalled.IsZero() && time.Since(w.recalled) >= maxDelay
}

func (w *splitWrite) reviewAfter(pause time.Duration) {
	w.pause, w.due = pause, time.Now().Add(pause)
	w.timer.Reset(pause)
}

// hurry follows the beginning of a wait for the write.
func (w *splitWrite) hurry() {
	w.findEnd()
	if rest := time.Until(w.due); rest > maxPause && w.call != nil {
		w.silence += w.pause - rest
		w.reviewAfter(minPause)
	}
}

func (w *splitWrite) want() {
	w.wanted = true
	w.hurry()
}

// settleSplitWrites forgets those that have returned, and gives their files. It stops at the first
// that cannot move behind a cut, and gives that too, since there may be hundreds and a look takes time.
func (l *Log) settleSplitWrites() (ended []Inode, obstacle *splitWrite) {
	for handle, w := range l.splitWrites {
		if w.last {
			return ended, w
		}
		// An msync keeps the run from ending, and the rest of its write-backs would wait for this cut.
		holdsUpWriteBacks := handle == w.call && l.isCutDue()
		if progress := w.progress(); progress == Returned || holdsUpWriteBacks {
			l.forgetSplitWrite(handle)
			ended = append(ended, w.inode)
		} else if progress != UnderWay || !l.mayCarry(w) {
			return ended, w
		}
	}
	return ended, nil
}

func (l *Log) forgetSplitWrite(handle Handle) {
	l.splitWrites[handle].timer.Stop()
	delete(l.splitWrites, handle)
	l.host.Progressed()
}

// EndSplitWrite lets a handle's last write be committed.
func (l *Log) EndSplitWrite(handle Handle) {
	w := l.splitWrites[handle]
	if w == nil {
		return
	}
	l.forgetSplitWrite(handle)
	l.host.SplitWriteEnded(w.inode)
	if l.open.cutWanted {
		l.Cut()
	} else if !l.ended {
		l.CutIfLong()
	}
}

// EndSplitWritesTo follows a request that the kernel cannot send while the file has a write() under way.
func (l *Log) EndSplitWritesTo(inode Inode) {
	l.endSplitWrites(func(w *splitWrite) bool { return w.inode == inode })
}

// EndSplitWritesBy follows any other request from a thread.
func (l *Log) EndSplitWritesBy(caller uint64) {
	l.endSplitWrites(func(w *splitWrite) bool { return w.caller == caller })
}

// EndSplitWrites says that no more pieces will come.
func (l *Log) EndSplitWrites() { l.endSplitWrites(func(*splitWrite) bool { return true }) }

func (l *Log) endSplitWrites(over func(*splitWrite) bool) {
	for handle, w := range l.splitWrites {
		if over(w) {
			l.EndSplitWrite(handle)
		}
	}
}

// SplitWrites returns how many there are.
func (l *Log) SplitWrites() int { return len(l.splitWrites) }

// InSplitWrite reports whether a handle's last write may continue.
func (l *Log) InSplitWrite(handle Handle) bool { return l.splitWrites[handle] != nil }

// FindEnd reports whether a write to a file may continue. If that is a run, it is ended after its present
// call, so that the next call is treated as a new write.
func (l *Log) FindEnd(inode Inode) bool {
	for _, w := range l.splitWrites {
		if w.inode == inode {
			w.findEnd()
			return true
		}
	}
	return l.awaitsCutCall(inode)
}

// SeekGap reports whether no write() to a file may continue. Otherwise it has each run ended after its present call.
// Unlike a cut or a recall, it never ends a write whose caller is slow.
func (l *Log) SeekGap(inode Inode) (found bool) {
	found = true
	for handle, w := range l.splitWrites {
		switch {
		case w.inode != inode:
		case w.progress() == Returned:
			l.EndSplitWrite(handle)
		case handle != w.call: // Otherwise it has only write-backs, and the call's pieces will bring all of its bytes again.
			w.hurry()
			found = false
		}
	}
	if c := l.cutCalls[inode]; c != nil && !c.isOver() {
		c.run.FindEnd()
		return false
	}
	return found
}

// IsInMidCall reports whether a piece that has arrived may continue a write(), whose earlier pieces may have been committed.
func (l *Log) IsInMidCall(inode Inode, handle Handle) bool {
	return l.InSplitWrite(handle) || l.cutCalls[inode] != nil
}

// Starve notes that the next piece of a handle's split write has waited for room at the stores.
// It reports whether the write has kept others waiting for so long that it must fail.
func (l *Log) Starve(handle Handle, waited time.Duration) bool {
	w := l.splitWrites[handle]
	if w == nil || !w.wanted && !l.open.cutWanted {
		return false
	}
	w.starved += waited
	return w.starved >= maxStarved
}

// KeepsLease reports whether a write to a file may continue, so that its lease must stay.
// If so, Host.SplitWriteEnded follows as soon as it can. The argument recalled says that another client waits.
func (l *Log) KeepsLease(inode Inode, recalled bool) (keeps bool) {
	for _, w := range l.splitWrites {
		if w.inode == inode {
			if w.want(); recalled && w.recalled.IsZero() {
				w.recalled = time.Now()
			}
			keeps = true
		}
	}
	return l.awaitsCutCall(inode) || keeps
}

// InMidWrite returns the files for which KeepsLease may be true. Some may come twice.
func (l *Log) InMidWrite() (inodes []Inode) {
	for _, w := range l.splitWrites {
		inodes = append(inodes, w.inode)
	}
	for inode := range l.cutCalls {
		inodes = append(inodes, inode)
	}
	return inodes
}

// EndIfAwaitsSource ends the write() to such a file early, if its next piece needs a page of another file.
func (l *Log) EndIfAwaitsSource(inode, source Inode) {
	var call Call
	if c := l.cutCalls[inode]; c != nil {
		call = c.run
	}
	for _, w := range l.splitWrites {
		if w.inode == inode && !w.busy && w.call != nil {
			call = w.call
		}
	}
	sourced, isSourced := call.(Sourced)
	switch {
	case isSourced && sourced.AwaitsSource(source.Ino()):
		sourced.RefuseRest()
	case isSourced, call == nil, call.Progress() != UnderWay:
		return
	}
	delete(l.cutCalls, inode)
	l.EndSplitWritesTo(inode)
	l.host.SplitWriteEnded(inode)
}
