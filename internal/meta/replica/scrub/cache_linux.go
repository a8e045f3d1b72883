package scrub

import (
	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"
)

// forgetCache makes later reads of a synced file come from the disk. They
// read nothing ahead: that would cache a log in large pieces, and each small write
// to it would then dirty a whole piece.
func forgetCache(file vfs.File) {
	if fd := file.Fd(); fd != vfs.InvalidFd {
		_ = unix.Fadvise(int(fd), 0, 0, unix.FADV_DONTNEED)
		_ = unix.Fadvise(int(fd), 0, 0, unix.FADV_RANDOM)
	}
}
