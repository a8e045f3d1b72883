package caller

import (
	"fmt"
	"os"
	"path/filepath"
	"strconv"
	"strings"

	"golang.org/x/sys/unix"
)

// OpenWritten returns an O_PATH descriptor of a file that a thread has open for writing. It sends no request either.
func OpenWritten(thread uint32, device, inode uint64) (fd int, _ error) {
	if !IsVisible(thread) {
		return -1, unix.ESRCH
	}
	return openWritten(pathOf(thread, "fd/*"), device, inode)
}

// OpenWritten is the same for a hidden thread. It looks through the descriptors of every process of the machine.
func (h Host) OpenWritten(device, inode uint64) (fd int, _ error) {
	return openWritten(string(h)+"/[0-9]*/fd/*", device, inode)
}

func openWritten(pattern string, device, inode uint64) (fd int, _ error) {
	links, _ := filepath.Glob(pattern) // It fails only for a malformed pattern.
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

// MayHaveWriter reports false if no process has a descriptor of a file that was opened for writing, nor a mapping of one.
// It reads the descriptors and the mappings of every process of the machine.
func (h Host) MayHaveWriter(device, inode uint64) bool {
	if fd, err := h.OpenWritten(device, inode); err == nil {
		_ = unix.Close(fd) // It is only a path.
		return true
	}
	processes, _ := filepath.Glob(string(h) + "/[0-9]*") // It fails only for a malformed pattern.
	for _, process := range processes {
		for _, mapping := range mappingsOf(process, device, inode) {
			if link, err := os.Lstat(mapping); err != nil || link.Mode()&unix.S_IWUSR != 0 {
				return true
			}
		}
	}
	return !h.ShowsAll()
}

// mappingsOf returns the links in procfs of a process's mappings of a file. It waits while the process has its memory locked.
func mappingsOf(process string, device, inode uint64) (links []string) {
	file := fmt.Sprintf(" %02x:%02x %d ", unix.Major(device), unix.Minor(device), inode)
	maps, _ := os.ReadFile(process + "/maps") // It may have gone.
	for line := range strings.Lines(string(maps)) {
		if strings.Contains(line, file) {
			var start, end uint64
			_, _ = fmt.Sscanf(line, "%x-%x", &start, &end) // The kernel has written it.
			links = append(links, fmt.Sprintf("%s/map_files/%x-%x", process, start, end))
		}
	}
	return links
}
