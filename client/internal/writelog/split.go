package writelog

import (
	"cmp"
	"time"
)

// The kernel sends a long write() in pieces, and does not mark the last. A snapshot should
// hold all of the write or none. So from a piece that may not be the last until the write
// is known to be over, it is a split write, and the log is not cut.

const (
	// MaxSplitWrite is the length at which a split write ends, whether more follows or not.
	MaxSplitWrite = 32 << 20
	// defaultPatience stands in for a Piece.Patience of 0.
	defaultPatience = 100 * time.Millisecond
)

// Piece describes one request of a write().
type Piece struct {
	Inode  Inode
	Handle Handle
	Caller uint64 // The calling thread.
	Offset uint64
	Bytes  int
	Append bool // The piece goes to the file's end, wherever Offset points.
	More   bool // The write may continue in the handle's next request.
	// Patience is the silence after which it clearly won't.
	Patience time.Duration
}

// splitWrite is a write() that may continue. A handle has at most one.
type splitWrite struct {
	inode  Inode
	caller uint64
	next   uint64 // Where the next piece would start.
	bytes  int    // Of its pieces so far.
	// busy says that the next piece has come and waits for room, so silence means nothing.
	busy bool
	// due is when silence ends it. The timer fires no later than that.
	due      time.Time
	patience time.Duration
	timer    *time.Timer
}

// PieceArrived must precede any wait for room. A piece that continues no split write shows
// that those of its file are over, since the kernel lets a file have one write() at a time.
func (l *Log) PieceArrived(p Piece) {
	if w := l.splitWrites[p.Handle]; w != nil && (p.Append || w.next == p.Offset) {
		w.busy = true
	} else {
		l.EndSplitWritesTo(p.Inode)
	}
}

// PieceLogged must follow Write, before any cut, with the offset at which the piece was put.
func (l *Log) PieceLogged(p Piece, offset uint64) {
	if !p.More {
		return
	}
	w, patience := l.splitWrites[p.Handle], cmp.Or(p.Patience, defaultPatience)
	if w == nil {
		w = &splitWrite{inode: p.Inode}
		w.timer = l.host.After(patience, func() { l.expire(p.Handle, w) })
		l.splitWrites[p.Handle] = w
	} else if patience < w.patience {
		w.timer.Reset(patience)
	}
	w.caller, w.next, w.bytes = p.Caller, offset+uint64(p.Bytes), w.bytes+p.Bytes
	w.patience, w.due, w.busy = patience, time.Now().Add(patience), false
}

// PieceAnswered ends the handle's split write, unless another piece may follow.
func (l *Log) PieceAnswered(p Piece, failed bool) {
	if w := l.splitWrites[p.Handle]; w != nil && (failed || !p.More || p.Bytes == 0 || w.bytes >= MaxSplitWrite) {
		l.EndSplitWrite(p.Handle)
	}
}

func (l *Log) expire(handle Handle, w *splitWrite) {
	switch late := time.Since(w.due); {
	case l.splitWrites[handle] != w:
	case late < 0:
		w.timer.Reset(-late)
	case w.busy || late > defaultPatience/4:
		// If this process was held up, the next piece may be waiting to be read.
		w.due = time.Now().Add(defaultPatience)
		w.timer.Reset(defaultPatience)
	default:
		l.EndSplitWrite(handle)
	}
}

// EndSplitWrite lets a handle's last write be committed.
func (l *Log) EndSplitWrite(handle Handle) {
	w := l.splitWrites[handle]
	if w == nil {
		return
	}
	w.timer.Stop()
	delete(l.splitWrites, handle)
	l.host.SplitWriteEnded(w.inode)
	if l.open.cutWanted {
		l.Cut()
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

// HasSplitWrite reports whether a write to a file may continue. Its lease must stay meanwhile.
func (l *Log) HasSplitWrite(inode Inode) bool {
	for _, w := range l.splitWrites {
		if w.inode == inode {
			return true
		}
	}
	return false
}
