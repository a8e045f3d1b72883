package client

import (
	"github.com/realmfs/realmfs/client/internal/writelog"
	"github.com/realmfs/realmfs/internal/level"
	"github.com/realmfs/realmfs/internal/wire/roster"
)

// A shard sees whole objects and no handles. So only the client can tell it whether a change begins to replace what an
// earlier writer has finished, which counts as a rewrite, and whether it makes up for what a dead writer has left undone.

// editing is what a handle has done to the contents that it found.
type editing struct {
	found   uint64 // The file's size before the handle's first change, less what it has cut off.
	covered uint64 // It has written all bytes before this one.
	// mayRewrite says that what it found was closed, and that it has yet to replace any of that.
	mayRewrite bool
	isFrame    func(name string) bool // See KnowFrames. It may be nil.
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
	if first {
		e.found, e.mayRewrite = was, !n.unclosed
	}
	rewrites, renews := e.mayRewrite && what.from < e.found, what.truncates && what.from <= was
	if what.truncates {
		e.found = min(e.found, what.from)
	} else if what.from <= e.covered {
		renews, e.covered = e.covered < e.found && e.found <= what.to, max(e.covered, what.to)
	}
	renews = renews || first && (e.isFrame == nil || !e.isFrame(string(n.Record().Name)))
	e.mayRewrite, n.unclosed = e.mayRewrite && !rewrites, true
	told := roster.Level(f.client.router.Cluster()) >= level.Three
	ch.Rewrites, ch.Renews = ch.Rewrites || rewrites && told, ch.Renews || renews || !told
}
