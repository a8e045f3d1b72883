package mount

import (
	"fmt"
	"os"

	"golang.org/x/sys/unix"
)

// endsWrite reports whether a request is known to be the last part of the system
// call in which a thread waits. A stream of full-sized writes would otherwise look
// like one long write(), and hold up every close on the mount. Procfs is only a
// shortcut: it may be closed to us, and whatever does not match exactly counts as no.
func (t thread) endsWrite(offset uint64, length int) bool {
	line, err := os.ReadFile(fmt.Sprintf("/proc/%d/task/%[1]d/syscall", t))
	return err == nil && describesEnd(string(line), offset, uint64(length))
}

func describesEnd(line string, offset, length uint64) bool {
	var call int
	var fd, buffer, count, position uint64
	if _, err := fmt.Sscanf(line, "%d %v %v %v %v", &call, &fd, &buffer, &count, &position); err != nil {
		return false
	}
	return call == unix.SYS_WRITE && count == length ||
		call == unix.SYS_PWRITE64 && position <= offset && position+count == offset+length
}
