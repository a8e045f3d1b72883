package writelog

import "time"

// backlog measures what has been accepted and is not yet committed.
type backlog struct {
	// dirty is the sum of the costs of all changes in the log. Once it has reached
	// maxDirty, apart from the longest split write, only the rest of a split write finds room.
	dirty, maxDirty int64
	// unstaged is the sum of the bytes of the running jobs. Once it has reached window,
	// only files without a running job find room.
	unstaged int64
	window   window
	// arriving is the sum of the footprints of the jobs whose writes may yet reach a store.
	arriving int64
}

// noteWaiter follows the logging of an entry whose caller waits.
func (b *backlog) noteWaiter() {
	if b.unstaged >= minWindow {
		b.window.waitedFor = time.Now()
	}
}

func (l *Log) charge(cost int64) {
	l.open.cost += cost
	l.backlog.dirty += cost
}

// DirtyBytes returns the cost of all uncommitted changes.
func (l *Log) DirtyBytes() int64 { return l.backlog.dirty }

// HasRoom reports whether a handle may log a change now. If not, its caller should ask again
// after Host.Progressed. The argument splits says that the change may begin a split write.
func (l *Log) HasRoom(inode Inode, author Handle, splits bool) bool {
	// One write() may be larger than the whole backlog, and must not stop all others.
	longest := l.longestSplitWrite()
	full := l.backlog.dirty-longest.cost >= l.backlog.maxDirty
	if w := l.splitWrites[author]; w != nil {
		// The rest of a split write must not wait for a commit, which may wait for it.
		if w.queued = full && w.cost < longest.cost && w.next-w.start >= longWrite && !l.open.cutWanted; w.queued {
			longest.want()
			return false
		}
	} else if full {
		for _, other := range l.splitWrites {
			if other != longest {
				other.want()
			}
		}
		return false
	} else if l.open.cutWanted && (splits || l.open.long()) {
		return false // Split writes that overlap could put off a cut for ever, so new ones wait for it.
	}
	// The window holds back the files that fill it, not a frame beside them.
	return l.backlog.unstaged < l.backlog.window.bytes || !inode.Uncommitted().Staging()
}

// longestSplitWrite returns an empty one if there is none.
func (l *Log) longestSplitWrite() *splitWrite {
	longest := &noSplitWrite
	for _, w := range l.splitWrites {
		if w.cost > longest.cost {
			longest = w
		}
	}
	return longest
}

var noSplitWrite splitWrite

// StepIsFull reports whether a handle's change must wait for a cut that a split write has put off.
// It is the part of HasRoom that can never be waived.
func (l *Log) StepIsFull(author Handle) bool {
	return l.open.cutWanted && l.open.long() && !l.InSplitWrite(author)
}
