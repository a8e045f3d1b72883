package mount

import (
	"bytes"
	"fmt"
	"os"
	"slices"
	"strconv"
	"sync/atomic"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/realmfs/realmfs/client"
)

// FUSE does not say where a write() ends, but procfs does. It counts each thread's writes as they
// return. So pieces with the same count belong to one call, and a greater count shows that the call is over.
// The same count shows that it is not, provided that it is a call of a kind that is counted.

const (
	// Reading procfs waits while the process is in execve, which may be waiting for this mount.
	// The client's lock is held during a glance, which can be repeated.
	glanceLimit = 20 * time.Millisecond
	countLimit  = time.Second
)

// countedCalls are those that write to their first argument, and are counted once all is written.
var countedCalls = []int{unix.SYS_WRITE, unix.SYS_PWRITE64, unix.SYS_WRITEV, unix.SYS_PWRITEV, unix.SYS_PWRITEV2}

// writeCall is one write() of a thread that procfs shows.
type writeCall struct {
	thread uint32
	count  uint64 // Of the thread's writes before this one.
	ino    uint64 // As stat gives it.

	bytes    atomic.Uint64 // Of its pieces so far.
	likely   atomic.Bool   // By its size, the latest piece is not the last.
	counted  atomic.Bool   // The thread has been seen in one of countedCalls.
	glancing atomic.Bool
}

// callOf returns the call that a piece belongs to, or nil if that cannot be seen.
func (r *request) callOf(bytes int) *writeCall {
	thread := r.caller.Pid
	if !isVisible(thread) {
		return nil
	}
	count, found := within(countLimit, func() (uint64, bool) { return procNumber(thread, "io", "syscw:") })
	if !found {
		return nil
	}
	call := r.node.writing.Load()
	if call == nil || call.thread != thread || call.count != count {
		call = &writeCall{thread: thread, count: count, ino: inodeNumber(r.node.id)}
		r.node.writing.Store(call)
	}
	call.bytes.Add(uint64(bytes))
	return call
}

// Progress implements client.Call.
func (c *writeCall) Progress() client.Progress {
	if c.glancing.Swap(true) {
		return client.Unclear // The last glance is still waiting.
	}
	progress, seen := within(glanceLimit, func() (client.Progress, bool) {
		defer c.glancing.Store(false)
		return c.glance(), true
	})
	if !seen {
		return client.Unclear
	}
	return progress
}

func (c *writeCall) glance() client.Progress {
	if c.isOver() {
		return client.Returned
	} else if c.counted.Load() {
		return client.UnderWay
	}
	text, err := os.ReadFile(procPath(c.thread, "syscall"))
	call := parseSystemCall(string(text))
	ino, known := procNumber(c.thread, fmt.Sprint("fdinfo/", call.descriptor), "ino:")
	switch counted := slices.Contains(countedCalls, call.number); {
	case c.isOver(): // What has just been read may be of a later call.
		return client.Returned
	case string(text) == "running\n":
		return client.Unclear
	case counted && known && ino == c.ino:
		c.counted.Store(true)
		return client.UnderWay
	case err != nil || counted && !known || c.likely.Load():
		return client.Hidden
	}
	return client.Returned // It is a splice or is asynchronous, and the piece looks like its last.
}

func (c *writeCall) isOver() bool {
	count, found := procNumber(c.thread, "io", "syscw:")
	if !found {
		return unix.Kill(int(c.thread), 0) == unix.ESRCH
	}
	return count != c.count
}

// continues reports whether another piece of a pwritev2 is sure to follow the present one, which ends at
// the given offset. That takes one more byte in the caller's buffers, which the kernel can read and may write.
func (r *request) continues(c *writeCall, end uint64) bool {
	call, done := r.systemCall(), c.bytes.Load()
	var limit unix.Rlimit
	if call.number != unix.SYS_PWRITEV2 || call.count == 0 || call.count > maxBuffers || done >= client.MaxWholeWrite ||
		unix.Prlimit(int(c.thread), unix.RLIMIT_FSIZE, nil, &limit) != nil || end >= limit.Cur {
		return false
	}
	_, found := within(countLimit, func() (struct{}, bool) {
		buffers := make([]unix.RemoteIovec, call.count)
		size := len(buffers) * int(unsafe.Sizeof(buffers[0]))
		if !c.peek(uintptr(call.address), unsafe.Slice((*byte)(unsafe.Pointer(&buffers[0])), size)) {
			return struct{}{}, false
		}
		for _, buffer := range buffers {
			if done < uint64(buffer.Len) {
				return struct{}{}, c.peek(buffer.Base+uintptr(done), make([]byte, 1))
			}
			done -= uint64(buffer.Len)
		}
		return struct{}{}, false
	})
	return found
}

// peek reads the caller's memory.
func (c *writeCall) peek(address uintptr, into []byte) bool {
	local := []unix.Iovec{{Base: &into[0]}}
	local[0].SetLen(len(into))
	n, err := unix.ProcessVMReadv(int(c.thread), local, []unix.RemoteIovec{{Base: address, Len: len(into)}}, 0)
	return err == nil && n == len(into)
}

func procPath(thread uint32, name string) string {
	return fmt.Sprintf("/proc/%d/task/%[1]d/%s", thread, name)
}

// procNumber returns the number that follows a label in one of a thread's short files.
func procNumber(thread uint32, name, label string) (uint64, bool) {
	fd, err := unix.Open(procPath(thread, name), unix.O_RDONLY|unix.O_CLOEXEC, 0)
	if err != nil {
		return 0, false
	}
	defer unix.Close(fd)
	var text [256]byte
	size, _ := unix.Read(fd, text[:])
	_, rest, _ := bytes.Cut(text[:max(size, 0)], []byte("\n"+label))
	line, _, whole := bytes.Cut(rest, []byte("\n"))
	number, err := strconv.ParseUint(string(bytes.TrimSpace(line)), 10, 64)
	return number, whole && err == nil
}

// within gives up on a lookup that takes too long, and lets it end by itself.
func within[T any](limit time.Duration, look func() (T, bool)) (value T, found bool) {
	type result struct {
		value T
		found bool
	}
	done := make(chan result, 1)
	go func() {
		value, found := look()
		done <- result{value, found}
	}()
	select {
	case r := <-done:
		return r.value, r.found
	case <-time.After(limit):
		return value, false
	}
}
