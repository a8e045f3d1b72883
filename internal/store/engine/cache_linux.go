package engine

import (
	"unsafe"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"
)

// bypassCache asks for direct I/O, after which offsets, lengths and buffers must
// be aligned to pages. A file system that refuses works too, only at more cost.
func bypassCache(file vfs.File) {
	if fd := file.Fd(); fd != vfs.InvalidFd {
		_, _ = unix.FcntlInt(fd, unix.F_SETFL, unix.O_DIRECT)
	}
}

// forgetCache makes later reads of a synced file come from the disk.
func forgetCache(file vfs.File) {
	if fd := file.Fd(); fd != vfs.InvalidFd {
		_ = unix.Fadvise(int(fd), 0, 0, unix.FADV_DONTNEED)
	}
}

func alignedBuffer(size int) []byte {
	b := make([]byte, size+pageSize)
	skip := -uintptr(unsafe.Pointer(&b[0])) % pageSize
	return b[skip:][:size:size]
}
