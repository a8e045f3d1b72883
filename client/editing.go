package client

import (
	"math"
	"slices"
	"sort"

	"github.com/realmfs/realmfs/client/internal/writelog"
	"github.com/realmfs/realmfs/internal/level"
	"github.com/realmfs/realmfs/internal/wire/roster"
)

// A shard sees whole objects and no handles. So only the client can tell it whether a handle has rewritten what an
// earlier writer had finished or only amended it, and whether it makes up for what a dead writer has left undone.

// editing is what a handle has done to the contents that it found.
type editing struct {
	left       []span                 // The bytes that it has neither written nor cut off, in order.
	found      uint64                 // The size at its first edit.
	replaced   uint64                 // How many of those bytes are not left.
	unfinished bool                   // What it found had a gap, or a writer that died.
	mayRewrite bool                   // What it found was closed, and it has yet to be counted.
	isFrame    func(name string) bool // See KnowFrames. It may be nil.
}

// span is the bytes [from, to).
type span struct{ from, to uint64 }

// maxSpansLeft bounds editing.left. A write that would exceed it is not counted.
const maxSpansLeft = 1 << 14

// maxAmendment has room for a picture's header and its table of lines.
const maxAmendment = 64 << 10

// exceedsAmendment reports whether to change so many bytes is to write the file, and not to amend it.
func (e *editing) exceedsAmendment(bytes uint64) bool { return bytes > min(e.found/2, maxAmendment) }

// reach takes the size that the file has now.
func (e *editing) reach(size uint64) writelog.Reach {
	if e.found == 0 || e.exceedsAmendment(e.replaced+size-min(size, e.found)) {
		return writelog.Writes
	}
	return writelog.Amends
}

// patches returns 1 if the handle has so far overwritten a part of a finished file.
func (e *editing) patches() int32 {
	if !e.mayRewrite || e.unfinished || e.replaced == 0 {
		return 0
	}
	return 1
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
		for _, s := range e.left[i:j] {
			e.replaced += min(s.to, to) - max(s.from, from)
		}
		e.left = slices.Replace(e.left, i, j, ends...)
	}
	return len(e.left) == 0
}

// KnowFrames tells a handle which names are those of frames. One that a dead writer has left
// unfinished stays so until it is truncated or wholly overwritten. For other files, any later writer will do.
func (f *File) KnowFrames(isFrame func(name string) bool) {
	f.client.mu.Lock()
	defer f.client.mu.Unlock()
	f.editing.isFrame = isFrame
}

// edit is a write or a punch of the bytes [from, to), or else a truncation to the size from.
type edit struct {
	from, to  uint64
	truncates bool
}

// describeLocked notes in a change what one edit of a file of the given size means. The handle has yet to count that.
func (f *File) describeLocked(ch *writelog.Change, was uint64, what edit) {
	e, n, first := &f.editing, f.inode, f.writes == 0 && !f.created
	if first && was > 0 {
		e.left, e.mayRewrite = []span{{0, was}}, !n.unclosed
		record := n.Record()
		e.found, e.replaced, e.unfinished = was, 0, record.GetAbandoned() || record.GetGapEnd() > 0 && record.GetAllocated() < was
	}
	counted := e.patches()
	size := max(was, what.to)
	if what.truncates {
		size, what.to = what.from, math.MaxUint64
	}
	replaced := e.replace(what.from, what.to)
	rewrites := e.mayRewrite && replaced
	e.mayRewrite = e.mayRewrite && !rewrites
	renews := replaced || what.truncates && what.from <= was
	renews = renews || first && (was == 0 || e.isFrame == nil || !e.isFrame(string(n.Record().Name)))
	n.unclosed = true
	told := roster.Level(f.client.router.Cluster()) >= level.Three
	ch.Rewrites, ch.Renews = ch.Rewrites || rewrites && told, ch.Renews || renews || !told
	if told {
		ch.Reach = max(ch.Reach, e.reach(size))
		ch.MorePatches += e.patches() - counted
	} else {
		ch.Reach = writelog.Writes
	}
}
