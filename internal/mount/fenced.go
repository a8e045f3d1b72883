package mount

import (
	"sync"
	"syscall"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"github.com/realmfs/realmfs/client"
	"github.com/realmfs/realmfs/internal/mount/caller"
	"github.com/realmfs/realmfs/internal/mount/device"
)

// After a fence the client refuses all changes until a program has received an error for each lost
// write. The kernel does not say what becomes of an error. It passes on those of an fsync and a
// truncation. It throws away that of a write() whose earlier pieces were accepted, and that of every
// FLUSH but the one of close(2): at an exit, an exec or a dup2. So the mount looks in procfs at
// what the caller is doing. Where it cannot see, it takes the error to be lost.

// lookLimit bounds a look at a caller. An exec keeps procfs waiting until its FLUSH is answered.
const lookLimit = 5 * time.Second

// audience is who might hear of a handle's loss.
type audience struct {
	opener     *client.Origin // Nil in a snapshot.
	bystanders []bystander    // As of the open.

	mu sync.Mutex
	// author is the process whose thread has made the latest accepted write, or else has opened the handle.
	// The kernel's lock owner would not do: it is an address, which the next process mostly gets again.
	author, thread uint32
	// crew has the processes whose death leaves the file unfinished. The opener comes first. See enlistLocked.
	crew []uint32
	// mappers has those that may have it mapped (mappers.go).
	mappers []*caller.Exit
	// mapperHasDied says that a signal may have ended one of those before a remount.
	mapperHasDied bool
	// latest is the handle's last accepted request to write, while its call may not have returned.
	latest *piece
	// closed is set if close(2) gave the author an error, and it has let go of no other duplicate since.
	closed bool
}

type piece struct {
	end  uint64
	full bool // The kernel could have put no more into it.
}

func (f *fileSystem) audienceOf(handle uint64) *audience {
	a, _ := f.audiences.Load(handle)
	return a.(*audience)
}

// noteOpen makes the opener's process the author, since the thread may end long before the close.
func (r *request) noteOpen(handle uint64, flags uint32) {
	a := &audience{opener: r.origin}
	if flags&syscall.O_ACCMODE != syscall.O_RDONLY || flags&syscall.O_TRUNC != 0 {
		a.author = caller.Process(r.caller.Pid)
		a.crew = []uint32{a.author}
		r.files.get(handle).MappedBy(a.author)
	}
	if flags&syscall.O_ACCMODE == syscall.O_RDWR && flags&syscall.O_TRUNC == 0 {
		a.bystanders = r.findBystanders(handle)
	}
	r.audiences.Store(handle, a)
}

// isHeir reports whether a thread is of another process than the one that has opened the handle for writing.
func (a *audience) isHeir(thread uint32) bool {
	a.mu.Lock()
	defer a.mu.Unlock()
	return len(a.crew) > 0 && !caller.InProcess(thread, a.crew[0])
}

// noteWrite follows the answer to a piece of a write().
func (r *request) noteWrite(in *fuse.WriteIn, err error) {
	a, file := r.audienceOf(in.Fh), r.files.get(in.Fh)
	switch {
	case err == nil:
		a.accept(in)
	case file.Err() == nil:
		a.forgetPiece()
	case a.hearsFailure(in, r.systemCall):
		file.Heard()
	}
}

func (a *audience) accept(in *fuse.WriteIn) {
	a.mu.Lock()
	defer a.mu.Unlock()
	if in.Pid != a.thread && !caller.InProcess(in.Pid, a.author) {
		a.author = caller.Process(in.Pid)
		a.enlistLocked(a.author)
	}
	a.thread, a.closed = in.Pid, false
	a.latest = &piece{in.Offset + uint64(in.Size), in.Size == device.MaxWrite}
}

func (a *audience) forgetPiece() {
	a.mu.Lock()
	defer a.mu.Unlock()
	a.latest = nil
}

// hearsFailure reports whether the error of a piece is sure to reach its caller.
func (a *audience) hearsFailure(in *fuse.WriteIn, look func() caller.SystemCall) bool {
	a.mu.Lock()
	thread, before := a.thread, a.latest
	a.mu.Unlock()
	if before == nil || thread != in.Pid || before.end != in.Offset && in.Flags&syscall.O_APPEND == 0 {
		return true
	}
	call := look()
	if !call.Splices() { // Any other call ends at its first error.
		a.forgetPiece()
	}
	return beginsWrite(call, in, before)
}

// beginsWrite reports whether a piece is surely the first of its call, though it follows another.
// The kernel can end a piece anywhere if it gathers several buffers, or copies into its cache.
func beginsWrite(call caller.SystemCall, in *fuse.WriteIn, before *piece) bool {
	direct := in.WriteFlags&fuse.WRITE_LOCKOWNER != 0
	switch call.Number {
	case unix.SYS_WRITE, unix.SYS_PWRITE64:
		return call.Count == uint64(in.Size) || direct && !before.full
	case unix.SYS_WRITEV, unix.SYS_PWRITEV, unix.SYS_PWRITEV2:
		const fewBuffers = 16 // These cannot touch more pages than a request has room for.
		return call.Count <= fewBuffers && direct && !before.full
	case unix.SYS_COPY_FILE_RANGE: // The pieces that the kernel sends have an owner, and copyRange's have none.
		return direct && in.LockOwner == 0
	}
	return false
}

// noteFlush follows the answer to a FLUSH.
func (r *request) noteFlush(in *fuse.FlushIn, err error) {
	if client.Errno(err) != syscall.EIO || r.ctx.Err() != nil { // Nobody hears once the caller has been killed.
		return
	}
	a := r.audienceOf(in.Fh)
	a.mu.Lock()
	author := a.author
	a.mu.Unlock()
	if !caller.InProcess(in.Pid, author) {
		return
	}
	// Shells throw the error of a close away, and give a script no way to see it.
	closed := r.systemCall().Number == unix.SYS_CLOSE && !caller.IsShell(in.Pid)
	a.mu.Lock()
	defer a.mu.Unlock()
	a.closed = closed
}

// noteRelease counts the author's close as a report, now that it is known to have been its last.
func (f *fileSystem) noteRelease(handle uint64, file *client.File) {
	entry, _ := f.audiences.LoadAndDelete(handle)
	a := entry.(*audience)
	a.mu.Lock()
	defer a.mu.Unlock()
	if a.closed {
		file.Heard()
	}
}

// systemCall returns the one in which the request's caller waits.
func (r *request) systemCall() caller.SystemCall {
	thread := r.caller.Pid
	if thread == 0 {
		return caller.Unknown
	}
	r.kernel.Relieve()
	call, found := within(lookLimit, func() (caller.SystemCall, bool) { // It ends at the latest when the request has been answered.
		return caller.AwaitSystemCall(thread, lookLimit), true
	})
	if !found {
		return caller.Unknown
	}
	return call
}
