package device

import (
	"runtime"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

const (
	// pollFor covers the time in which a caller wakes up and makes its next call.
	pollFor = 100 * time.Microsecond
	// maxMisses limits a pause in polling to 2^maxMisses - 1 requests.
	maxMisses = 7
)

// reader waits for the next request. It belongs to the worker that has the turn.
//
// A program's requests come in series, and waking a thread for each takes longer than most answers. So the reader
// polls briefly before it sleeps. That is wasted on a caller that computes between its calls, and can cost the
// reader its core on a busy machine. So each miss in a row doubles the number of requests for which the reader
// sleeps at once. journal/polling-the-device.md has the measurements.
type reader struct {
	waker          waker
	mayPoll        bool // Go has another processor for all else.
	misses, paused int
}

func (r *reader) read(device syscall.RawConn, holds *holds, p []byte) (size int, errno syscall.Errno) {
	once := func(fd uintptr) {
		// ENOENT is a request that was interrupted while it was being read.
		for errno = unix.EINTR; errno == unix.EINTR || errno == unix.ENOENT; {
			size, errno = holds.read(fd, p)
		}
	}
	// Control also shows the race detector that a request follows the earlier answers.
	try := func() bool { return device.Control(once) != nil || errno != unix.EAGAIN }
	if r.paused > 0 {
		r.paused--
	} else if r.mayPoll && r.poll(try) {
		return size, errno
	}
	r.waker.enable()
	r.waker.await(try)
	return size, errno
}

// poll reports whether try has succeeded.
func (r *reader) poll(try func() bool) (found bool) {
	if try() { // This shows nothing, since the caller may have run on this very core.
		return true
	}
	if r.waker.enabled {
		r.waker.disable()
		runtime.Gosched() // This thread may have come out of Go's poller. Another must go there, to serve the sockets.
	}
	began := time.Now()
	for !found && time.Since(began) < pollFor {
		_, _, _ = unix.RawSyscall(unix.SYS_SCHED_YIELD, 0, 0, 0) // The caller may have been woken on this core, which is fastest.
		found = try()
	}
	if found && time.Since(began) < 2*pollFor { // Any later, and the reader has lost its core meanwhile.
		r.misses = 0
	} else {
		r.paused, r.misses = 1<<r.misses-1, min(r.misses+1, maxMisses)
	}
	return found
}
