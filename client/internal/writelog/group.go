package writelog

import "slices"

// When frames are written side by side, each close and each operation cuts all the others in two. Every piece builds on
// the one before it, so the cuts are staged and committed one after another, as a rule across shards. If they come faster
// than that, the queue grows, saves last longer, and still more of them overlap.
//
// So while a piece of a frame is in the queue, that frame is not cut again. All who ask meanwhile share the next cut. They
// would have had to wait for that piece anyway. journal/group-commit.md has the measurements.

// requestCut makes a cut, now or once the queue has moved on.
func (l *Log) requestCut() {
	open := &l.open
	mayWait := !open.cutWanted && !slices.ContainsFunc(open.followers, (*Entry).Orphaned)
	if open.awaitsQueue = mayWait && slices.ContainsFunc(open.changes, (*Change).continuesQueuedFrame); !open.awaitsQueue {
		l.Cut()
	}
}

// Orphan is Entry.Orphan for one that is in the log. Later writes would overtake it while its cut is put off.
func (l *Log) Orphan(e *Entry) {
	if e.Orphan(); e.orphaned && slices.Contains(l.open.followers, e) {
		l.Cut()
	}
}

// continuesQueuedFrame reports whether an open change lengthens a small file that has a change in the queue.
func (ch *Change) continuesQueuedFrame() bool {
	return len(*ch.Inode.Uncommitted()) > 1 && ch.Size > ch.Before && ch.Size <= maxTurnBytes
}
