package caller

import (
	"os"
	"strconv"

	"golang.org/x/sys/unix"
)

// Census finds the descriptors on one file system for which the kernel has sent no open: those with O_PATH, and those of FIFOs.
type Census struct {
	Device uint64
	// FIFOs is worth setting only if the file system has any, since it takes a look at every open file.
	FIFOs bool
}

// Add notes the st_ino of those that a thread has, if it may look. It sends no request.
func (c Census) Add(found map[uint64]bool, thread uint32) {
	dir, err := os.Open(pathOf(thread, "fd"))
	if err != nil {
		return
	}
	defer dir.Close()
	names, _ := dir.Readdirnames(-1) // The thread may have ended.
	for _, name := range names {
		var link unix.Stat_t
		if unix.Fstatat(int(dir.Fd()), name, &link, unix.AT_SYMLINK_NOFOLLOW) != nil {
			continue
		}
		isPath := link.Mode&(unix.S_IRUSR|unix.S_IWUSR) == 0
		var file unix.Statx_t
		if !isPath && !c.FIFOs || unix.Statx(int(dir.Fd()), name, unix.AT_STATX_DONT_SYNC, unix.STATX_TYPE|unix.STATX_INO, &file) != nil {
			continue
		}
		if unix.Mkdev(file.Dev_major, file.Dev_minor) == c.Device && (isPath || file.Mode&unix.S_IFMT == unix.S_IFIFO) {
			found[file.Ino] = true
		}
	}
}

// AddAll looks at every process but this one.
func (c Census) AddAll(found map[uint64]bool) {
	entries, _ := os.ReadDir("/proc") // Without it there is nothing to find.
	for _, entry := range entries {
		if process, err := strconv.ParseUint(entry.Name(), 10, 32); err == nil && int(process) != os.Getpid() {
			c.Add(found, uint32(process))
		}
	}
}
