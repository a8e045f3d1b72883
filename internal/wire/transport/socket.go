package transport

import (
	"io"
	"net"
	"syscall"
	"unsafe"

	"golang.org/x/sys/unix"
)

// briefBytes is the most that one brief system call moves.
const briefBytes = 128 << 10

// socket makes short reads and writes without telling the Go scheduler, as they
// cannot block. An ordinary system call wakes the runtime's monitor thread if the
// process was idle, and for a small message that costs more than the call.
type socket struct {
	net.Conn
	raw syscall.RawConn // Nil for a pipe.
}

func newSocket(c net.Conn) socket {
	s := socket{Conn: c}
	if tcp, ok := c.(*net.TCPConn); ok {
		s.raw, _ = tcp.SyscallConn() // Fails only on nil.
	}
	return s
}

func briefCall(trap, fd uintptr, p []byte) (int, syscall.Errno) {
	n, _, errno := unix.RawSyscall(trap, fd, uintptr(unsafe.Pointer(unsafe.SliceData(p))), uintptr(len(p)))
	if errno != 0 {
		return 0, errno
	}
	return int(n), 0
}

func (s socket) Read(p []byte) (n int, err error) {
	if s.raw == nil || len(p) == 0 || len(p) > briefBytes {
		return s.Conn.Read(p)
	}
	var errno syscall.Errno
	err = s.raw.Read(func(fd uintptr) bool {
		n, errno = briefCall(unix.SYS_READ, fd, p)
		return errno != unix.EAGAIN
	})
	switch {
	case err == nil && errno != 0:
		return 0, errno
	case err == nil && n == 0:
		return 0, io.EOF
	}
	return n, err
}

// offer writes what the socket takes at once, and returns the rest. It leaves a
// failure for the next Write to find.
func (s socket) offer(p []byte) (rest []byte) {
	if s.raw == nil {
		return p
	}
	n := 0
	_ = s.raw.Write(func(fd uintptr) bool {
		n, _ = briefCall(unix.SYS_WRITE, fd, p[:min(len(p), briefBytes)])
		return true
	})
	return p[n:]
}
