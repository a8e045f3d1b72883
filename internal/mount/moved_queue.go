package mount

import (
	"context"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"github.com/realmfs/realmfs/client"
)

// A lookup moves a dentry only if two locks are free at that moment: the former parent's, and the one for all renames between
// directories. A queue of changes never leaves them free. A rename waits its turn, so a guide (moved.go) then renames the
// directory, from its alias in the former parent to its alias in the new one. The mount answers that without asking anybody.
// The guide's usual lookups follow, and need neither lock to change a name within one parent.

// wayToFormerParent reports false if that has gone, or its shards do not answer.
func (r *request) wayToFormerParent(ctx context.Context) (way []string, found bool) {
	former := r.table.Parent(r.node)
	if former == nil {
		return nil, false
	}
	ctx, cancel := context.WithTimeout(ctx, guidePatience)
	defer cancel()
	way, err := r.wayTo(ctx, former.ID)
	return way, err == nil
}

// renameInto is the guide's rename, given a descriptor of the new parent.
func (f *fileSystem) renameInto(g *guide, parent int, top string, to route) {
	former, err := openWay(top, to.wayBack)
	if err != nil {
		return
	}
	defer unix.Close(former)
	f.moves.mu.Lock()
	g.queued = &to
	f.moves.mu.Unlock()
	err = unix.Renameat(former, g.alias(), parent, g.alias())
	f.endRename(g)
	if err != nil {
		_ = unix.Faccessat(former, g.alias(), unix.F_OK, 0) // The lookup fails, which takes the alias away.
	}
}

// lookupSource gives the guide's rename its source, unless the directory has moved again while that waited.
func (r *request) lookupSource(g *guide, to *route, at place, out *fuse.EntryOut) (answered bool) {
	if at.Dir != r.table.Parent(g.node) {
		return false
	}
	attr, now, err := r.client.StatPlace(r.ctx, g.node.ID, client.Latest)
	if err != nil || now.Dir != to.Dir {
		return false
	}
	if begun, _ := r.table.BeginMove(g.node, at); !begun {
		return false
	}
	r.fillEntry(at, g.node, attr, out)
	r.moves.mu.Lock()
	defer r.moves.mu.Unlock()
	g.hasSource = true
	return true
}

// renameForGuide answers a rename if it is a guide's.
func (f *fileSystem) renameForGuide(in *fuse.RenameIn) (status fuse.Status, answered bool) {
	m, parent := f.moves, f.table.Node(in.Newdir)
	m.mu.Lock()
	defer m.mu.Unlock()
	if in.Newdir != in.NodeId {
		m.renames++
	}
	g := m.guides[in.Pid]
	if g == nil || g.queued == nil {
		return fuse.OK, false
	}
	// A real file can have the alias as its name, and another directory can have taken the new parent's path.
	if !g.hasSource || parent.ID.Ino != g.queued.Dir.Ino || parent.ID.ReadOnly() {
		return fuse.EBUSY, true
	}
	g.renamedTo = parent
	m.shifts.Add(1)
	return fuse.OK, true
}

// endRename follows the return of the guide's rename, since the kernel moves the dentry only after the answer.
func (f *fileSystem) endRename(g *guide) {
	f.moves.mu.Lock()
	defer f.moves.mu.Unlock()
	if g.queued = nil; g.renamedTo != nil {
		f.table.EndMove(g.node, place{Dir: g.renamedTo, Name: g.alias()}, false)
	}
}

func (m *moves) queuedBy(g *guide) *route {
	m.mu.Lock()
	defer m.mu.Unlock()
	return g.queued
}
