package device

import (
	"bytes"
	"runtime"
	"strconv"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// A walk along a path is a chain of requests, and each follows the answer to the one before. If the
// reader sleeps in between, its processor falls idle and must be woken again. That takes several
// times as long as the answer does, above all in a virtual machine. So after an answer from memory
// the reader keeps reading for a moment before it sleeps. No answer depends on this.

const (
	// pollTime is the longest wait for one request. It covers the waking of the caller.
	pollTime = 100 * time.Microsecond
	// maxStretch is how long the reader may go without sleeping. Go looks at the sockets only
	// when a goroutine sleeps, so a server's message can wait this long.
	maxStretch = time.Millisecond
	// Each request earns one credit, and a poll that finds nothing costs missCost. That
	// bounds the time that is wasted on callers who do other work between their requests.
	missCost  = 8
	maxCredit = 4 * missCost
	// loadEvery is how often a busy reader looks whether the machine has a processor to spare.
	loadEvery = 20 * time.Millisecond
)

// reader takes requests from the device. Only the worker whose turn it is uses it.
type reader struct {
	conn   syscall.RawConn
	budget pollBudget
	try    func(fd uintptr) bool // It is tryRead, bound once so that a read allocates nothing.

	// These are the arguments and the results of the present read.
	into  []byte
	poll  bool
	size  int
	errno syscall.Errno
}

func (r *reader) start(conn syscall.RawConn, hasSpareProcessor func() bool) {
	r.conn, r.try, r.budget.hasSpareProcessor = conn, r.tryRead, hasSpareProcessor
}

// read waits for a request. With poll, it does not sleep at once if there is none yet.
func (r *reader) read(p []byte, poll bool) (size int, err error) {
	r.into, r.poll = p, poll
	err = r.conn.Read(r.try)
	r.budget.noteRequest()
	if err == nil && r.errno != 0 {
		err = r.errno
	}
	return r.size, err
}

// tryRead reports false if the reader must sleep until the device is readable.
func (r *reader) tryRead(fd uintptr) bool {
	if r.readOnce(fd) || r.poll && r.pollFor(fd) {
		return true
	}
	r.poll = false
	r.budget.noteSleep()
	return false
}

func (r *reader) pollFor(fd uintptr) bool {
	until, allowed := r.budget.allow(time.Now())
	if !allowed {
		return false
	}
	for time.Until(until) > 0 {
		if r.readOnce(fd) {
			return true
		}
	}
	r.budget.noteMiss()
	return false
}

// readOnce reports false if there is no request.
func (r *reader) readOnce(fd uintptr) bool {
	for {
		r.size, r.errno = briefCall(unix.SYS_READ, fd, r.into)
		// ENOENT is a request that was interrupted while it was being read.
		if r.errno != unix.EINTR && r.errno != unix.ENOENT {
			return r.errno != unix.EAGAIN
		}
	}
}

// pollBudget decides when the reader may poll.
type pollBudget struct {
	hasSpareProcessor func() bool

	credit  int
	awoke   time.Time // The first poll since the reader last slept, or zero.
	spare   bool
	checked time.Time // When spare was found out.
}

// allow returns until when the reader may poll for the next request, if at all.
func (b *pollBudget) allow(now time.Time) (until time.Time, allowed bool) {
	if now.Sub(b.checked) > loadEvery {
		b.spare, b.checked = b.hasSpareProcessor(), now
	}
	if b.awoke.IsZero() {
		b.awoke = now
	}
	return now.Add(pollTime), b.spare && b.credit >= missCost && now.Sub(b.awoke) <= maxStretch
}

func (b *pollBudget) noteRequest() { b.credit = min(b.credit+1, maxCredit) }
func (b *pollBudget) noteMiss()    { b.credit -= missCost }
func (b *pollBudget) noteSleep()   { b.awoke = time.Time{} }

// loadFile is an open /proc/loadavg, or -1.
type loadFile int

func openLoadFile() loadFile {
	fd, err := unix.Open("/proc/loadavg", unix.O_RDONLY|unix.O_CLOEXEC, 0)
	if err != nil {
		return -1
	}
	return loadFile(fd)
}

func (f loadFile) close() { _ = unix.Close(int(f)) } // Nothing was written.

// hasSpareProcessor reports whether fewer threads of the whole machine want to run than this process
// has processors. Otherwise polling would take time from them, and would save none, since no
// processor falls idle.
func (f loadFile) hasSpareProcessor() bool {
	text := make([]byte, 128)
	size, errno := briefCall(unix.SYS_PREAD64, uintptr(f), text)
	if errno != 0 {
		return false
	}
	running, ok := runnableThreads(text[:size])
	return ok && running < runtime.NumCPU()
}

// runnableThreads reads the 3 in a line such as "0.20 0.18 0.12 3/80 11206".
func runnableThreads(loadavg []byte) (int, bool) {
	head, _, found := bytes.Cut(loadavg, []byte("/"))
	count, err := strconv.Atoi(string(head[bytes.LastIndexByte(head, ' ')+1:]))
	return count, found && err == nil
}
