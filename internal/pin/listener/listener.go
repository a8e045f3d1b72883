// Package listener answers the few system calls that a task's namespaces would get wrong, and that never reach a mount: the flock of a
// directory (locks.go), the reading and setting of an ACL (acls.go), and what would give a file's rights to the wrong group (groups.go).
// A seccomp filter hands them over (filter.go).
//
// The listener is a process of its own, outside the task's user namespace and its session. It lives for as long as any process has the filter,
// even if 'realmfs pin' is killed. It keeps no state, and judges each call by its caller alone, so it also serves the tasks inside its own.
package listener

import (
	"errors"
	"fmt"
	"os"
	"os/signal"
	"slices"
	"strconv"
	"strings"
	"sync"
	"syscall"
	"unsafe"

	"golang.org/x/sys/unix"
)

// programName is the name under which Start runs the program again.
const programName = "realmfs-pin-listener"

// callsFD is the listener's descriptor of the filter.
const callsFD = 0

// Process is a listener, as its parent has it.
type Process struct {
	ID     int
	report *os.File // Its output. It writes only why the task must not count as done.
}

// Start starts the listener as a child. It takes the result of Install, and how the binds of live views are named.
func Start(calls *os.File, duties Duties, views ViewNames) (*Process, error) {
	report, err := unix.MemfdCreate(programName, unix.MFD_CLOEXEC)
	if err != nil {
		return nil, err
	}
	p := &Process{report: os.NewFile(uintptr(report), programName)}
	p.ID, err = syscall.ForkExec("/proc/self/exe", []string{programName, strconv.Itoa(int(duties)), views.GatePrefix, views.LiveSuffix},
		&syscall.ProcAttr{Dir: "/", Files: []uintptr{calls.Fd(), uintptr(report), uintptr(report)}, Sys: &syscall.SysProcAttr{Setsid: true}})
	if err != nil {
		return nil, errors.Join(fmt.Errorf("cannot start %s: %w", programName, err), p.report.Close())
	}
	return p, nil
}

// Verdict returns why the task must not count as done, if the listener has said so. It may be called once.
func (p *Process) Verdict() error {
	defer p.report.Close()
	said := make([]byte, 1024)
	if length, _ := p.report.ReadAt(said, 0); length > 0 {
		first, _, _ := strings.Cut(string(said[:length]), "\n")
		return errors.New(first)
	}
	return nil
}

// init runs the listener, and then never returns. That spares it the initialisation of most of the program.
func init() {
	if len(os.Args) != 4 || os.Args[0] != programName {
		return
	}
	duties, err := strconv.Atoi(os.Args[1])
	if err == nil {
		closeInherited()
		err = (&listener{duties: Duties(duties), views: ViewNames{os.Args[2], os.Args[3]}}).serve()
	}
	if err != nil {
		fmt.Fprintln(os.Stderr, programName+":", err)
		os.Exit(1)
	}
	os.Exit(0)
}

// closeInherited closes the descriptors that were meant for the command. Somebody may be waiting for the end of such a pipe or lock.
func closeInherited() {
	entries, _ := os.ReadDir("/proc/self/fd") // The program was started by way of /proc.
	for _, entry := range entries {
		fd, _ := strconv.Atoi(entry.Name())
		if flags, err := unix.FcntlInt(uintptr(fd), unix.F_GETFD, 0); fd > unix.Stderr && err == nil && flags&unix.FD_CLOEXEC == 0 {
			_ = unix.Close(fd)
		}
	}
}

type listener struct {
	duties Duties
	views  ViewNames
	told   sync.Once
}

// call is a struct seccomp_notif.
type call struct {
	id     uint64
	thread uint32
	_      uint32
	number uint32
	arch   uint32
	_      uint64
	args   [6]uint64
}

// answer is a struct seccomp_notif_resp.
type answer struct {
	id    uint64
	value int64
	errno int32 // Negative.
	flags uint32
}

// proceed leaves a call to the kernel.
var proceed = answer{flags: unix.SECCOMP_USER_NOTIF_FLAG_CONTINUE}

func failure(err error) answer {
	errno, isErrno := errors.AsType[unix.Errno](err)
	if !isErrno {
		errno = unix.EIO
	}
	return answer{errno: -int32(errno)}
}

// serve returns once no process has the filter. There is a goroutine for each thread that waits, and the end of this process ends those.
func (l *listener) serve() error {
	// A supervisor that signals every process of a job means the command, which may need its locks to clean up.
	signal.Ignore(unix.SIGHUP, unix.SIGINT, unix.SIGQUIT, unix.SIGTERM, unix.SIGUSR1, unix.SIGUSR2)
	// From Linux 6.6 on this runs the listener on the caller's processor at once, which shortens the time in which a signal gives EINTR.
	_ = unix.IoctlSetInt(callsFD, unix.SECCOMP_IOCTL_NOTIF_SET_FLAGS, unix.SECCOMP_USER_NOTIF_FD_SYNC_WAKE_UP)
	for {
		events := []unix.PollFd{{Fd: callsFD, Events: unix.POLLIN}}
		_, err := unix.Poll(events, -1)
		if err == nil && events[0].Revents&unix.POLLHUP != 0 {
			return nil
		}
		c := new(call)
		if err == nil && events[0].Revents&unix.POLLIN == 0 { // A signal has interrupted the look.
			continue
		} else if err == nil {
			err = ioctl(unix.SECCOMP_IOCTL_NOTIF_RECV, unsafe.Pointer(c))
		}
		if err == nil {
			go l.answer(c)
		} else if !errors.Is(err, unix.EINTR) && !errors.Is(err, unix.ENOENT) { // The caller has given up.
			return err
		}
	}
}

func (l *listener) answer(c *call) {
	var a answer
	switch k := c.kind(); {
	case k == flock && c.args[1] == probe:
		a.value = int64(l.duties)
	case k == flock:
		a = l.judgeLock(c)
	case k == getgroups:
		a = c.listGroups()
	case k >= chmod:
		a = l.judgeChmod(c, k)
	case k >= chown:
		a = l.judgeChown(c)
	default:
		a = l.passACL(c, k)
	}
	a.id = c.id
	for errors.Is(ioctl(unix.SECCOMP_IOCTL_NOTIF_SEND, unsafe.Pointer(&a)), unix.EINTR) { // Any other error says that the caller has gone.
		continue
	}
}

func (c *call) kind() kind {
	n := numberings[slices.IndexFunc(numberings, func(n numbering) bool { return n.arch == c.arch })]
	return kind(slices.Index(n.numbers[:], c.number&^x32Bit))
}

// isWaiting reports whether the thread is still in this call, so that all that was learnt by its id is true of the caller.
func (c *call) isWaiting() bool {
	err := ioctl(unix.SECCOMP_IOCTL_NOTIF_ID_VALID, unsafe.Pointer(&c.id))
	return err == nil || errors.Is(err, unix.EINTR) && c.isWaiting()
}

func (l *listener) kill(c *call, why string) {
	l.told.Do(func() {
		fmt.Fprintln(os.Stderr, why+", or have root start the task and change the user inside it")
	})
	_ = unix.Kill(int(c.thread), unix.SIGKILL) // It may have ended.
}

func ioctl(request uintptr, argument unsafe.Pointer) error {
	if _, _, errno := unix.Syscall(unix.SYS_IOCTL, callsFD, request, uintptr(argument)); errno != 0 {
		return errno
	}
	return nil
}
