package caller

import (
	"os"
	"path/filepath"
	"slices"
	"strings"

	"golang.org/x/sys/unix"
)

// File is a file's st_dev and st_ino. The first is 0 if it is unknown.
type File struct{ Device, Inode uint64 }

// mayLeadTo is false if one of the thread's links in procfs leads to another file. It asks no file system.
func (t Thread) mayLeadTo(link string, file File) bool {
	var stat unix.Statx_t
	err := unix.Statx(unix.AT_FDCWD, string(t)+"/"+link, unix.AT_STATX_DONT_SYNC, unix.STATX_INO, &stat)
	return err != nil || stat.Ino == file.Inode && (file.Device == 0 || unix.Mkdev(stat.Dev_major, stat.Dev_minor) == file.Device)
}

// MayChangeFrom reports whether the thread is changing something by a path that may start in a directory.
func (t Thread) MayChangeFrom(dir File) bool {
	call := t.Call()
	return call.ChangesByPath() && t.mayHold(dir) && slices.ContainsFunc(call.changedPaths(), func(address uint64) bool {
		start := t.textAt(address)
		return !strings.HasPrefix(start, "/") || strings.HasPrefix(start, "/proc/") || strings.HasPrefix(start, "/dev/")
	})
}

// textAt returns the first bytes of a string, or "". The read may wait for a page of this very mount.
func (t Thread) textAt(address uint64) string {
	return readInTime(func() string {
		memory, err := os.Open(string(t) + "/mem")
		if err != nil {
			return ""
		}
		defer memory.Close()
		var start [8]byte
		_, _ = memory.ReadAt(start[:], int64(address)) // What it cannot read stays zero.
		return unix.ByteSliceToString(start[:])
	})
}

// mayHold reports whether the thread may have a directory as its working directory, or by a descriptor.
func (t Thread) mayHold(dir File) bool {
	descriptors, _ := filepath.Glob(string(t) + "/fd/*") // It fails only for a malformed pattern.
	return t.mayLeadTo("cwd", dir) || slices.ContainsFunc(descriptors, func(link string) bool { return t.mayLeadTo("fd/"+filepath.Base(link), dir) })
}
