package writelog

import (
	"slices"
	"time"
)

// An operation must follow the writes that were issued before its system call began (P2). It need not follow those that
// came while that call was looking up its names. They are as a rule the start of another frame, and the operation would
// keep its directory locked until that frame is committed. journal/order-of-calls.md has the measurements.

// Insert is Append for an operation whose call had begun by a given time. It goes ahead of the changes that were begun after that.
func (l *Log) Insert(e *Entry, begun time.Time) {
	isEarlier := func(ch *Change) bool { return !ch.began.After(begun) }
	mustFollow := func(other *Entry) bool { return other.orphaned || slices.ContainsFunc(other.Changes, isEarlier) }
	// The bytes of a write-back were stored to their mapping at an unknown time.
	if !l.wroteBack.Before(begun) || slices.ContainsFunc(l.open.changes, isEarlier) || slices.ContainsFunc(l.open.followers, mustFollow) {
		l.Append(e)
		return
	}
	at := len(l.queue)
	for i, other := range slices.Backward(l.queue) {
		if mustFollow(other) {
			break
		} else if other.ordered() {
			at = i
		}
	}
	l.queue = slices.Insert(l.queue, at, e)
	l.backlog.noteWaiter()
	l.Dispatch()
}
