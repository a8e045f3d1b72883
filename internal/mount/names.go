package mount

import (
	"cmp"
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
	at := f.operand(in.Pid, in.NodeId, name)
	r := f.begin(interrupt, in, at.node)
	defer r.end()
	if f.tasks.isFixed(at.place) {
		return fuse.EBUSY
	} else if r.waitsUnlocked || at.isGuess && !r.isLastTry {
		return r.stale()
	}
	victim := f.dentryOf(at)
	r.beganWithLookupOf(at.place)
	if err := r.removeName(at, dir); err != nil {
		return r.status(err)
	}
	f.doubtLinks(victim)
	f.table.Remove(victim)
	r.noteMovedDir(victim, place{})
	return fuse.OK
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
	from, to := f.operand(in.Pid, in.NodeId, oldName), f.operand(in.Pid, in.Newdir, newName)
	r := f.begin(interrupt, &in.InHeader, from.node, to.node)
	defer r.end()
	if f.tasks.isFixed(from.place) || f.tasks.isFixed(to.place) {
		return fuse.EBUSY
	}
	flags, source, target := client.RenameFlags(in.Flags), f.dentryOf(from), f.dentryOf(to)
	if flags == 0 && f.wouldKillItself(from, to) || r.waitsUnlocked || (from.isGuess || to.isGuess) && !r.isLastTry {
		return r.stale()
	}
	if err := r.checkRework(from.node, to.place); err != nil {
		return r.status(err)
	}
	if flags == client.Exchange {
		if err := r.checkRework(to.node, from.place); err != nil {
			return r.status(err)
		}
	}
	if to.Dir != from.Dir {
		r.noteChangeOf(to.Dir)
		err := r.noteTakenOut(from.node, to.Dir)
		if flags == client.Exchange && err == nil {
			err = r.noteTakenOut(to.node, from.Dir)
		}
		if err != nil {
			return r.status(err)
		}
	}
	r.beganWithLookupOf(from.place)
	if err := r.moveName(from, to, flags); err != nil {
		return r.status(err)
	}
	if to.Dir != from.Dir {
		f.moves.shifts.Add(1)
	}
	var targetsPlace place
	if flags == client.Exchange {
		targetsPlace = from.place
		f.table.Move(target, targetsPlace)
	} else {
		f.doubtLinks(target)
		f.table.Remove(target)
	}
	f.table.Move(source, to.place)
	r.noteMovedDir(target, targetsPlace)
	r.noteMovedDir(source, to.place)
	return fuse.OK
}

// wouldKillItself reports whether a rename of a directory to its own name must start again. It does nothing, but
// the kernel asks only if it has got two nodes, and would then mark the second as dead.
func (f *fileSystem) wouldKillItself(from, to operand) bool {
	if from.place == to.place { // The name has changed between the two lookups.
		return to.node != nil && to.node.ID.IsDir()
	}
	return from.ByID() == to.ByID() && f.table.Spare(f.dentryOf(to))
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
