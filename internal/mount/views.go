package mount

import (
	"cmp"
	"context"
	"maps"
	"path"
	"slices"
	"syscall"

	"github.com/hanwen/go-fuse/v2/fuse"

	"github.com/realmfs/realmfs/client"
	"github.com/realmfs/realmfs/internal/acl"
	"github.com/realmfs/realmfs/internal/realm"
)

// 'realmfs pin' binds snapshots at their directories' usual paths. The kernel drops a bind when it finds that a name above
// it has changed, and any client can change a live name. So the mount makes up directories whose names never change:
//
//   - A view belongs to one task. It has mount points, symbolic links and the directories on the way to them. Other names
//     in it are those of a real directory, its backing, or are refused if it has none.
//   - A gate belongs to one user, and is in no listing. It has the tops of that user's views, and the pinned directories.
//     Those keep their names from task to task, and so do the kernel's caches below them.

// madeUp is the ID of what has no backing. No shard has such an inode, and the client refuses every change to it.
var madeUp = client.Node{Snapshot: 1, Ino: uint64(realm.DirIno(realm.Timeline, 1))}

// exists is for pruning, which takes away the names of what does not. A view's name must stay, even
// if its backing has been removed, or a task loses the binds below it.
func (f *fileSystem) exists(ctx context.Context, n *node) bool {
	return n.view != nil || f.client.Exists(ctx, n.ID)
}

// view is a directory or a link in a task's view. One without a task is a gate.
type view struct {
	task     *task
	path     string      // As the task sees it.
	attr     client.Attr // What it shows if it has no backing. If that is in a snapshot, users must pass this too.
	target   []byte      // Of a link.
	children map[string]*view
	guards   []acl.File // See view_guards.go.
	way      []wayStep  // Of a live view's top. See view_places.go.
	rollback uint64     // The number of the last one that a use of a live view has met. See rolled_back_tasks.go.
	isBacked bool       // The view's top has a backing. It never changes.
}

func newView(t *task, at string) *view {
	return &view{task: t, path: at, attr: client.Attr{Node: madeUp, Mode: syscall.S_IFDIR | 0o555, Links: 1}, children: map[string]*view{}}
}

// child returns the entry of that name, which it adds if need be.
func (v *view) child(name string) *view {
	if v.children[name] == nil {
		v.children[name] = newView(v.task, path.Join(v.path, name))
		v.children[name].isBacked = v.isBacked
	}
	return v.children[name]
}

// entriesFor returns what a path below the view counts as. Each of its directories keeps its whole path.
func (v *view) entriesFor(names []string, target []byte) int {
	length, entries := len(v.path), len(target)/entryBytes
	for _, name := range names {
		length += 1 + len(name)
		entries += 1 + length/entryBytes
	}
	return entries
}

// viewEntry returns what has been added to a directory under a name, and whether more lies below that. Its view is nil if nothing has.
func (all *tasks) viewEntry(at place) (entry source, isOnTheWay bool) {
	if at.Dir.view == nil {
		return source{}, false
	}
	all.mu.Lock()
	defer all.mu.Unlock()
	child := at.Dir.view.children[at.Name]
	if child == nil {
		return source{}, false
	}
	return source{child.attr, child}, len(child.children) > 0
}

func (all *tasks) target(link *view) []byte {
	all.mu.Lock()
	defer all.mu.Unlock()
	return link.target
}

// isFixed reports whether a name is made up, so that nobody may remove or replace it.
func (all *tasks) isFixed(at place) bool {
	_, isGate := all.gateOwner(at.Name)
	entry, _ := all.viewEntry(at)
	return isGate || entry.view != nil
}

// lookupForTask answers a lookup unless the name is an ordinary one.
func (r *request) lookupForTask(at place, out *fuse.EntryOut) (status fuse.Status, answered bool) {
	dir := at.Dir.view
	if uid, isGate := r.tasks.gateOwner(at.Name); isGate {
		attr := client.Attr{Node: madeUp, Mode: syscall.S_IFDIR | syscall.S_IXUSR, UID: uid, Links: 1}
		r.enterFixed(at, source{attr, &view{attr: attr}}, out)
		return fuse.OK, true
	} else if at.Name == realm.SnapDir && at.Dir.ID.Snapshot != 0 && at.Dir.ID != madeUp {
		return r.refuseSnapDir(), true
	} else if dir == nil {
		return fuse.OK, false
	}
	if dir.task == nil {
		entry, found := r.tasks.source(dir.attr.UID, cmp.Or(r.table.Parent(at.Dir), at.Dir), at)
		if !found {
			return fuse.EACCES, true
		}
		r.enterFixed(at, entry, out)
		return fuse.OK, true
	}
	entry, isOnTheWay := r.tasks.viewEntry(at)
	switch hasBacking := at.Dir.ID != madeUp; {
	case entry.view == nil && hasBacking:
		status = r.checkPlace()
		return status, !status.Ok()
	case entry.view == nil:
		r.refuse(at.Dir, at.Name)
		return fuse.EACCES, true
	case isOnTheWay && hasBacking:
		if attr, err := r.client.Lookup(r.ctx, at.ByID()); err == nil && attr.IsDir() {
			entry.attr = attr
		} else if err != nil && client.Errno(err) != syscall.ENOENT {
			return r.status(err), true
		}
	}
	r.enterFixed(at, entry, out)
	return fuse.OK, true
}

// enterFixed gives the same node for as long as the kernel knows it, since another would drop the binds below.
func (f *fileSystem) enterFixed(at place, entry source, out *fuse.EntryOut) {
	if known := f.table.Dentry(at); known == nil || !f.enterSecret(known.Node(), out) {
		n := f.table.EnterOnce(at, entry.attr)
		if n.view = entry.view; n.view != nil {
			n.task.Store(n.view.task)
		}
		f.fillEntry(at, n, entry.attr, out)
		if n.ID == madeUp { // Programs tell directories apart by their numbers.
			out.Ino = n.Number
			f.table.Tell(n, out.Attr)
		}
	}
	out.SetEntryTimeout(forever)
}

// addViewEntries completes the listing of a view's backing with the names that only the view has.
func (l *listing) addViewEntries(all *tasks, dir *view) {
	kinds := map[string]uint32{}
	all.mu.Lock()
	for name, child := range dir.children {
		kinds[name] = child.attr.Mode & syscall.S_IFMT
	}
	all.mu.Unlock()
	for index := range l.entries {
		delete(kinds, l.entry(index).Name)
	}
	for _, name := range slices.Sorted(maps.Keys(kinds)) {
		l.add(name, madeUp, kinds[name])
	}
}

// kindOf returns the type of an entry of a directory's listing. A view may have a link in the place of its backing's directory, or the reverse.
func (all *tasks) kindOf(dir *node, e client.Entry) uint32 {
	if entry, _ := all.viewEntry(place{Dir: dir, Name: e.Name}); entry.view != nil {
		return entry.attr.Mode & syscall.S_IFMT
	}
	return e.Type
}

// refusesListing is true of a made-up directory, since a listing of only some of the real one's names would hide the others
// in silence. The exception is on the way to a mount point, and is absent from the backing above, so it has no others.
func (r *request) refusesListing(n *node) bool {
	if n.ID != madeUp {
		return false
	}
	r.tasks.mu.Lock()
	isWhole := n.view.isBacked && len(n.view.children) > 0
	r.tasks.mu.Unlock()
	if !isWhole && n.view.task != nil {
		r.refuse(n, "")
	}
	return !isWhole
}

// list returns a page of the request's directory, without the names that a view adds.
func (r *request) list(after string, attrs bool) (client.Page, error) {
	if r.node.ID == madeUp {
		return client.Page{Dir: client.Attr{Node: madeUp}, Parent: madeUp}, nil
	}
	return r.client.ListNames(r.ctx, r.node.ID, after, 0, attrs)
}

// viewsAbove returns the directories of views that the kernel has a directory under, by their backings' numbers.
func (f *fileSystem) viewsAbove(dir *node) map[uint64]*node {
	views := map[uint64]*node{}
	for depth := 0; dir != nil && depth <= realm.MaxDepth; dir, depth = f.table.Parent(dir), depth+1 {
		if dir.view != nil {
			views[dir.ID.Ino] = dir
		}
	}
	return views
}
