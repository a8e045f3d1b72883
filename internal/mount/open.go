package mount

import (
	"context"
	"errors"
	"fmt"
	"os"
	"syscall"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"

	"github.com/realmfs/realmfs/client"
	"github.com/realmfs/realmfs/internal/mount/control"
)

// lockedPatience is how long a create may wait for another client's write lease. The kernel
// keeps the directory locked meanwhile.
const lockedPatience = time.Second

// errWalkAgain makes the kernel start a call by path afresh. It does so only once.
var errWalkAgain = errors.New("the call must start again")

// Open is where a writer waits for another client's lease, since the kernel holds no lock here.
// An open for reading and writing may never write, so as a rule it waits for nobody.
func (f *fileSystem) Open(interrupt <-chan struct{}, in *fuse.OpenIn, out *fuse.OpenOut) fuse.Status {
	if f.ownOpens.answer(in, out) {
		return fuse.OK
	}
	r := f.begin(interrupt, &in.InHeader)
	defer r.end()
	if r.node.claim != nil {
		if in.Flags&syscall.O_ACCMODE == syscall.O_WRONLY {
			f.proofs.add(in.Uid, r.node.ID, *r.node.claim, f.dirs.count())
			return fuse.Status(control.Noted)
		}
		return fuse.EROFS
	}
	if !r.node.ID.ReadOnly() {
		r.ignoresLocks = in.Flags&openFlags == syscall.O_RDONLY
		r.attribute(0)
		if r.awaitUsualPermissions() != nil {
			return r.status(syscall.EINTR)
		}
		if r.isSentBack() {
			return r.sendBack()
		} else if in.Flags&openFlags != syscall.O_RDONLY {
			r.noteChangeBelow()
		}
	}
	return r.endOpen(r.open(in, out))
}

func (r *request) open(in *fuse.OpenIn, out *fuse.OpenOut) error {
	if in.Flags&syscall.O_TRUNC != 0 {
		r.node.runs.endBy(in.Pid) // The truncation need not wait for a marker to show that its own thread is in no write().
		if err := r.awaitMappedWrites(); err != nil {
			return err
		}
	}
	r.dropPrivilegesAtOpen(in.Mode)
	ctx := r.ctx
	if in.Flags&syscall.O_TRUNC == 0 { // A truncation may wait for other writers, and must then see what they did.
		ctx = r.checkedContext()
	}
	admitAppends := r.excludeAppends(in.Flags)
	file, err := r.client.OpenNode(ctx, r.node.ID, client.OpenOptions{
		Flags: int(in.Flags) & openFlags, Caller: new(uint64(in.Pid)), NoReadAhead: in.Flags&noReadAhead == noReadAhead,
	})
	admitAppends()
	if err != nil {
		return err
	}
	if in.Flags&syscall.O_TRUNC != 0 {
		r.noteEmptied()
	}
	if in.Flags&syscall.O_ACCMODE == syscall.O_WRONLY {
		_ = file.AwaitOtherWriter(r.ctx) // The first write meets the same error.
	}
	return r.opened(file, in.Flags, out)
}

// endOpen gives the answer to an open, and remembers the thread if the kernel will try again.
func (r *request) endOpen(err error) fuse.Status {
	status := fuse.Status(syscall.ESTALE)
	if !errors.Is(err, errWalkAgain) {
		status = r.status(err)
	}
	if status == fuse.Status(syscall.ESTALE) {
		r.reopens.add(r.caller.Pid)
		return r.stale()
	}
	r.reopens.remove(r.caller.Pid)
	return status
}

// Create follows a lookup that found the name free. Another client may have taken it since.
func (f *fileSystem) Create(interrupt <-chan struct{}, in *fuse.CreateIn, name string, out *fuse.CreateOut) fuse.Status {
	r := f.begin(interrupt, &in.InHeader)
	defer r.end()
	if r.waitsUnlocked {
		return r.endOpen(errWalkAgain)
	}
	at := place{Dir: r.node, Name: name}
	r.dropPrivilegesAtOpen(in.OpenFlags)
	r.beganWithLookupOf(at)
	file, err := r.create(at, in)
	if err != nil {
		return r.endOpen(err)
	}
	return r.created(at, file, in, out)
}

// Tmpfile is an open with O_TMPFILE.
func (f *fileSystem) Tmpfile(interrupt <-chan struct{}, in *fuse.CreateIn, out *fuse.CreateOut) fuse.Status {
	r := f.begin(interrupt, &in.InHeader)
	defer r.end()
	file, err := f.client.CreateUnnamed(r.ctx, r.node.ID, client.OpenOptions{
		Flags: int(in.Flags) & syscall.O_ACCMODE, Mode: in.Mode & 0o7777, Umask: in.Umask, UID: in.Uid, GID: in.Gid,
	})
	if err != nil {
		return r.status(err)
	}
	// The table enters a node only under a name, so this one gets an impossible name for a moment.
	at := place{Dir: r.node, Name: fmt.Sprint("/", file.Node().Ino)}
	defer func() { f.table.Move(f.table.Dentry(at), place{}) }()
	return r.created(at, file, in, out)
}

// created gives the kernel a node and a handle in one answer.
func (r *request) created(at place, file *client.File, in *fuse.CreateIn, out *fuse.CreateOut) fuse.Status {
	f := r.fileSystem
	attr, err := file.Stat(r.ctx, client.Recent)
	if err != nil {
		_ = file.Close(f.ctx) // The first error is the one to tell.
		return r.status(err)
	}
	r.node = r.enter(at, attr, &out.EntryOut)
	r.node.impose(attr, false, &out.Attr)
	if err = r.opened(file, in.Flags, &out.OpenOut); err != nil {
		f.table.Forget(r.node.Number, 1)
	} else if file.Created() {
		r.noteMade()
	}
	return r.endOpen(err)
}

func (r *request) create(at place, in *fuse.CreateIn) (*client.File, error) {
	return r.client.Open(r.ctx, at.ByID(), client.OpenOptions{
		Flags: int(in.Flags)&(openFlags|os.O_EXCL) | os.O_CREATE,
		Mode:  in.Mode & 0o7777, Umask: in.Umask, UID: in.Uid, GID: in.Gid,
		Check: func(file *client.File, attr client.Attr) error { return r.mayOpenInstead(in, file, attr) },
	})
}

// mayOpenInstead judges a file that another client has just made. The kernel believes it new,
// and checks no permission. What cannot be settled here is left to an ordinary open.
func (r *request) mayOpenInstead(in *fuse.CreateIn, file *client.File, attr client.Attr) error {
	var want uint32
	if in.Flags&syscall.O_ACCMODE != syscall.O_WRONLY {
		want |= fuse.R_OK
	}
	if in.Flags&(syscall.O_ACCMODE|syscall.O_TRUNC) != syscall.O_RDONLY {
		want |= fuse.W_OK
	}
	if attr.Mode&syscall.S_IFMT != syscall.S_IFREG || !mayAccess(r.caller, attr, want) {
		return errWalkAgain
	}
	if in.Flags&syscall.O_TRUNC == 0 {
		return nil
	} else if len(r.table.OpenNodes(attr.Node)) > 0 { // The truncation may have to wait for a write, which it must not with the directory locked.
		return errWalkAgain
	}
	waiting, cancel := context.WithTimeout(r.ctx, lockedPatience)
	defer cancel()
	err := file.AwaitOtherWriter(waiting)
	if err != nil && waiting.Err() != nil {
		return errWalkAgain
	}
	return err
}
