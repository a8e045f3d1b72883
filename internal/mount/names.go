package mount

import (
	"cmp"
	"context"
	"syscall"

	"github.com/hanwen/go-fuse/v2/fuse"

	"github.com/realmfs/realmfs/client"
)

func (f *fileSystem) Mkdir(interrupt <-chan struct{}, in *fuse.MkdirIn, name string, out *fuse.EntryOut) fuse.Status {
	return f.make(interrupt, &in.InHeader, name, client.Spec{Mode: in.Mode | syscall.S_IFDIR, Umask: in.Umask}, out)
}

func (f *fileSystem) Mknod(interrupt <-chan struct{}, in *fuse.MknodIn, name string, out *fuse.EntryOut) fuse.Status {
	return f.make(interrupt, &in.InHeader, name, client.Spec{Mode: in.Mode, Umask: in.Umask, Rdev: in.Rdev}, out)
}

func (f *fileSystem) Symlink(interrupt <-chan struct{}, in *fuse.InHeader, target, name string, out *fuse.EntryOut) fuse.Status {
	return f.make(interrupt, in, name, client.Spec{Mode: syscall.S_IFLNK | 0o777, Target: target}, out)
}

func (f *fileSystem) make(interrupt <-chan struct{}, in *fuse.InHeader, name string, spec client.Spec, out *fuse.EntryOut) fuse.Status {
	r := f.begin(interrupt, in)
	defer r.end()
	if r.waitsUnlocked {
		return r.stale()
	}
	at := place{Dir: r.node, Name: name}
	spec.UID, spec.GID = in.Uid, in.Gid
	r.beganWithLookupOf(at)
	attr, err := f.client.Make(r.ctx, at.ByID(), spec)
	if err == nil {
		r.enter(at, attr, out)
	}
	if err == nil && attr.IsDir() {
		r.noteMadeDir(attr.Node, at)
	}
	return r.status(err)
}

func (f *fileSystem) Link(interrupt <-chan struct{}, in *fuse.LinkIn, name string, out *fuse.EntryOut) fuse.Status {
	r := f.begin(interrupt, &in.InHeader, f.table.Node(in.Oldnodeid))
	defer r.end()
	if r.waitsUnlocked {
		f.relinks.add(linkCall{in.Pid, name})
		return r.stale()
	}
	at := place{Dir: r.node, Name: name}
	r.node = f.table.Node(in.Oldnodeid)
	if err := r.mayLink(); err != nil {
		return r.status(err)
	}
	if err := cmp.Or(r.checkRework(r.node, at), r.noteTakenOut(r.node, at.Dir)); err != nil {
		return r.status(err)
	}
	attr, err := f.client.Link(r.ctx, r.node.ID, at.ByID())
	// A file that has lost its last name may have been replaced, so the kernel must walk again. It
	// does that once, and a caller who has named the file by a descriptor then comes back with it.
	switch walkAgain := f.endLink(linkCall{in.Pid, name}, isGone(err)); {
	case walkAgain:
		return r.stale()
	case isGone(err):
		return fuse.ENOENT
	case err == nil:
		n := r.enter(at, attr, out)
		n.permissions.impose(permissionsOf(out.Attr), 0)
		n.impose(attr, false, &out.Attr)
	}
	return r.status(err)
}

// linkCall has the new name too, so that a thread's next link is not taken for the second try of this one.
type linkCall struct {
	thread uint32
	name   string
}

// endLink reports whether a link that has found something gone is still to have its second try.
func (f *fileSystem) endLink(call linkCall, gone bool) (walkAgain bool) {
	wasSecond := f.relinks.remove(call)
	if wasSecond || !gone {
		return false
	}
	f.relinks.add(call)
	return true
}

func (f *fileSystem) Unlink(interrupt <-chan struct{}, in *fuse.InHeader, name string) fuse.Status {
	return f.remove(interrupt, in, name, false)
}

func (f *fileSystem) Rmdir(interrupt <-chan struct{}, in *fuse.InHeader, name string) fuse.Status {
	return f.remove(interrupt, in, name, true)
}

func (f *fileSystem) remove(interrupt <-chan struct{}, in *fuse.InHeader, name string, dir bool) fuse.Status {
	r := f.begin(interrupt, in, f.nodeAt(in.NodeId, name))
	defer r.end()
	if r.waitsUnlocked {
		return r.stale()
	}
	at := place{Dir: r.node, Name: name}
	if f.tasks.isFixed(at) {
		return fuse.EBUSY
	}
	victim := f.table.Dentry(at)
	r.beganWithLookupOf(at)
	err := r.removing([]*node{at.Dir}, []*dentry{victim}, func(ctx context.Context) error { return f.client.Remove(ctx, at.ByID(), dir) })
	if err == nil {
		f.doubtLinks(victim)
		f.table.Move(victim, place{})
	}
	if err == nil && dir {
		f.table.NoteRemoval(at, in.Pid)
		r.noteMovedDir(victim, place{})
	}
	return r.status(err)
}

// doubtLinks follows the removal of a name, which may be nil. The kernel lowers the link count that it holds, and refuses
// to link a file that seems to have no name. That count can be old if the file is open, since writes cross the answers.
func (f *fileSystem) doubtLinks(removed *dentry) {
	if removed != nil && !removed.Node().ID.IsDir() && f.table.IsOpen(removed.Node()) && f.table.LastAttr(removed.Node()).Nlink > 1 {
		removed.Node().permissions.doubt()
	}
}

func (f *fileSystem) Rename(interrupt <-chan struct{}, in *fuse.RenameIn, oldName, newName string) fuse.Status {
	if status, answered := f.renameForGuide(in); answered {
		return status
	}
	r := f.begin(interrupt, &in.InHeader, f.nodeAt(in.NodeId, oldName), f.nodeAt(in.Newdir, newName))
	defer r.end()
	flags := client.RenameFlags(in.Flags)
	from, to := place{Dir: r.node, Name: oldName}, place{Dir: f.table.Node(in.Newdir), Name: newName}
	if f.tasks.isFixed(from) || f.tasks.isFixed(to) {
		return fuse.EBUSY
	}
	source, target := f.table.Dentry(from), f.table.Dentry(to)
	if flags == 0 && from.ByID() == to.ByID() && f.table.Spare(target) || r.waitsUnlocked {
		return r.stale()
	}
	if err := r.checkRework(f.nodeAt(in.NodeId, oldName), to); err != nil {
		return r.status(err)
	}
	if to.Dir != from.Dir {
		r.noteChangeOf(to.Dir)
		err := r.noteTakenOut(f.nodeAt(in.NodeId, oldName), to.Dir)
		if flags == client.Exchange && err == nil {
			err = r.noteTakenOut(f.nodeAt(in.Newdir, newName), from.Dir)
		}
		if err != nil {
			return r.status(err)
		}
	}
	r.beganWithLookupOf(from)
	rename := func(ctx context.Context) error { return f.client.Rename(ctx, from.ByID(), to.ByID(), flags) }
	if err := r.removing([]*node{from.Dir, to.Dir}, []*dentry{source, target}, rename); err != nil {
		return r.status(err)
	}
	if to.Dir != from.Dir {
		f.moves.shifts.Add(1)
	}
	if flags != client.Exchange {
		from = place{}
		f.doubtLinks(target)
	}
	if flags == 0 {
		f.table.NoteRemoval(to, in.Pid)
	}
	f.table.Move(target, from)
	f.table.Move(source, to)
	r.noteMovedDir(target, from)
	r.noteMovedDir(source, to)
	return fuse.OK
}

func (f *fileSystem) Readlink(interrupt <-chan struct{}, in *fuse.InHeader) ([]byte, fuse.Status) {
	r := f.begin(interrupt, in)
	defer r.end()
	if r.node.ID == madeUp {
		return f.tasks.target(r.node.view), fuse.OK
	}
	target, err := f.client.Readlink(r.ctx, r.node.ID)
	return []byte(target), r.status(err)
}
