package caller

import (
	"fmt"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"golang.org/x/sys/unix"
)

// asleepLimit is how long a caller may lack the processor that it needs to fall asleep.
const asleepLimit = 2 * time.Second

// Seen returns a thread that IsVisible.
func Seen(thread uint32) Thread { return Thread(pathOf(thread, "")) }

// Hidden describes a request that is waiting for its answer, and whose caller is hidden.
type Hidden struct {
	UID, GID uint32
	Locks    bool // It takes or ends a lock.
	Written  File // Zero if it is no write.
}

// cannotComeFrom reports whether the request is a write, and a thread's call is none to that file.
func (who Hidden) cannotComeFrom(t Thread, call SystemCall) bool {
	if who.Written == (File{}) || call.MayBeNarrow {
		return false
	}
	switch call.Number {
	case unix.SYS_WRITE, unix.SYS_PWRITE64, unix.SYS_WRITEV, unix.SYS_PWRITEV, unix.SYS_PWRITEV2, unix.SYS_FALLOCATE:
		return !t.mayLeadTo(fmt.Sprint("fd/", uint32(call.Descriptor)), who.Written)
	case unix.SYS_CLOSE, unix.SYS_EXIT_GROUP, unix.SYS_FSYNC, unix.SYS_FDATASYNC, unix.SYS_READ, unix.SYS_PREAD64, unix.SYS_GETDENTS64:
		return true
	}
	return call.OnlyLooks() || call.Opens() || call.ChangesByPath()
}

// suspect is a thread that may have sent it.
type suspect struct {
	thread Thread
	call   string // As procfs showed it while the thread slept in FUSE, or "".
	used   time.Duration
	answer bool
}

// Ask answers a question about a hidden caller, if all the threads that could be it agree. The caller stays in its
// call, so any that moves on is ruled out. The limit is for that. Like FlushWaiters, this is slow.
func (h Host) Ask(who Hidden, limit time.Duration, question func(Thread) bool) (answer, known bool) {
	if !h.ShowsAll() {
		return false, false
	}
	var all []suspect
	for _, t := range h.possibleCallers() {
		if used, _ := t.schedule(); t.actsAs(who) {
			all = append(all, suspect{thread: t, used: used, answer: question(t)})
		}
	}
	for began := time.Now(); ; time.Sleep(time.Millisecond) {
		if all = narrow(all, who, question); len(all) == 0 {
			return false, false
		}
		agree := !slices.ContainsFunc(all, func(s suspect) bool { return s.answer != all[0].answer })
		if agree && slices.ContainsFunc(all, func(s suspect) bool { return s.call != "" }) {
			return all[0].answer, true
		} else if waited := time.Since(began); waited > limit && (!agree || waited > asleepLimit) {
			return false, false
		}
	}
}

// narrow asks again about each thread that has fallen asleep.
func narrow(suspects []suspect, who Hidden, question func(Thread) bool) []suspect {
	var looks sync.WaitGroup
	for i, before := range suspects {
		looks.Go(func() {
			if s := &suspects[i]; s.isCleared(who) {
				s.thread = ""
			} else if s.call != before.call {
				s.answer = question(s.thread)
			}
		})
	}
	looks.Wait()
	return slices.DeleteFunc(suspects, func(s suspect) bool { return s.thread == "" })
}

func (s *suspect) isCleared(who Hidden) bool {
	if function := s.thread.read("wchan"); !isFUSE(function) {
		used, _ := s.thread.schedule()
		return function != "0" || used-s.used > surelyBusy || strings.Contains(s.thread.read("status"), "\nState:\tZ")
	}
	text := s.thread.systemCall()
	if text == "" || text == running {
		return false
	} else if s.call == "" {
		s.call = text
	}
	call := ParseSystemCall(text)
	return text != s.call || !who.Locks && (call.Number == unix.SYS_FLOCK || call.Number == unix.SYS_FCNTL) || who.cannotComeFrom(s.thread, call)
}

// actsAs compares the ids for file systems, which come last in their lines.
func (t Thread) actsAs(who Hidden) bool {
	status := t.read("status")
	uids, gids := numbers(status, "Uid:"), numbers(status, "Gid:")
	return len(uids) > 0 && len(gids) > 0 && uids[len(uids)-1] == who.UID && gids[len(gids)-1] == who.GID
}

// numbers returns those in the line that begins with a label.
func numbers(text, label string) (all []uint32) {
	_, rest, _ := strings.Cut(text, "\n"+label)
	line, _, _ := strings.Cut(rest, "\n")
	for word := range strings.FieldsSeq(line) {
		number, _ := strconv.ParseUint(word, 10, 32) // The kernel has written it.
		all = append(all, uint32(number))
	}
	return all
}

// IsIn reports whether a group is among the thread's supplementary ones.
func (t Thread) IsIn(group uint32) bool { return slices.Contains(t.Groups(), group) }

// Groups returns the thread's supplementary ones.
func (t Thread) Groups() []uint32 { return numbers(t.read("status"), "Groups:") }

// Call returns the system call in which the thread sleeps.
func (t Thread) Call() SystemCall { return ParseSystemCall(t.systemCall()) }
