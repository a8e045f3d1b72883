package save

import (
	"errors"
	"math"
	"slices"
	"sort"
	"syscall"

	"github.com/realmfs/realmfs/client/internal/writelog"
)

// A shard sees whole objects and no handles. So only the client can tell it whether a handle has patched or rewritten
// what an earlier writer had closed, and whether it makes up for what a dead writer has left undone.

// editing is what a handle has done to the contents that it found.
type editing struct {
	left       []span // The bytes that it has neither written nor cut off, in order.
	changed    bool   // It has written, punched or resized.
	mayRewrite bool   // What it found was closed, and it has yet to replace all of that.
	refused    bool   // It has left the file unfinished for a refusal, and has not rewritten that since.
}

// span is the bytes [from, to).
type span struct{ from, to uint64 }

// maxSpansLeft bounds editing.left. A write that would exceed it is not counted.
const maxSpansLeft = 1 << 14

// patches returns 1 if the handle has changed closed contents, and has so far kept a part of them.
func (e *editing) patches() int32 {
	if e.mayRewrite && e.changed {
		return 1
	}
	return 0
}

// replace takes the bytes [from, to) out of those that are left, and reports whether they were the last.
func (e *editing) replace(from, to uint64) bool {
	i := sort.Search(len(e.left), func(i int) bool { return e.left[i].to > from })
	j := sort.Search(len(e.left), func(j int) bool { return e.left[j].from >= to })
	if i >= j {
		return false
	}
	ends := slices.DeleteFunc([]span{{e.left[i].from, from}, {to, e.left[j-1].to}}, func(s span) bool { return s.from >= s.to })
	if len(e.left)-(j-i)+len(ends) <= maxSpansLeft {
		e.left = slices.Replace(e.left, i, j, ends...)
	}
	return len(e.left) == 0
}

// KnowFrames is described at client.Client.
func (c *Committer) KnowFrames(isFrame, counts func(name string) bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.isFrame, c.counts = isFrame, counts
}

// edit is a write or a punch of the bytes [from, to), or else a truncation to the size from.
type edit struct {
	from, to  uint64
	truncates bool
}

// describeLocked notes in a change what one edit of a file of the given size means. The handle has yet to count that.
func (f *File) describeLocked(ch *writelog.Change, was uint64, what edit) {
	c, e, n, first := f.committer, &f.editing, f.inode, f.writes == 0 && !f.created
	if first && was > 0 {
		e.left, e.mayRewrite = []span{{0, was}}, n.unclosedBy == nil
	}
	counted := e.patches()
	empties := what.truncates && what.from == 0
	e.changed = e.changed || !what.truncates || what.from != was
	if what.truncates {
		what.to = math.MaxUint64
	}
	replaced := e.replace(what.from, what.to)
	rewrites := e.mayRewrite && replaced
	renews := replaced || first && (was == 0 || c.isFrame == nil || !c.isFrame(string(n.Record().Name)))
	renews = empties || renews && !e.refused
	e.mayRewrite, e.refused = e.mayRewrite && !rewrites, e.refused && !renews
	if n.unclosedBy == nil || empties {
		n.unclosedBy = f
	}
	ch.Rewrites, ch.Renews = ch.Rewrites || rewrites, ch.Renews || renews
	ch.Restarts = ch.Restarts || empties && !first && f.restarts == n.restarts
	ch.MorePatches += e.patches() - counted
}

// noteCloseLocked lets the contents count as finished, unless it is another handle that is still writing them.
func (f *File) noteCloseLocked() {
	if f.inode.unclosedBy == f {
		f.inode.unclosedBy = nil
	}
}

// AdoptRestart says that the handle's own program has just emptied the file by other means. So its death still leaves that unfinished.
func (f *File) AdoptRestart() {
	f.committer.mu.Lock()
	defer f.committer.mu.Unlock()
	f.restarts = f.inode.restarts
}

// noteRefusalLocked leaves a file unfinished if an error is the refusal of a change, since its writer may close it all the same.
func (f *File) noteRefusalLocked(err error) {
	c, n, e := f.committer, f.inode, &f.editing
	// These refuse a whole handle. Unless that has begun, the file may be another writer's.
	isStopped := errors.Is(err, errTaskFailed) || errors.Is(err, syscall.ETIMEDOUT) || errors.Is(err, syscall.EBUSY)
	if (isRefusal(err) || isStopped && f.writes > 0) && !e.refused && f.writable && f.checkLocked() == nil && (c.counts == nil || c.counts(string(n.Record().Name))) {
		e.refused = true
		f.beginAbandonLocked()
	}
}

// refuseSize is for a change that would exceed the largest size of a file. It takes Committer.mu.
func (f *File) refuseSize() error {
	f.committer.mu.Lock()
	defer f.committer.mu.Unlock()
	f.noteRefusalLocked(syscall.EFBIG)
	return syscall.EFBIG
}
