package mount

import (
	"maps"
	"syscall"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"

	"github.com/realmfs/realmfs/client"
)

func (f *fileSystem) Mkdir(interrupt <-chan struct{}, in *fuse.MkdirIn, name string, out *fuse.EntryOut) fuse.Status {
	return f.make(interrupt, &in.InHeader, name, client.Spec{Mode: in.Mode | syscall.S_IFDIR}, out)
}

func (f *fileSystem) Mknod(interrupt <-chan struct{}, in *fuse.MknodIn, name string, out *fuse.EntryOut) fuse.Status {
	return f.make(interrupt, &in.InHeader, name, client.Spec{Mode: in.Mode, Rdev: in.Rdev}, out)
}

func (f *fileSystem) Symlink(interrupt <-chan struct{}, in *fuse.InHeader, target, name string, out *fuse.EntryOut) fuse.Status {
	return f.make(interrupt, in, name, client.Spec{Mode: syscall.S_IFLNK | 0o777, Target: target}, out)
}

func (f *fileSystem) make(interrupt <-chan struct{}, in *fuse.InHeader, name string, spec client.Spec, out *fuse.EntryOut) fuse.Status {
	r := f.begin(interrupt, in)
	defer r.end()
	at := place{r.node, name}
	spec.UID, spec.GID = in.Uid, in.Gid
	attr, err := f.client.Make(r.ctx, at.byID(), spec)
	if err == nil {
		f.table.enter(at, attr, linkState{}, out)
	}
	return r.status(err)
}

func (f *fileSystem) Link(interrupt <-chan struct{}, in *fuse.LinkIn, name string, out *fuse.EntryOut) fuse.Status {
	r := f.begin(interrupt, &in.InHeader)
	defer r.end()
	at := place{r.node, name}
	r.node = f.table.node(in.Oldnodeid)
	attr, err := f.client.Link(r.ctx, r.node.id, at.byID())
	// A file that has lost its last name may have been replaced, so the kernel must walk again. It
	// does that once, and a caller who has named the file by a descriptor then comes back with it.
	switch walkAgain := f.table.endLink(linkCall{in.Pid, name}, isGone(err)); {
	case walkAgain:
		return fuse.Status(syscall.ESTALE)
	case isGone(err):
		return fuse.ENOENT
	case err == nil:
		f.table.enter(at, attr, linkState{}, out)
	}
	return r.status(err)
}

// linkCall has the new name too, since all callers in another pid namespace are thread 0.
type linkCall struct {
	thread uint32
	name   string
}

// endLink reports whether a link that has found something gone is still to have its second try.
func (t *table) endLink(call linkCall, gone bool) (walkAgain bool) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if _, second := t.linksSentBack[call]; second || !gone {
		delete(t.linksSentBack, call)
		return false
	}
	maps.DeleteFunc(t.linksSentBack, func(_ linkCall, at time.Time) bool { return time.Since(at) > walkPatience })
	t.linksSentBack[call] = time.Now()
	return true
}

func (f *fileSystem) Unlink(interrupt <-chan struct{}, in *fuse.InHeader, name string) fuse.Status {
	return f.remove(interrupt, in, name, false)
}

func (f *fileSystem) Rmdir(interrupt <-chan struct{}, in *fuse.InHeader, name string) fuse.Status {
	return f.remove(interrupt, in, name, true)
}

func (f *fileSystem) remove(interrupt <-chan struct{}, in *fuse.InHeader, name string, dir bool) fuse.Status {
	r := f.begin(interrupt, in)
	defer r.end()
	at := place{r.node, name}
	victim := f.table.dentry(at)
	err := f.client.Remove(r.asRemover(victim), at.byID(), dir)
	if err == nil {
		f.table.move(victim, place{})
	}
	return r.status(err)
}

func (f *fileSystem) Rename(interrupt <-chan struct{}, in *fuse.RenameIn, oldName, newName string) fuse.Status {
	r := f.begin(interrupt, &in.InHeader)
	defer r.end()
	flags := client.RenameFlags(in.Flags)
	from, to := place{r.node, oldName}, place{f.table.node(in.Newdir), newName}
	source, target := f.table.dentry(from), f.table.dentry(to)
	if flags == 0 && from.byID() == to.byID() && f.table.spare(target) {
		return fuse.Status(syscall.ESTALE)
	}
	if err := f.client.Rename(r.asRemover(source, target), from.byID(), to.byID(), flags); err != nil {
		return r.status(err)
	}
	if flags != client.Exchange {
		from = place{}
	}
	f.table.move(target, from)
	f.table.move(source, to)
	return fuse.OK
}

func (f *fileSystem) Readlink(interrupt <-chan struct{}, in *fuse.InHeader) ([]byte, fuse.Status) {
	r := f.begin(interrupt, in)
	defer r.end()
	target, err := f.client.Readlink(r.ctx, r.node.id)
	return []byte(target), r.status(err)
}
