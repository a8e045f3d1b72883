package caller

import (
	"errors"
	"sync"

	"golang.org/x/sys/unix"
)

// Exits tells how processes have ended, with one descriptor for each. The zero value is ready.
type Exits struct {
	mu      sync.Mutex
	watched map[uint32]*Exit
}

// Exit stands for the end of one process, and never for that of a later one with the same id.
type Exit struct {
	Process  uint32
	fd       int
	watchers int // Exits.mu guards it.
}

// Watch returns nil if the process has gone. Any other result must be given to Forget.
func (all *Exits) Watch(process uint32) *Exit {
	all.mu.Lock()
	defer all.mu.Unlock()
	e := all.watched[process]
	if e == nil || e.IsReaped() {
		fd, err := unix.PidfdOpen(int(process), 0)
		if err != nil {
			return nil
		}
		if all.watched == nil {
			all.watched = map[uint32]*Exit{}
		}
		e = &Exit{Process: process, fd: fd}
		all.watched[process] = e
	}
	e.watchers++
	return e
}

// Forget ends one Watch.
func (all *Exits) Forget(e *Exit) {
	all.mu.Lock()
	defer all.mu.Unlock()
	if e.watchers--; e.watchers > 0 {
		return
	}
	_ = unix.Close(e.fd) // Nothing was written.
	if all.watched[e.Process] == e {
		delete(all.watched, e.Process)
	}
}

// IsReaped reports whether the process has ended, and its parent has been told.
func (e *Exit) IsReaped() bool { return errors.Is(unix.PidfdSendSignal(e.fd, 0, nil, 0), unix.ESRCH) }

// askEnd is replaced by tests.
var askEnd = unix.IoctlPidfdInfo

// MayBeKilled reports whether a signal has ended the process, or is doing so. Before Linux 6.15 the
// kernel forgets how it has ended once the parent has been told, and then the answer is yes.
func (e *Exit) MayBeKilled() bool {
	const signalBits = 0x7f
	dies := DiesOfSignal(e.Process)
	if !e.IsReaped() { // So its id has been its own all along.
		return dies
	}
	info := unix.PidfdInfo{Mask: unix.PIDFD_INFO_EXIT}
	return askEnd(e.fd, &info) != nil || info.Mask&unix.PIDFD_INFO_EXIT == 0 || info.Exit_code&signalBits != 0
}
