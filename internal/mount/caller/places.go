package caller

import (
	"path/filepath"
	"slices"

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

// MayHold reports whether the thread may have a directory as its working directory, or by a descriptor.
func (t Thread) MayHold(dir File) bool {
	descriptors, _ := filepath.Glob(string(t) + "/fd/*") // It fails only for a malformed pattern.
	return t.mayLeadTo("cwd", dir) || slices.ContainsFunc(descriptors, func(link string) bool { return t.mayLeadTo("fd/"+filepath.Base(link), dir) })
}
