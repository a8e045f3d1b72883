package caller

import (
	"os"
	"path/filepath"
	"strconv"
	"strings"

	"golang.org/x/sys/unix"
)

// Openers returns the other processes that are seen to have a descriptor of a file. It sends no file system a request.
// Handles that are not closed are freed by the collector.
func Openers(device, inode uint64) (found []*Handle) {
	links, _ := filepath.Glob("/proc/[0-9]*/fd/*") // It fails only for a malformed pattern.
	for _, link := range links {
		var file unix.Statx_t
		err := unix.Statx(unix.AT_FDCWD, link, unix.AT_STATX_DONT_SYNC, unix.STATX_INO, &file)
		if err != nil || file.Ino != inode || unix.Mkdev(file.Dev_major, file.Dev_minor) != device {
			continue
		}
		process, _ := strconv.Atoi(strings.Split(link, "/")[2]) // The kernel has named it.
		if handle := Open(uint32(process)); handle != nil && process != os.Getpid() {
			found = append(found, handle)
		}
	}
	return found
}
