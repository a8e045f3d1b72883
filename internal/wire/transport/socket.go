package transport

import (
	"io"
	"net"
	"syscall"
	"unsafe"

	"golang.org/x/sys/unix"
)

const (
	// briefBytes is the most that one brief system call moves, and briefPieces in how many pieces.
	briefBytes  = 256 << 10
	briefPieces = 16
)

// socket reads and writes a little at a time without telling the Go scheduler, as they
// cannot block. An ordinary system call wakes the runtime's monitor thread if the
// process was idle, and for a small message that costs more than the call.
type socket struct {
	net.Conn
	raw    syscall.RawConn // Nil for a pipe.
	poller *poller
}

func newSocket(c net.Conn) socket {
	s := socket{Conn: c, poller: &poller{}}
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
	if s.raw == nil || len(p) == 0 {
		return s.Conn.Read(p)
	}
	var errno syscall.Errno
	err = s.raw.Read(func(fd uintptr) bool {
		for {
			if n, errno = briefCall(unix.SYS_READ, fd, p[:min(len(p), briefBytes)]); errno != unix.EAGAIN {
				s.poller.noteFound()
				return true
			} else if !s.poller.looksAgain(fd) {
				return false
			}
		}
	})
	switch {
	case err == nil && errno != 0:
		return 0, errno
	case err == nil && n == 0:
		return 0, io.EOF
	}
	return n, err
}

// unread returns how many bytes the kernel has for Read.
func (s socket) unread() int {
	var bytes int32
	_ = s.raw.Control(func(fd uintptr) { // Both fail only on a closed socket.
		_, _, _ = unix.RawSyscall(unix.SYS_IOCTL, fd, unix.SIOCINQ, uintptr(unsafe.Pointer(&bytes)))
	})
	return int(bytes)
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

// offerAll is offer for several pieces, whose list it uses up.
func (s socket) offerAll(pieces [][]byte) (rest [][]byte) {
	if s.raw == nil {
		return pieces
	}
	_ = s.raw.Write(func(fd uintptr) bool {
		for taken := true; taken && len(pieces) > 0; {
			pieces, taken = briefWrite(fd, pieces)
		}
		return true
	})
	return pieces
}

// briefWrite reports whether the socket took all that it was offered of the first pieces.
func briefWrite(fd uintptr, pieces [][]byte) (rest [][]byte, taken bool) {
	var vectors [briefPieces]unix.Iovec
	count, size := 0, 0
	for ; count < min(len(pieces), briefPieces) && size < briefBytes; count++ {
		n := min(len(pieces[count]), briefBytes-size)
		vectors[count].Base, size = unsafe.SliceData(pieces[count]), size+n
		vectors[count].SetLen(n)
	}
	written, _, errno := unix.RawSyscall(unix.SYS_WRITEV, fd, uintptr(unsafe.Pointer(&vectors)), uintptr(count))
	if errno != 0 {
		return pieces, false
	}
	n := int(written)
	for ; len(pieces) > 0 && len(pieces[0]) <= n; pieces = pieces[1:] {
		n -= len(pieces[0])
	}
	if n > 0 {
		pieces[0] = pieces[0][n:]
	}
	return pieces, int(written) == size
}
