package mount

import (
	"fmt"
	"os"
	"strconv"
	"strings"
	"sync"
	"syscall"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"github.com/realmfs/realmfs/client"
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
	mu sync.Mutex
	// The author has made the latest accepted write, or else has opened the handle. The owner
	// names its table of descriptors, and is 0 if the kernel has not told that.
	thread uint32
	owner  uint64
	// latest is the handle's last request to write, if that was accepted.
	latest *piece
	// closed is set if close(2) gave the author an error, and it has let go of no other duplicate since.
	// Shells close their spare duplicates without looking, and end a redirection in other ways.
	closed bool
}

type piece struct {
	end  uint64
	full bool // The kernel could have put no more into it.
}

func (r *request) audienceOf(handle uint64) *audience {
	a, _ := r.audiences.Load(handle)
	return a.(*audience)
}

// noteOpen makes the opener's process the author, since the thread may end long before the close.
func (r *request) noteOpen(handle uint64, flags uint32) {
	a := &audience{}
	if flags&syscall.O_ACCMODE != syscall.O_RDONLY || flags&syscall.O_TRUNC != 0 {
		a.thread = processOf(r.caller.Pid)
	}
	r.audiences.Store(handle, a)
}

// noteWrite follows the answer to a piece of a write().
func (r *request) noteWrite(in *fuse.WriteIn, err error) {
	a, file := r.audienceOf(in.Fh), r.files.get(in.Fh)
	a.mu.Lock()
	thread, before := a.thread, a.latest
	if a.latest = nil; err == nil {
		a.thread, a.owner, a.closed = in.Pid, in.LockOwner, false
		a.latest = &piece{in.Offset + uint64(in.Size), in.Size == device.MaxWrite}
	}
	a.mu.Unlock()
	if err == nil || file.Err() == nil {
		return
	}
	follows := before != nil && thread == in.Pid && (before.end == in.Offset || in.Flags&syscall.O_APPEND != 0)
	if !follows || beginsWrite(r.systemCall(), in, before) {
		file.Heard()
	}
}

// beginsWrite reports whether a piece is surely the first of its call, though it follows another.
// The kernel can end a piece anywhere if it gathers several buffers, or copies into its cache.
func beginsWrite(call systemCall, in *fuse.WriteIn, before *piece) bool {
	direct := in.WriteFlags&fuse.WRITE_LOCKOWNER != 0
	switch call.number {
	case unix.SYS_WRITE, unix.SYS_PWRITE64:
		return call.count == uint64(in.Size) || direct && !before.full
	case unix.SYS_WRITEV, unix.SYS_PWRITEV, unix.SYS_PWRITEV2:
		const fewBuffers = 16 // These cannot touch more pages than a request has room for.
		return call.count <= fewBuffers && direct && !before.full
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
	thread, owner := a.thread, a.owner
	a.mu.Unlock()
	if owner != in.LockOwner && !inOneProcess(in.Pid, thread) {
		return
	}
	closed := r.systemCall().number == unix.SYS_CLOSE
	a.mu.Lock()
	defer a.mu.Unlock()
	a.owner, a.closed = in.LockOwner, closed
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

// processOf returns the first thread of a thread's process, or 0.
func processOf(thread uint32) (first uint32) {
	if isVisible(thread) {
		status, _ := os.ReadFile(fmt.Sprintf("/proc/%d/status", thread))
		_, line, _ := strings.Cut(string(status), "\nTgid:")
		_, _ = fmt.Sscan(line, &first)
	}
	return first
}

func inOneProcess(thread, other uint32) bool {
	_, err := os.Stat(fmt.Sprintf("/proc/%d/task/%d", thread, other))
	return isVisible(thread) && err == nil
}

// systemCall is what a thread waits in. The count is its third argument, and the flags its sixth.
type systemCall struct {
	number int
	count  uint64
	flags  uint64
}

var (
	pageFault   = systemCall{number: -1} // The thread waits in the kernel, and has made no call.
	unknownCall = systemCall{number: -2}
)

// systemCall returns the caller's. That takes the right to trace it, which root has.
func (r *request) systemCall() systemCall {
	thread := r.caller.Pid
	if !isVisible(thread) {
		return unknownCall
	}
	r.kernel.Relieve()
	found, deadline := make(chan systemCall, 1), time.Now().Add(lookLimit)
	go func() { // It ends at the latest when the request has been answered.
		for {
			text, _ := os.ReadFile(fmt.Sprintf("/proc/%d/task/%[1]d/syscall", thread))
			if string(text) != "running\n" || time.Now().After(deadline) { // It has yet to fall asleep.
				found <- parseSystemCall(string(text))
				return
			}
			time.Sleep(50 * time.Microsecond)
		}
	}()
	select {
	case call := <-found:
		return call
	case <-time.After(lookLimit):
		return unknownCall
	}
}

// parseSystemCall reads the format of proc_pid_syscall(5).
func parseSystemCall(text string) systemCall {
	fields := strings.Fields(text)
	if len(fields) == 3 && fields[0] == "-1" {
		return pageFault
	} else if len(fields) < 7 {
		return unknownCall
	}
	number, err := strconv.Atoi(fields[0])
	count, countErr := strconv.ParseUint(fields[3], 0, 64)
	flags, flagsErr := strconv.ParseUint(fields[6], 0, 64)
	if err != nil || countErr != nil || flagsErr != nil {
		return unknownCall
	}
	return systemCall{number, count, flags}
}
