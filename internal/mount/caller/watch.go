package caller

import (
	"fmt"
	"sync"

	"golang.org/x/sys/unix"
)

// maxYields bounds how often a Watch gives a thread the chance to fall asleep.
const maxYields = 50

// Watch reads one thread's system call cheaply, by keeping its file open. The zero value is ready, and must be closed.
type Watch struct {
	fd     int
	isOpen bool
	text   string // What was last read,
	call   SystemCall
}

// showsCallsDuringExec reports whether the kernel shows a thread's call while its process walks a path for execve.
// Older ones make the reader wait for the execve, which waits for the mount.
var showsCallsDuringExec = sync.OnceValue(func() bool {
	var name unix.Utsname
	var major, minor int
	_ = unix.Uname(&name) // Without a version, the answer is no.
	_, _ = fmt.Sscanf(unix.ByteSliceToString(name.Release[:]), "%d.%d", &major, &minor)
	return major > 5 || major == 5 && minor >= 7
})

// SystemCall returns the call of a thread that has asked the mount about a step of a path, or Unknown.
// The thread must be the same each time.
func (w *Watch) SystemCall(thread uint32) SystemCall {
	if !w.isOpen {
		if !showsCallsDuringExec() {
			return Unknown
		}
		fd, err := unix.Open(pathOf(thread, "syscall"), unix.O_RDONLY|unix.O_CLOEXEC, 0)
		if err != nil {
			return Unknown
		}
		w.fd, w.isOpen = fd, true
	}
	var buffer [256]byte
	for range maxYields {
		size, err := unix.Pread(w.fd, buffer[:], 0)
		if err != nil || size == 0 {
			w.Close() // The thread may have ended, and another have its id.
			return Unknown
		}
		if string(buffer[:size]) == "running\n" {
			_, _, _ = unix.RawSyscall(unix.SYS_SCHED_YIELD, 0, 0, 0) // It cannot fail.
			continue
		}
		if string(buffer[:size]) != w.text {
			w.text = string(buffer[:size])
			w.call = ParseSystemCall(w.text)
		}
		return w.call
	}
	return Unknown
}

// Close leaves the zero value.
func (w *Watch) Close() {
	if w.isOpen {
		_ = unix.Close(w.fd) // It was only read.
	}
	*w = Watch{}
}
