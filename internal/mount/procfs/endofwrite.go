package procfs

import "golang.org/x/sys/unix"

// EndsWrite reports whether a request is known to be the last part of the system
// call in which a thread waits. A stream of full-sized writes would otherwise look
// like one long write(), and hold up every close on the mount. Procfs is only a
// shortcut: it may be closed to us, and whatever does not match exactly counts as no.
func (t Thread) EndsWrite(offset uint64, length int) bool {
	line, _ := t.peek("syscall")
	return describesEnd(line, offset, uint64(length))
}

func describesEnd(line string, offset, length uint64) bool {
	call, arguments := parseCall(line)
	count, position := arguments[2], arguments[3]
	return call == unix.SYS_WRITE && count == length ||
		call == unix.SYS_PWRITE64 && position <= offset && position+count == offset+length
}
