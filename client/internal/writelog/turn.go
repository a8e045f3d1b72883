package writelog

import (
	"slices"
	"time"
)

// Saves that overlap on one mount are much dearer than saves in a row. Interleaved writes must be committed in
// one step, often across shards (P2), and each create or rename cuts the other frames in two.
//
// So a file that is being written from empty has the turn, for as long as a small frame takes. Meanwhile other
// saves wait with their first write or truncation, and operations wait for the cut that its close will bring. That only orders
// calls that have not returned, so no promise depends on it. journal/taking-turns.md has the measurements.

const (
	// A turn ends once its file has had no write for turnSilence, and after maxTurn or maxTurnBytes at the latest.
	turnSilence  = 2 * time.Millisecond
	maxTurn      = 15 * time.Millisecond
	maxTurnBytes = 2 << 20
	// maxTurnWait bounds a file's wait in line.
	maxTurnWait = 50 * time.Millisecond
	// A turn that ends too soon costs several commits. So where a commit takes longer than quickCommit,
	// as on a busy machine, those three times grow in proportion, by a factor of up to maxSlowness.
	quickCommit = 750 * time.Microsecond
	maxSlowness = 4
)

type turn struct {
	inode  Inode
	handle Handle
	caller uint64 // 0 if it is not known.
	began  time.Time
	latest time.Time // Of its file's last piece.
	timer  *time.Timer
}

// noteCommitTime keeps a moving average, which soon forgets an outage.
func (l *Log) noteCommitTime(took time.Duration) {
	l.commitTime += (min(took, maxSlowness*quickCommit) - l.commitTime) / 4
}

func (l *Log) scaled(limit time.Duration) time.Duration {
	return time.Duration(float64(limit) * max(float64(l.commitTime)/float64(quickCommit), 1))
}

// MaxTurnWait returns for how long a change should heed MustAwaitTurn.
func (l *Log) MaxTurnWait() time.Duration { return l.scaled(maxTurnWait) }

// offerTurn precedes the logging of a piece. Only the kernel's writes get turns, since the library's follow each other in microseconds.
func (l *Log) offerTurn(p Piece) {
	if _, isRun := p.Call.(Run); isRun && p.More {
		l.BeginTurn(p.Inode, p.Handle, p.Caller)
	}
	if l.turn != nil && l.turn.inode == p.Inode {
		l.turn.latest = time.Now()
	}
}

// BeginTurn gives the turn to a file that is empty, if it is free.
func (l *Log) BeginTurn(inode Inode, handle Handle, caller uint64) {
	if l.turn != nil || l.open.cutWanted || Size(inode) > 0 {
		return
	}
	t := &turn{inode: inode, handle: handle, caller: caller, began: time.Now()}
	t.timer = l.host.After(l.scaled(turnSilence), func() { l.reviewTurn(t) })
	l.turn = t
}

func (l *Log) reviewTurn(t *turn) {
	switch {
	case l.turn != t:
	case time.Since(t.latest) >= l.scaled(turnSilence) || time.Since(t.began) >= l.scaled(maxTurn) || Size(t.inode) > maxTurnBytes:
		l.EndTurn(t.inode)
	default:
		t.timer.Reset(l.scaled(turnSilence))
	}
}

// turnPutsOffCut is false if the file's run has ended, as it has when an operation is on that very file.
func (l *Log) turnPutsOffCut() bool {
	t := l.turn
	return t != nil && !l.open.cutWanted && l.InSplitWrite(t.handle) && l.splitWrites[t.handle].progress() != Returned
}

// MustAwaitTurn reports whether a change that begins a save should wait for Host.Progressed. If so, its file is in line,
// and the caller must ask again or call LeaveLine. Any other change to another file ends the turn, and so does one by the turn's own thread.
func (l *Log) MustAwaitTurn(inode Inode, caller uint64, beginsSave bool) bool {
	t := l.turn
	isAnothers := t != nil && t.inode != inode
	isBehind := t == nil && len(l.line) > 0 && l.line[0] != inode
	if beginsSave && (isBehind || isAnothers && (caller == 0 || caller != t.caller)) {
		if !slices.Contains(l.line, inode) {
			l.line = append(l.line, inode)
		}
		return true
	}
	if l.LeaveLine(inode); isAnothers {
		l.EndTurn(t.inode)
	}
	return false
}

// LeaveLine says that a file no longer waits for a turn, if it did.
func (l *Log) LeaveLine(inode Inode) {
	if i := slices.Index(l.line, inode); i >= 0 {
		l.line = slices.Delete(l.line, i, i+1)
		l.host.Progressed()
	}
}

// EndTurn ends a file's turn, if it has it, and makes the cut that has been put off.
func (l *Log) EndTurn(inode Inode) {
	if l.turn == nil || l.turn.inode != inode {
		return
	}
	if l.forgetTurn(); len(l.open.followers) > 0 {
		l.Cut()
	}
}

func (l *Log) forgetTurn() {
	if l.turn != nil {
		l.turn.timer.Stop()
		l.turn = nil
		l.host.Progressed()
	}
}
