package mount

import (
	"cmp"
	"context"
	"path"
	"slices"
	"strings"
	"syscall"

	"github.com/hanwen/go-fuse/v2/fuse"

	"github.com/realmfs/realmfs/client"
)

// The kernel checks the directories on the path that a caller has walked. This file has the
// checks for what a caller can reach or learn without walking there.

// checkGuards refuses an ancestor's snapshot to a caller who could not reach this
// directory in it by the full path.
func (r *request) checkGuards(snapshot client.Snapshot) error {
	if r.caller.Uid == 0 {
		return nil
	}
	guards, err := r.client.Guards(r.ctx, r.node.ID, snapshot)
	if err == nil && slices.ContainsFunc(guards, func(dir client.Attr) bool { return !mayAccess(r.caller, dir, fuse.X_OK) }) {
		err = syscall.EACCES
	}
	return err
}

// searching keeps a forerunner from telling the caller what a closed directory has.
func (r *request) searching(ctx context.Context) context.Context {
	who := r.caller
	if who.Uid == 0 {
		return ctx
	}
	return client.SearchingIf(ctx, func(dir client.Attr) bool { return mayAccess(who, dir, fuse.X_OK) })
}

// checkInherited is checkGuards for a name in .snap. The kernel keeps no such name, so
// every caller comes here.
func (r *request) checkInherited(ctx context.Context, name string, found client.Node) error {
	mayBeInherited := r.node.ID.ByTime || r.node.ID.SnapDir && strings.HasPrefix(name, "_")
	if !mayBeInherited || found.Snapshot == 0 || r.caller.Uid == 0 {
		return nil
	}
	snapshot, err := r.client.EntryAt(r.searching(ctx), client.Place{Dir: r.node.ID, Name: name})
	if err != nil {
		return err
	} else if snapshot.Sequence != found.Snapshot || cmp.Or(snapshot.Forerunner, r.node.ID.Ino) != found.Ino { // The name has passed to another since.
		return syscall.ENOENT
	}
	inWalk := *r
	inWalk.ctx = ctx
	return inWalk.checkGuards(snapshot)
}

// pathFinder tells which paths from the root a caller could walk, for listings of paths.
type pathFinder struct {
	*request
	searchable map[string]client.Node // Has the zero Node for a path that the caller cannot search.
}

func (r *request) newPathFinder() pathFinder { return pathFinder{r, map[string]client.Node{}} }

// maySearch reports whether the caller may search a directory and all above it.
func (f pathFinder) maySearch(dir string) bool {
	if f.caller.Uid == 0 {
		return true
	}
	node, walked := f.step("/", client.Node{}), "/"
	for name := range strings.FieldsFuncSeq(dir, func(r rune) bool { return r == '/' }) {
		if node.Ino == 0 {
			break
		}
		walked = path.Join(walked, name)
		node = f.step(walked, node)
	}
	return node.Ino != 0
}

// step returns the directory at a path, given its parent. Any error counts as a refusal.
func (f pathFinder) step(dir string, parent client.Node) client.Node {
	node, known := f.searchable[dir]
	if known {
		return node
	}
	var attr client.Attr
	var err error
	if dir == "/" {
		attr, err = f.client.Stat(f.ctx, client.Root, client.Latest)
	} else {
		attr, err = f.client.Lookup(f.ctx, client.Place{Dir: parent, Name: path.Base(dir)})
	}
	if err == nil && mayAccess(f.caller, attr, fuse.X_OK) {
		node = attr.Node
	}
	f.searchable[dir] = node
	return node
}

// mayPlant reports whether the caller may give a name in a directory to a clone, which keeps
// the owner of its source. Programs trust what they find in a sticky directory by its owner.
// A file could be renamed into one from anywhere, so for another user's file Linux's rule
// for hard links (fs.protected_hardlinks) holds in every directory.
func mayPlant(who requester, source, dir client.Attr) bool {
	switch {
	case who.Uid == 0 || who.Uid == source.UID:
		return true
	case dir.Mode&syscall.S_ISVTX != 0 && who.Uid != dir.UID:
		return false
	case source.IsDir():
		return true
	}
	const setgidProgram = syscall.S_ISGID | syscall.S_IXGRP
	return source.Mode&(syscall.S_IFMT|syscall.S_ISUID) == syscall.S_IFREG && source.Mode&setgidProgram != setgidProgram &&
		mayAccess(who, source, fuse.R_OK|fuse.W_OK)
}
