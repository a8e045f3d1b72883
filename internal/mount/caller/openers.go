package caller

import (
	"fmt"
	"os"
	"path/filepath"
	"strconv"
	"strings"

	"golang.org/x/sys/unix"
)

// OpenWritten returns an O_PATH descriptor of a file that a thread has open for writing. It sends no request.
func OpenWritten(thread uint32, device, inode uint64) (fd int, _ error) {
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

// OnlyPlainWritesAwaitAPage reports whether a thread that may be traced is writing to a file and waits for a page, and no such
// thread is appending. The thread then has the inode's lock, unlike one that is asleep in the same call and waits for that lock.
func OnlyPlainWritesAwaitAPage(device, inode uint64) (found bool) {
	threads, _ := filepath.Glob("/proc/[0-9]*/task/*") // It fails only for a malformed pattern.
	for _, dir := range threads {
		if !Thread(dir).awaitsPage() {
			continue
		}
		call := ParseSystemCall(Thread(dir).read("syscall"))
		if w, isWrite := call.asWrite(Thread(dir).read); isWrite && w.Inode == inode && leadsTo(fmt.Sprint(dir, "/fd/", call.Descriptor), device, inode) {
			if w.Appends {
				return false
			}
			found = true
		}
	}
	return found
}

// OwnWritevAwaitsAPage reports whether a thread of this process is in that call, and waits for a page.
func OwnWritevAwaitsAPage(thread int) bool {
	t := Thread(fmt.Sprint("/proc/self/task/", thread))
	return ParseSystemCall(t.read("syscall")).Number == unix.SYS_WRITEV && t.awaitsPage()
}
