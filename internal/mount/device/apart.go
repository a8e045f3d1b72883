package device

import (
	"fmt"
	"math"
	"os"
	"runtime"
	"slices"
	"strconv"
	"sync"

	"golang.org/x/sys/unix"
)

// A thread that waits for its own mount outlives a kill of the process. It keeps its table of descriptors,
// and if that has the device, the connection never ends and only the guard can free the callers. So such
// calls are made by threads with tables of their own. Those hold nothing that anybody waits to see closed.

// idle leads to those of the threads that have nothing to do. None ever ends, as is usual in Go.
var idle = make(chan func(table string))

// Apart makes a call that may wait for this process's mount.
// It has one thread throughout, and can use no descriptor that it has not opened.
func Apart(call func()) { apart(func(string) { call() }) }

// PathOf returns a path by which a call in Apart reaches one of the process's ordinary descriptors.
func PathOf(fd int) string { return "/proc/self/fd/" + strconv.Itoa(fd) }

// OpenApart is Apart for a call that returns an O_PATH descriptor, which it turns into an ordinary one.
func OpenApart(open func() (int, error)) (fd int, err error) {
	apart(func(table string) {
		if fd, err = open(); err != nil || table == "" {
			return
		}
		private, reopened := fd, make(chan struct{})
		go func() { // This runs on an ordinary thread, and the link leads to the file without a request.
			defer close(reopened)
			fd, err = unix.Open(fmt.Sprint(table, private), unix.O_PATH|unix.O_CLOEXEC, 0)
		}()
		<-reopened
		_ = unix.Close(private) // It is only a path.
	})
	return fd, err
}

// apart gives the call the directory of its thread's descriptors, or "" if the thread could not have its own.
func apart(call func(table string)) {
	kernelCalls.RLock()
	defer kernelCalls.RUnlock()
	done := make(chan struct{})
	job := func(table string) {
		defer close(done)
		call(table)
	}
	select {
	case idle <- job:
	default:
		go workApart(job, func() {})
	}
	<-done
}

func workApart(job func(table string), hasThread func()) {
	runtime.LockOSThread()
	hasThread()
	if unix.Gettid() == os.Getpid() { // /proc/self/fd shows the first thread's table, so another must do it.
		defer runtime.UnlockOSThread()
		taken := make(chan struct{})
		go workApart(job, func() { close(taken) })
		<-taken
		return
	}
	for table := leaveTable(); ; job = <-idle {
		job(table)
	}
}

// leaveTable gives this thread a table with only the descriptors that Go's runtime may use on any thread.
func leaveTable() (table string) {
	thread, err := os.Readlink("/proc/thread-self")
	kept := pollerDescriptors()
	if err != nil || len(kept) < 2 {
		return ""
	}
	last := slices.Max(kept)
	if unix.CloseRange(uint(last+1), math.MaxUint32, unix.CLOSE_RANGE_UNSHARE) != nil {
		return ""
	}
	for fd := unix.Stderr + 1; fd < last; fd++ {
		if !slices.Contains(kept, fd) {
			_ = unix.Close(fd) // It is a copy, or is not open.
		}
	}
	return "/proc/" + thread + "/fd/"
}

// pollerDescriptors returns the two of the runtime's poller, which the device has started, and any others of their kinds.
var pollerDescriptors = sync.OnceValue(func() (all []int) {
	entries, _ := os.ReadDir("/proc/self/fd")
	for _, entry := range entries {
		kind, _ := os.Readlink("/proc/self/fd/" + entry.Name())
		if fd, err := strconv.Atoi(entry.Name()); err == nil && (kind == "anon_inode:[eventpoll]" || kind == "anon_inode:[eventfd]") {
			all = append(all, fd)
		}
	}
	return all
})
