package mount

import (
	"os"
	"syscall"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"github.com/realmfs/realmfs/client"
)

// openFlags are those that the client heeds.
const openFlags = syscall.O_ACCMODE | syscall.O_TRUNC

func (f *fileSystem) Open(interrupt <-chan struct{}, in *fuse.OpenIn, out *fuse.OpenOut) fuse.Status {
	r := f.begin(interrupt, &in.InHeader)
	defer r.end()
	r.arrive(place{})
	r.dropPrivilegesAtOpen(in.Mode)
	var file *client.File
	err := r.againIfGone(r.checked(func() (err error) {
		file, err = r.open(int(in.Flags) & openFlags)
		return err
	}, r.node))
	if err == nil {
		err = r.opened(file, in.Flags, out)
	}
	return r.finish(err)
}

// open opens by name if the kernel may have used a cached one, which checks the
// name, the path and the contents in one round trip.
func (r *request) open(flags int) (*client.File, error) {
	options := client.OpenOptions{Flags: flags}
	names := r.names(r.node)
	if len(names) > 1 {
		if err := r.checkNames(r.node); err != nil {
			return nil, err
		}
	}
	if len(names) == 0 {
		return r.client.OpenNode(r.ctx, client.Ref{Node: r.node.id}, options)
	}
	options.Check = func(attr client.Attr) error {
		if attr.Node != r.node.id {
			return syscall.ESTALE
		} else if r.retry == nil && r.table.misjudged(r.node, attr, readsOldContents(flags)) {
			return &wrongWay{}
		}
		return nil
	}
	file, err := r.client.Open(r.ctx, r.place(names[0].parent, names[0].name), options)
	if isGone(err) {
		err = syscall.ESTALE
	}
	return file, err
}

func readsOldContents(flags int) bool {
	return flags&syscall.O_ACCMODE != syscall.O_WRONLY && flags&syscall.O_TRUNC == 0
}

// opened hands a file to the kernel.
func (r *request) opened(file *client.File, flags uint32, out *fuse.OpenOut) error {
	attr, err := file.Stat(r.ctx, client.Recent)
	if err != nil {
		_ = file.Close(r.fileSystem.ctx) // The first error is the one to tell.
		return err
	}
	r.table.countOpens(r.node, 1)
	out.Fh = r.files.add(file)
	out.OpenFlags = r.admit(r.node, out.Fh, flags, attr)
	if r.node.id.ReadOnly() {
		out.OpenFlags |= fuse.FOPEN_NOFLUSH
	}
	return nil
}

func (f *fileSystem) Create(interrupt <-chan struct{}, in *fuse.CreateIn, name string, out *fuse.CreateOut) fuse.Status {
	r := f.begin(interrupt, &in.InHeader)
	defer r.end()
	options := client.OpenOptions{
		Flags: int(in.Flags)&(openFlags|os.O_EXCL) | os.O_CREATE,
		Mode:  in.Mode & 0o7777, UID: in.Uid, GID: in.Gid,
		Check: func(attr client.Attr) error { return mayOpenInstead(in, attr) },
	}
	dir := r.node
	r.dropPrivilegesAtOpen(in.OpenFlags)
	r.arrive(place{dir, name})
	var file *client.File
	err := r.checked(func() (err error) {
		file, err = f.client.Open(r.ctx, r.place(dir, name), options)
		return err
	}, dir)
	if options.Flags&os.O_EXCL != 0 {
		f.noteExclusive(place{dir, name}, err)
	}
	if err != nil {
		return r.finish(err)
	}
	attr, err := file.Stat(r.ctx, client.Recent)
	if err != nil {
		_ = file.Close(f.ctx) // The first error is the one to tell.
		return r.finish(err)
	}
	r.node = f.table.enter(r.walker, dir, name, attr, &out.EntryOut)
	if err = r.opened(file, in.Flags, &out.OpenOut); err != nil {
		f.table.forget(r.node.number, 1)
	}
	return r.finish(err)
}

// mayOpenInstead judges a file that another client has made since the kernel
// found its name free. The kernel believes it new, and checks no permission.
func mayOpenInstead(in *fuse.CreateIn, attr client.Attr) error {
	if attr.Mode&syscall.S_IFMT != syscall.S_IFREG {
		return &wrongWay{}
	}
	var want uint32
	if in.Flags&syscall.O_ACCMODE != syscall.O_WRONLY {
		want |= fuse.R_OK
	}
	if in.Flags&(syscall.O_ACCMODE|syscall.O_TRUNC) != syscall.O_RDONLY {
		want |= fuse.W_OK
	}
	if !mayAccess(in.Caller, attr, want) {
		return syscall.EACCES
	}
	return nil
}

// Flush is close(2), which does not wait for Release.
func (f *fileSystem) Flush(interrupt <-chan struct{}, in *fuse.FlushIn) fuse.Status {
	r := f.begin(interrupt, &in.InHeader)
	defer r.end()
	file := f.files.get(in.Fh)
	// This only saves time: a thread that is in close(2) is in no write(). The kernel
	// gives 0 for all callers outside the mount's pid namespace.
	if in.Pid != 0 {
		f.client.Returned(uint64(in.Pid))
	}
	err := file.Flush(r.ctx)
	if file.Created() {
		f.saved.Store(new(time.Now()))
	}
	if unlockErr := r.unlockAll(file, in.LockOwner); err == nil {
		err = unlockErr
	}
	return r.status(err)
}

func (f *fileSystem) Fsync(interrupt <-chan struct{}, in *fuse.FsyncIn) fuse.Status {
	r := f.begin(interrupt, &in.InHeader)
	defer r.end()
	return r.status(f.files.get(in.Fh).Sync(r.ctx))
}

func (f *fileSystem) Release(_ <-chan struct{}, in *fuse.ReleaseIn) {
	n := f.table.node(in.NodeId)
	f.table.countOpens(n, -1)
	n.pages.release(in.Fh)
	if err := f.files.take(in.Fh).Close(f.ctx); err != nil && f.ctx.Err() == nil {
		f.log.Warn("releasing a file", "inode", n.id.Ino, "error", err)
	}
}

// Fallocate reserves nothing, because every write takes new space anyway.
func (f *fileSystem) Fallocate(interrupt <-chan struct{}, in *fuse.FallocateIn) fuse.Status {
	if in.Mode == unix.FALLOC_FL_KEEP_SIZE {
		return fuse.OK
	} else if in.Mode != 0 {
		return fuse.ENOTSUP
	}
	r := f.begin(interrupt, &in.InHeader)
	defer r.end()
	if in.Uid != 0 { // The kernel has no flag for this.
		r.dropPrivileges()
	}
	err := f.files.get(in.Fh).Extend(r.ctx, in.Offset+in.Length)
	if err == nil {
		f.table.wrote(r.node, in.Offset+in.Length)
	}
	return r.status(err)
}

// Lseek is asked only for SEEK_DATA and SEEK_HOLE.
func (f *fileSystem) Lseek(interrupt <-chan struct{}, in *fuse.LseekIn, out *fuse.LseekOut) fuse.Status {
	r := f.begin(interrupt, &in.InHeader)
	defer r.end()
	var err error
	out.Offset, err = f.files.get(in.Fh).Find(r.ctx, in.Offset, in.Whence == unix.SEEK_HOLE)
	return r.status(err)
}
