package mount

import (
	"errors"
	"maps"
	"os"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	"github.com/realmfs/realmfs/client"
)

// If a moved directory's dentry cannot be brought to its true parent (moved.go), a call that climbs
// must fail, and others must not. The kernel's request does not say which it is.
//
// So a caller gets ESTALE at once only if procfs shows ".." in its paths. Any other goes on. If it
// may climb, it is a stray: its next request would be about the former parent, and that one gets ESTALE.
// The kernel starts a call by path once more after that. So a later call, which has come to the
// former parent in another way, still succeeds.

// course is what a caller's paths are known to do.
type course int

const (
	mayClimb course = iota
	climbs
	descends
	courses
)

const (
	// peekLimit bounds the wait for a caller's memory, which may be a mapping of a file that has stalled.
	peekLimit = 100 * time.Millisecond
	maxPeeks  = 256 // Each one that waits holds a thread.
)

// course looks at the caller's system call. Only root does, as in append.go.
func (r *request) course() course {
	if r.caller.Pid == 0 {
		return climbs // All callers in another pid namespace are thread 0, so a stray would be lost among them.
	} else if os.Geteuid() != 0 {
		return mayClimb
	}
	call := r.systemCall()
	if call.number < 0 || call.number == unix.SYS_IO_URING_ENTER {
		return mayClimb
	}
	// A recent answer is newer than the start of a call that met a link before that.
	thread, peeks, metLink := r.caller.Pid, &r.peeks, r.symlinks.metWithin(r.caller.Pid, client.MaxAge)
	seen, _ := within(peekLimit, func() (course, bool) {
		defer peeks.Add(-1)
		if peeks.Add(1) > maxPeeks {
			return mayClimb, false
		}
		return courseOf(thread, call), true
	})
	if seen == descends && metLink {
		return mayClimb
	}
	return seen
}

// courseOf takes whatever could be the address of a path for one.
func courseOf(thread uint32, call systemCall) course {
	text := make([]byte, unix.PathMax)
	local := []unix.Iovec{{Base: &text[0]}}
	local[0].SetLen(len(text))
	for _, address := range call.paths {
		clear(text)
		_, err := unix.ProcessVMReadv(int(thread), local, []unix.RemoteIovec{{Base: uintptr(address), Len: len(text)}}, 0)
		if err != nil && !errors.Is(err, unix.EFAULT) { // That is a number, and no address.
			return mayClimb
		} else if slices.Contains(strings.Split(unix.ByteSliceToString(text), "/"), "..") {
			return climbs
		}
	}
	return descends
}

// symlinks knows when threads last looked up a symbolic link, whose target may have a ".." that
// their arguments lack. A thread that shares a slot with such a one is taken to have met it too.
type symlinks [256]atomic.Pointer[time.Time]

func (s *symlinks) meet(thread uint32) { s[thread%uint32(len(s))].Store(new(time.Now())) }

func (s *symlinks) metWithin(thread uint32, age time.Duration) bool {
	met := s[thread%uint32(len(s))].Load()
	return met != nil && time.Since(*met) <= age
}

// stray is a thread that has been let into a directory whose dentry is under a former parent.
type stray struct {
	dir, parent *node
	since       time.Time
}

// stray lets the caller into such a directory, or returns errWalkAgain.
func (r *request) stray(c course) error {
	if c == climbs {
		return errWalkAgain
	} else if c == descends && !r.symlinks.metWithin(r.caller.Pid, walkPatience) {
		return nil
	}
	if parent := r.noteStray(r.caller.Pid, r.node); parent != nil && parent.ID == client.Root {
		r.forgetAttr(parent) // Otherwise the kernel would not ask about it.
	}
	return nil
}

func (f *fileSystem) noteStray(thread uint32, dir *node) (parent *node) {
	if parent = f.table.Parent(dir); parent == nil {
		return nil
	}
	m := f.moves
	m.mu.Lock()
	defer m.mu.Unlock()
	maps.DeleteFunc(m.strays, func(_ uint32, s stray) bool { return time.Since(s.since) > walkPatience })
	m.lastStray = time.Now()
	m.strays[thread] = stray{dir, parent, m.lastStray}
	return parent
}

func (m *moves) hasStrays() bool {
	m.mu.Lock()
	defer m.mu.Unlock()
	return time.Since(m.lastStray) <= walkPatience
}

// hasClimbedAstray precedes each request that can be the first after a "..".
func (m *moves) hasClimbedAstray(thread uint32, to *node) bool {
	m.mu.Lock()
	defer m.mu.Unlock()
	s := m.strays[thread]
	delete(m.strays, thread)
	if s.parent != to || time.Since(s.since) > walkPatience {
		return false
	}
	clear(s.dir.restsUntil[:]) // The second walk tries the move again.
	return true
}
