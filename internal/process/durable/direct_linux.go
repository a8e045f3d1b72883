package durable

import (
	"io"
	"syscall"
	"unsafe"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"
)

// PageSize is what direct I/O aligns offsets, lengths and buffers to.
const PageSize = 4096

// BypassCache asks for direct I/O. A file system that refuses works too, only at more cost.
func BypassCache(file vfs.File) {
	if fd := file.Fd(); fd != vfs.InvalidFd {
		_, _ = unix.FcntlInt(fd, unix.F_SETFL, unix.O_DIRECT)
	}
}

// Pages returns zeroed memory that begins with a page.
func Pages(size int) []byte {
	memory := make([]byte, size+PageSize)
	skip := int(-uintptr(unsafe.Pointer(unsafe.SliceData(memory))) % PageSize)
	return memory[skip : skip+size : skip+size]
}

// WriteThrough returns once some bytes of a real file are durable. It does not sync the rest of the
// file, so a disk that can write past its cache need not flush that.
func WriteThrough(file vfs.File, b []byte, offset int64) error {
	for len(b) > 0 {
		vector := syscall.Iovec{Base: unsafe.SliceData(b)}
		vector.SetLen(len(b))
		n, errno := writeThrough(file.Fd(), uintptr(unsafe.Pointer(&vector)), uintptr(offset))
		if err := failure(errno); err != nil {
			return err
		} else if n == 0 {
			return io.ErrShortWrite
		}
		done := max(int(n), 0)
		b, offset = b[done:], offset+int64(done)
	}
	return nil
}

//go:uintptrescapes
//go:nosplit
//go:norace
func writeThrough(fd, vector, offset uintptr) (n uintptr, errno syscall.Errno) {
	entersyscallblock()
	n, _, errno = syscall.RawSyscall6(unix.SYS_PWRITEV2, fd, vector, 1, offset, 0, unix.RWF_DSYNC)
	exitsyscall()
	return n, errno
}
