package writelog

import (
	"cmp"
	"time"

	"github.com/realmfs/realmfs/internal/realm"
)

// Every close, create and rename waits for all that was written before it. So writers are held
// to a window of unstaged bytes, which is steered by the time that it takes to drain.
const (
	// While the log is shared, the window drains in about sharedDrain. It is shut if one object
	// takes longer, and a stream then stages one write() at a time. See Log.Crowded.
	sharedDrain = 8 * time.Millisecond
	// sharedFor is how long the log counts as shared after a caller has waited for another's writes.
	sharedFor = time.Second

	// A stream that is alone should fill its link, however far away the stores are and however
	// their times vary. So its objects may queue for twice as long as the quickest took in all,
	// within these bounds, and it has at least minWindow.
	minLoneQueue  = 12 * time.Millisecond
	maxLoneQueue  = 50 * time.Millisecond
	minWindow     = 3 << 20
	initialWindow = 8 << 20
	maxWindow     = 32 << 20
)

// backlog measures what has been accepted and is not yet committed.
type backlog struct {
	// dirty is the sum of the costs of all changes in the log. Once it has reached
	// maxDirty, only the rest of a split write finds room.
	dirty, maxDirty int64
	// unstaged is the sum of the bytes of the running jobs. Once it has reached both window
	// and minWindow, only files without a running job find room.
	unstaged int64
	window   int64 // At most maxWindow.
	// quickest is the least time that a whole object has taken since unstaged was last 0, or else 0.
	quickest time.Duration

	heldUp   int       // How many callers are waiting for the writes of another file.
	lastHeld time.Time // When the last of them stopped.
	rested   time.Time // When the latest rest ends that a stream takes for them.
}

func (b *backlog) shared() bool {
	return b.heldUp > 0 || time.Since(b.lastHeld) < sharedFor || time.Since(b.rested) < sharedFor
}

// staged notes the end of a job, and steers the window by how long it took.
func (b *backlog) staged(j *Job) {
	bytes, took := j.bytes, time.Since(j.started)
	if bytes == realm.ObjectSize && j.Write.Preload == nil {
		b.quickest = min(cmp.Or(b.quickest, took), took)
	}
	drain := sharedDrain
	if !b.shared() {
		drain = b.quickest + min(max(2*b.quickest, minLoneQueue), maxLoneQueue)
		b.window = max(b.window, minWindow)
	}
	if b.unstaged >= b.window/2 {
		if took > drain {
			b.window = max(b.window-bytes/2, 0)
		} else {
			b.window = min(b.window+bytes/2, maxWindow)
		}
	}
	b.unstaged -= bytes
	if b.unstaged == 0 {
		b.quickest = 0
	}
}

// NoteWait says that a caller has begun to wait for the log, on behalf of a file or of 0.
// If it is waiting for the writes of another file, the window shuts, and must be earned again.
// The caller must call done when its wait is over.
func (l *Log) NoteWait(own realm.Ino) (done func()) {
	b := &l.backlog
	for ch := range l.Changes() {
		if ch.Inode.Ino() != own {
			b.heldUp, b.window = b.heldUp+1, 0
			return func() { b.heldUp, b.lastHeld = b.heldUp-1, time.Now() }
		}
	}
	return func() {}
}

// HeldUpSince reports whether anybody has waited for the writes of another file after some moment.
func (l *Log) HeldUpSince(t time.Time) bool {
	return l.backlog.heldUp > 0 || l.backlog.lastHeld.After(t)
}

// NoteRest says that a stream begins a rest. If nobody is held up meanwhile, that does not show it to be alone.
func (l *Log) NoteRest(length time.Duration) { l.backlog.rested = time.Now().Add(length) }

// Crowded reports whether one more write to a file would keep others waiting for too long. Unlike
// HasRoom it heeds a window below minWindow. The answer may change after Host.Progressed.
func (l *Log) Crowded(inode Inode) bool {
	return l.backlog.shared() && l.backlog.unstaged >= l.backlog.window && inode.Uncommitted().Staging()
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
	// Split writes that overlap could put off a cut for ever, so new ones wait for it.
	full := l.backlog.dirty >= l.backlog.maxDirty || l.open.cutWanted && (splits || l.open.long())
	// The rest of a split write must not wait for a commit, which waits for it.
	if full && !l.InSplitWrite(author) {
		return false
	}
	// The window holds back the files that fill it, not a frame beside them.
	return l.backlog.unstaged < max(l.backlog.window, minWindow) || !inode.Uncommitted().Staging()
}
