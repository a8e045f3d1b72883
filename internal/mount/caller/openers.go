package caller

import (
	"os"
	"path/filepath"
	"strconv"

	"golang.org/x/sys/unix"
)

// OpenWritten returns an O_PATH descriptor of a file that a thread has open for writing. It sends no request either.
func OpenWritten(thread uint32, device, inode uint64) (fd int, _ error) {
	if !IsVisible(thread) {
		return -1, unix.ESRCH
	}
	links, _ := filepath.Glob(pathOf(thread, "fd/*")) // It fails only for a malformed pattern.
	for _, link := range links {
		if info, err := os.Lstat(link); err != nil || info.Mode()&unix.S_IWUSR == 0 || !leadsTo(link, device, inode) {
			continue
		}
		if fd, err := unix.Open(link, unix.O_PATH|unix.O_CLOEXEC, 0); err == nil {
			if leadsTo("/proc/self/fd/"+strconv.Itoa(fd), device, inode) { // Its number may have been used again.
				return fd, nil
			}
			_ = unix.Close(fd) // It is only a path.
		}
	}
	return -1, unix.ENOENT
}

func leadsTo(link string, device, inode uint64) bool {
	var file unix.Statx_t
	err := unix.Statx(unix.AT_FDCWD, link, unix.AT_STATX_DONT_SYNC, unix.STATX_INO, &file)
	return err == nil && file.Ino == inode && unix.Mkdev(file.Dev_major, file.Dev_minor) == device
}
