package writelog

import "time"

// A write() may have to be committed in parts: if it has kept a cut waiting for too long, or if each of its pieces must be
// confirmed. Its file's lease stays until the call has returned all the same, or another client could append between two parts.

// cutCall is such a write().
type cutCall struct {
	run Run
	// left is for how much longer others may be kept waiting for the lease. It counts only the time that the timer was set for.
	left  time.Duration
	timer *time.Timer // Nil until somebody waits.
}

// keepLeaseFor notes that a call goes on, though its pieces so far may be committed.
func (l *Log) keepLeaseFor(inode Inode, call Call, waited time.Duration) {
	if run, isRun := call.(Run); isRun && l.cutCalls[inode] == nil {
		l.cutCalls[inode] = &cutCall{run: run, left: maxDelay - waited}
	}
}

func (c *cutCall) isOver() bool {
	progress := c.run.Progress()
	return progress == Returned || progress == Hidden
}

// awaitsCutCall reports whether a file's lease must stay for one. If so, Host.SplitWriteEnded follows.
func (l *Log) awaitsCutCall(inode Inode) bool {
	c := l.cutCalls[inode]
	if c == nil || c.isOver() {
		if c != nil && c.timer == nil {
			delete(l.cutCalls, inode)
		}
		return false
	}
	if c.run.FindEnd(); c.timer == nil {
		c.timer = l.host.After(maxPause, func() {
			if c.left -= maxPause; l.cutCalls[inode] == c {
				c.timer.Reset(maxPause)
				l.reviewCutCall(inode, c)
			}
		})
	}
	return true
}

func (l *Log) reviewCutCall(inode Inode, c *cutCall) {
	if c.left > 0 && !c.isOver() {
		c.run.FindEnd()
		return
	}
	l.endCutCall(inode, c)
}

func (l *Log) endCutCall(inode Inode, c *cutCall) {
	delete(l.cutCalls, inode)
	if c.left <= 0 {
		l.EndSplitWritesTo(inode) // Or its next part could keep the lease until the session is fenced (R14).
	}
	l.host.SplitWriteEnded(inode)
}
