package pin

import (
	"errors"
	"fmt"
	"os"
	"os/signal"
	"slices"
	"sync"
	"syscall"
	"time"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"

	"github.com/realmfs/realmfs/internal/pin/listener"
)

// leftoverNotice is how long processes may outlive the command before the user is told what the wait is for.
const leftoverNotice = 5 * time.Second

// passedOn leaves out what the process was started to ignore, as by nohup, so that the command ignores that too.
var passedOn = slices.DeleteFunc([]os.Signal{
	syscall.SIGHUP, syscall.SIGINT, syscall.SIGQUIT, syscall.SIGTERM, syscall.SIGABRT, syscall.SIGUSR1, syscall.SIGUSR2,
	syscall.SIGALRM, syscall.SIGXCPU, syscall.SIGPWR, syscall.SIGWINCH, syscall.SIGTSTP, syscall.SIGCONT,
}, signal.Ignored)

// supervisor passes signals on to a command, and waits for it and for the processes that it leaves behind.
// Those become this process's children. One goroutine both reaps and signals, so no signal goes to a reused id.
type supervisor struct {
	tell           func(format string, args ...any)
	leaveAfter     time.Duration // See Task.
	onLeave        func()
	signals, exits chan os.Signal
	catching       sync.WaitGroup

	listener *listener.Process // It may be nil. It is a child too, which ends by itself after all the others.
	failure  error

	// strangers are the children that the process had before, such as a shell's "tee" for its log. That ends only after this process.
	strangers []int

	command int // 0 once it has ended.
	status  syscall.WaitStatus
	// ending is the latest signal that asked the task to end. Each process that is left behind gets it once.
	ending syscall.Signal
	told   map[int]bool
}

// newSupervisor begins to catch signals in the background, since the runtime wakes another thread for each one.
// Until catchAll, those that people use to end a process still end this one, as during a wait for the cluster.
func newSupervisor(tell func(string, ...any)) *supervisor {
	s := &supervisor{tell: tell, signals: make(chan os.Signal, 2*len(passedOn)), exits: make(chan os.Signal, 1)}
	if !errors.Is(unix.Waitid(unix.P_ALL, 0, nil, unix.WEXITED|unix.WNOHANG|unix.WNOWAIT, nil), syscall.ECHILD) {
		s.strangers = s.children()
	}
	s.catching.Go(func() {
		signal.Notify(s.signals, slices.DeleteFunc(slices.Clone(passedOn), endsTask)...)
		signal.Notify(s.exits, syscall.SIGCHLD)
	})
	return s
}

func (s *supervisor) catchAll() {
	s.catching.Wait()
	signal.Notify(s.signals, passedOn...)
}

// close lets signals end this process again. Nothing need wait for that.
func (s *supervisor) close() { go signal.Reset(syscall.SIGHUP, syscall.SIGINT, syscall.SIGTERM) }

func endsTask(received os.Signal) bool {
	return slices.Contains([]os.Signal{syscall.SIGHUP, syscall.SIGINT, syscall.SIGQUIT, syscall.SIGTERM, syscall.SIGKILL}, received)
}

func (s *supervisor) await(command int) syscall.WaitStatus {
	var notice, leave <-chan time.Time
	for s.command = command; s.reap(); {
		if s.command == 0 {
			s.endLeftovers()
			if notice == nil {
				notice = time.After(leftoverNotice)
			}
			if leave == nil && s.leaveAfter > 0 {
				leave = time.After(s.leaveAfter)
			}
		}
		select {
		case <-s.exits:
		case received := <-s.signals:
			s.passOn(received.(syscall.Signal))
		case <-notice:
			s.tell("the command has ended; waiting for the processes that it left behind: %v", s.leftovers())
		case <-leave:
			s.tell("the command has ended; the processes that it left behind go on, and their later writes do not count: %v", s.leftovers())
			if s.onLeave != nil {
				s.onLeave()
			}
			return s.status
		}
	}
	return s.status
}

// reap reports whether any child is left, other than strangers.
func (s *supervisor) reap() bool {
	for {
		var status syscall.WaitStatus
		switch pid, err := syscall.Wait4(-1, &status, syscall.WNOHANG, nil); {
		case errors.Is(err, syscall.ECHILD):
			return false
		case pid == 0:
			return s.command != 0 || len(s.strangers) == 0 || len(s.children()) > 0
		case slices.Contains(s.strangers, pid):
			s.strangers = slices.DeleteFunc(s.strangers, func(other int) bool { return other == pid })
		case pid == s.command:
			s.command, s.status = 0, status
		case s.isListener(pid) && status != 0:
			s.failure = fmt.Errorf("the task's listener has ended early (wait status %#x), so the command was stopped", int(status))
			s.passOn(syscall.SIGKILL)
		}
	}
}

func (s *supervisor) isListener(pid int) bool { return s.listener != nil && pid == s.listener.ID }

// passOn ignores errors: a process may have changed its user.
func (s *supervisor) passOn(received syscall.Signal) {
	ends := endsTask(received)
	if ends {
		s.ending, s.told = received, map[int]bool{}
	}
	switch {
	case comesFromTerminal(received):
	case s.command != 0:
		_ = syscall.Kill(s.command, received)
	case !ends:
		for _, pid := range s.leftovers() {
			_ = syscall.Kill(pid, received)
		}
	}
	if received == syscall.SIGTSTP { // A shell waits for its own child to stop.
		_ = syscall.Kill(os.Getpid(), syscall.SIGSTOP)
	}
}

// comesFromTerminal reports whether a signal is one that a terminal sends to its whole foreground group, and this process is in
// that group. The command then has it already, and many programs take a second Ctrl-C as the order to abort.
func comesFromTerminal(received syscall.Signal) bool {
	if !slices.Contains([]syscall.Signal{syscall.SIGINT, syscall.SIGQUIT, syscall.SIGTSTP, syscall.SIGWINCH}, received) {
		return false
	}
	self, err := procfs.Self()
	if err != nil {
		return false
	}
	stat, err := self.Stat()
	return err == nil && stat.TPGID == stat.PGRP
}

func (s *supervisor) endLeftovers() {
	if s.ending == 0 {
		return
	}
	for _, pid := range s.leftovers() {
		if !s.told[pid] {
			s.told[pid], _ = true, syscall.Kill(pid, s.ending)
		}
	}
}

func (s *supervisor) leftovers() []int { return slices.DeleteFunc(s.children(), s.isListener) }

// children leaves out the strangers.
func (s *supervisor) children() (pids []int) {
	all, _ := procfs.AllProcs()
	for _, process := range all {
		if stat, err := process.Stat(); err == nil && stat.PPID == os.Getpid() && !slices.Contains(s.strangers, process.PID) {
			pids = append(pids, process.PID)
		}
	}
	return pids
}
