package engine

import (
	"errors"
	"io/fs"
	"syscall"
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

// shorten reports whether it could cut a file down to a size.
func shorten(file vfs.File, size int64) bool {
	fd := file.Fd()
	return fd != vfs.InvalidFd && unix.Ftruncate(int(fd), size) == nil
}

// punchHole does nothing on a file system that has no holes.
func punchHole(file vfs.File, hole span) {
	_ = unix.Fallocate(int(file.Fd()), unix.FALLOC_FL_PUNCH_HOLE|unix.FALLOC_FL_KEEP_SIZE, hole.start, hole.end-hole.start)
}

// bytesInHoles counts them in the first so many bytes of a file. It stops at an error.
func bytesInHoles(file vfs.File, length int64) (total int64) {
	for at := int64(0); at < length; {
		start, err := unix.Seek(int(file.Fd()), at, unix.SEEK_HOLE)
		if err != nil || start >= length {
			break
		}
		if at, err = unix.Seek(int(file.Fd()), start, unix.SEEK_DATA); errors.Is(err, unix.ENXIO) {
			at = length
		} else if err != nil || at <= start {
			break
		}
		total += min(at, length) - start
	}
	return total
}

// allocated returns what a file takes on the disk, past its end too, or 0.
func allocated(info fs.FileInfo) int64 {
	if stat, ok := info.Sys().(*syscall.Stat_t); ok {
		return stat.Blocks * 512
	}
	return 0
}

func isAligned(b []byte) bool { return uintptr(unsafe.Pointer(unsafe.SliceData(b)))%pageSize == 0 }

func align(b []byte, to uintptr) []byte { return b[-uintptr(unsafe.Pointer(&b[0]))%to:] }

func alignedBuffer(size int) []byte { return align(make([]byte, size+pageSize), pageSize)[:size:size] }
