package mount

import (
	"cmp"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"github.com/realmfs/realmfs/client"
)

// FUSE does not say where a write() ends, but procfs does. It counts each thread's writes as they
// return. So pieces with the same count belong to one call, and a greater count shows that the call is over.
// The same count shows that it is not, provided that it is a call of a kind that is counted.
// That is seen while the first piece waits for its answer. Later, the thread may be in its next call.

const (
	// Reading procfs waits while the process is in execve, which may be waiting for this mount.
	// The client's lock is held during a glance, which can be repeated.
	glanceLimit = 20 * time.Millisecond
	// sleepLimit is how long a caller may take to begin waiting for its answer. An asynchronous one never need.
	sleepLimit = time.Second
)

// countedCalls are those that write to their first argument, and are counted once all is written.
var countedCalls = []int{unix.SYS_WRITE, unix.SYS_PWRITE64, unix.SYS_WRITEV, unix.SYS_PWRITEV, unix.SYS_PWRITEV2}

// writeCall is one write() of a thread that procfs shows.
type writeCall struct {
	thread uint32
	count  uint64     // Of the thread's writes before this one.
	ino    uint64     // As stat gives it.
	seen   systemCall // At the first piece. It is unknownCall if the mount may not see that.

	bytes    atomic.Uint64 // Of its pieces so far.
	glancing atomic.Bool
}

// callOf returns the call that a piece belongs to, or nil if its end cannot be seen.
func (r *request) callOf(bytes int) *writeCall {
	thread, n, kernel := r.caller.Pid, r.node, r.kernel
	if !isVisible(thread) {
		return nil
	}
	call, found := within(2*sleepLimit, func() (*writeCall, bool) {
		count, found := countOf(thread)
		if latest := n.writing.Load(); !found || latest != nil && latest.thread == thread && latest.count == count {
			return latest, found
		}
		seen, err := awaitSystemCall(thread, sleepLimit, kernel.Relieve)
		call := &writeCall{thread: thread, count: count, ino: inodeNumber(n.ID), seen: seen}
		return call, err != nil || seen == stillRunning || call.isCounted()
	})
	if !found {
		return nil
	}
	n.writing.Store(call)
	if call.seen == stillRunning { // It is remembered, so that its next pieces need not wait too.
		return nil
	}
	call.bytes.Add(uint64(bytes))
	return call
}

func (c *writeCall) isCounted() bool { return slices.Contains(countedCalls, c.seen.number) }

func countOf(thread uint32) (uint64, bool) { return procNumber(thread, "io", "syscw:") }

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
	switch count, found := countOf(c.thread); {
	case found && count != c.count, !found && unix.Kill(int(c.thread), 0) == unix.ESRCH:
		return client.Returned
	case !found || !c.isCounted():
		return client.Hidden
	}
	// If the pieces were asynchronous, the thread may have gone on to write elsewhere.
	if ino, known := procNumber(c.thread, fmt.Sprint("fdinfo/", c.seen.descriptor), "ino:"); !known || ino != c.ino {
		return client.Hidden
	}
	return client.UnderWay
}

// procText reads one of a thread's short files, with fewer system calls than package os takes.
func procText(thread uint32, name string) (string, error) {
	fd, err := unix.Open(fmt.Sprintf("/proc/%d/task/%[1]d/%s", thread, name), unix.O_RDONLY|unix.O_CLOEXEC, 0)
	if err != nil {
		return "", err
	}
	defer unix.Close(fd)
	var text [256]byte
	size, err := unix.Read(fd, text[:])
	return string(text[:max(size, 0)]), err
}

// procNumber returns the number that follows a label in such a file.
func procNumber(thread uint32, name, label string) (uint64, bool) {
	text, _ := procText(thread, name)
	_, rest, _ := strings.Cut(text, "\n"+label)
	line, _, whole := strings.Cut(rest, "\n")
	number, err := strconv.ParseUint(strings.TrimSpace(line), 10, 64)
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

// unfinishedWrite is a write() of which the client expects another piece. That piece must
// not wait for stores: the client would take the silence for the end, and commit half.
type unfinishedWrite struct {
	handle, end uint64
	call        client.Call // It may be nil.
	until       time.Time
}

// notePiece comes just before a piece's answer.
func (n *node) notePiece(in *fuse.WriteIn, piece client.Write) {
	if !piece.More {
		n.unfinished.Store(nil)
		return
	}
	until := time.Now().Add(cmp.Or(piece.Patience, afterShortPiece))
	n.unfinished.Store(&unfinishedWrite{in.Fh, in.Offset + uint64(len(piece.Data)), piece.Call, until})
}

func (w *unfinishedWrite) isContinuedBy(in *fuse.WriteIn) bool {
	return w != nil && w.handle == in.Fh && w.end == in.Offset && time.Now().Before(w.until) &&
		(w.call == nil || slices.Contains([]client.Progress{client.UnderWay, client.Hidden}, w.call.Progress()))
}
