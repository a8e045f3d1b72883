package client

import (
	"math"
	"slices"
	"sort"

	"github.com/realmfs/realmfs/client/internal/writelog"
	"github.com/realmfs/realmfs/internal/level"
	"github.com/realmfs/realmfs/internal/wire/roster"
)

// A shard sees whole objects and no handles. So only the client can tell it whether a handle has replaced all that an
// earlier writer had finished, which counts as a rewrite, and whether it makes up for what a dead writer has left undone.

// editing is what a handle has done to the contents that it found.
type editing struct {
	left       []span                 // The bytes that it has neither written nor cut off, in order.
	mayRewrite bool                   // What it found was closed.
	isFrame    func(name string) bool // See KnowFrames. It may be nil.
}

// span is the bytes [from, to).
type span struct{ from, to uint64 }

// maxSpansLeft bounds editing.left. A write that would exceed it is not counted.
const maxSpansLeft = 1 << 14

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
	}
	if what.truncates {
		what.to = math.MaxUint64
	}
	replaced := e.replace(what.from, what.to)
	rewrites, renews := replaced && e.mayRewrite, replaced || what.truncates && what.from <= was
	renews = renews || first && (was == 0 || e.isFrame == nil || !e.isFrame(string(n.Record().Name)))
	n.unclosed = true
	told := roster.Level(f.client.router.Cluster()) >= level.Three
	ch.Rewrites, ch.Renews = ch.Rewrites || rewrites && told, ch.Renews || renews || !told
}
