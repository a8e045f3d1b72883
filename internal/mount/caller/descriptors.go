package caller

import (
	"os"
	"strconv"

	"golang.org/x/sys/unix"
)

// Unopened finds the descriptors on one file system for which the kernel has sent no open: those with O_PATH, and those of FIFOs.
type Unopened struct {
	Device uint64
	// FIFOs is worth setting only if the file system has any, since it takes a look at every open file.
	FIFOs bool
}

// Of returns the st_ino of those that a process has, if it may look. It sends no request.
func (u Unopened) Of(process uint32) (inodes []uint64) {
	dir, err := os.Open(pathOf(process, "fd"))
	if err != nil {
		return nil
	}
	defer dir.Close()
	names, _ := dir.Readdirnames(-1) // The process may have ended.
	for _, name := range names {
		var link unix.Stat_t
		if unix.Fstatat(int(dir.Fd()), name, &link, unix.AT_SYMLINK_NOFOLLOW) != nil {
			continue
		}
		isPath := link.Mode&(unix.S_IRUSR|unix.S_IWUSR) == 0
		var file unix.Statx_t
		if !isPath && !u.FIFOs || unix.Statx(int(dir.Fd()), name, unix.AT_STATX_DONT_SYNC, unix.STATX_TYPE|unix.STATX_INO, &file) != nil {
			continue
		}
		if unix.Mkdev(file.Dev_major, file.Dev_minor) == u.Device && (isPath || file.Mode&unix.S_IFMT == unix.S_IFIFO) {
			inodes = append(inodes, file.Ino)
		}
	}
	return inodes
}

// OtherProcesses returns all but this one.
func OtherProcesses() (all []uint32) {
	entries, _ := os.ReadDir("/proc") // Without it there is nothing to find.
	for _, entry := range entries {
		if process, err := strconv.ParseUint(entry.Name(), 10, 32); err == nil && int(process) != os.Getpid() {
			all = append(all, uint32(process))
		}
	}
	return all
}
