package mount

import (
	"errors"
	"syscall"

	"github.com/hanwen/go-fuse/v2/fuse"

	"github.com/realmfs/realmfs/client"
	"github.com/realmfs/realmfs/internal/mount/procfs"
)

// Lookup asks the shard. The kernel is the cache, and asks only when its time is up
// or it needs the truth. ahead.go, exclusive.go and replace.go have the exceptions.
func (f *fileSystem) Lookup(interrupt <-chan struct{}, in *fuse.InHeader, name string, out *fuse.EntryOut) fuse.Status {
	r := f.begin(interrupt, in)
	defer r.end()
	r.step(place{r.node, name})
	if r.precedesCreate(name) {
		return fuse.ENOENT
	}
	if r.precedesRename(name) {
		if status, ok := f.table.repeat(r.node, name, out); ok {
			return status
		}
	}
	held := f.table.dentry(r.node, name)
	if attr, ok := r.passThrough(held); ok {
		r.unasked = true
		f.table.enter(r.walker, r.node, name, attr, out)
		return fuse.OK
	}
	var attr client.Attr
	err := r.checked(func() (err error) {
		attr, err = f.client.Lookup(r.ctx, r.place(r.node, name), client.Latest)
		return err
	}, r.node)

	if _, wrong := errors.AsType[*wrongWay](err); wrong {
		// Calls that make a name pass on ESTALE from their last lookup. They do retry
		// after ESTALE for the change itself, so let them get that far.
		switch call, purpose := r.thread.Call(), r.thread.Purpose(); {
		case call.Makes() && !purpose.Walking:
			f.table.endRetry(r.thread)
			r.retry, err = nil, syscall.ENOENT
		case purpose.Rechecking:
			if held != nil {
				f.table.evicted(held)
			}
			return fuse.Status(syscall.ESTALE)
		}
	}
	if err == nil && f.table.hasOtherName(r.node, name, attr.Node) && needsApart(r.thread.Call(), attr) {
		f.table.enterApart(r.walker, r.node, name, attr, out)
	} else if err == nil {
		f.table.enter(r.walker, r.node, name, attr, out)
	} else if isGone(err) {
		f.table.missing(r.walker, r.node, name)
	}
	return r.status(err)
}

// needsApart reports whether the call would go wrong if the kernel took this node for
// the one that it knows by another name, which may be stale.
func needsApart(call procfs.Call, attr client.Attr) bool {
	switch call.Kind {
	case procfs.Renaming: // From one inode to the same, it reports success and asks nobody.
		return true
	case procfs.Linking: // What the second path has led to must not vouch for the first.
		return attr.IsDir()
	case procfs.Unlinking: // It would count no links, and refuse by itself to link the other name.
		return attr.Links <= 1
	}
	return !call.IsKnown()
}

func (f *fileSystem) Forget(number, lookups uint64) { f.table.forget(number, lookups) }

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
	r.arrive(place{r.node, name})
	spec.UID, spec.GID = in.Uid, in.Gid
	return r.finish(r.checked(func() error {
		attr, err := f.client.Make(r.ctx, r.place(r.node, name), spec)
		if err == nil {
			f.table.enter(r.walker, r.node, name, attr, out)
		}
		return err
	}, r.node))
}

func (f *fileSystem) Link(interrupt <-chan struct{}, in *fuse.LinkIn, name string, out *fuse.EntryOut) fuse.Status {
	r := f.begin(interrupt, &in.InHeader)
	defer r.end()
	r.arrive(place{r.node, name})
	source := f.table.node(in.Oldnodeid)
	// Both ways are examined together, since the caller can be turned back only once.
	return r.finish(r.againIfGone(r.checked(func() error {
		if err := r.checkNames(source); err != nil {
			return err
		}
		attr, err := f.client.Link(r.ctx, source.id, r.place(r.node, name))
		if err == nil {
			f.table.enter(r.walker, r.node, name, attr, out)
		}
		return err
	}, source, r.node)))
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
	r.arrive(place{})
	change := f.table.change(place{r.node, name})
	err := r.checked(func() error { return f.client.Remove(r.ctx, r.place(r.node, name), dir) }, r.node)
	change.finish(err == nil, 0)
	f.outdateTwins(change)
	return r.finish(err)
}

func (f *fileSystem) Rename(interrupt <-chan struct{}, in *fuse.RenameIn, from, to string) fuse.Status {
	r := f.begin(interrupt, &in.InHeader)
	defer r.end()
	flags, moved := client.RenameFlags(in.Flags), 1
	if flags&^(client.NoReplace|client.Exchange) != 0 {
		return r.finish(syscall.EINVAL)
	} else if flags&client.Exchange != 0 {
		moved = 2
	}
	toDir := f.table.node(in.Newdir)
	r.arrive(place{toDir, to})
	change := f.table.change(place{r.node, from}, place{toDir, to})
	err := r.checked(func() error {
		return f.client.Rename(r.ctx, r.place(r.node, from), r.place(toDir, to), flags)
	}, r.node, toDir)
	change.finish(err == nil, moved)
	f.outdateTwins(change)
	return r.finish(err)
}

// outdateTwins is for a change to inodes that the kernel knows twice (enterApart). It
// counts the links, and renews the ctime, only of the one that the change named.
func (f *fileSystem) outdateTwins(c change) {
	for _, n := range c.twins() {
		f.forgetAttr(n)
	}
}

func (f *fileSystem) Readlink(interrupt <-chan struct{}, in *fuse.InHeader) ([]byte, fuse.Status) {
	r := f.begin(interrupt, in)
	defer r.end()
	target, err := f.client.Readlink(r.ctx, client.Ref{Node: r.node.id})
	return []byte(target), r.status(orMissing(err))
}

// orMissing is for requests that the kernel might not retry after ESTALE.
func orMissing(err error) error {
	if isGone(err) {
		return syscall.ENOENT
	}
	return err
}
