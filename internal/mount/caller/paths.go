package caller

import (
	"bytes"
	"runtime"

	"golang.org/x/sys/unix"
)

// maxPath is the length beyond which a path is not read.
const maxPath = 1024

// ChangedPaths returns the addresses of the paths whose last names a call creates, removes or renames, as far as that is known.
func (c SystemCall) ChangedPaths() []uint64 {
	switch {
	case c.MayBeNarrow:
	case c.Number == unix.SYS_OPENAT && c.MayCreateFile(), c.Number == unix.SYS_UNLINKAT, c.Number == unix.SYS_MKDIRAT:
		return []uint64{c.Address}
	case c.Number == unix.SYS_RENAMEAT, c.Number == unix.SYS_RENAMEAT2:
		return []uint64{c.Address, c.Offset}
	case runtime.GOARCH != "amd64":
	case c.Number == oldCreat, c.Number == oldUnlink, c.Number == oldMkdir:
		return []uint64{c.Descriptor}
	case c.Number == oldRename:
		return []uint64{c.Descriptor, c.Address}
	}
	return nil
}

// Renames reports whether the call is known to be a rename.
func (c SystemCall) Renames() bool { return len(c.ChangedPaths()) == 2 }

// RenamesFromOnePlace reports whether it is one whose relative paths would both begin in the same directory.
func (c SystemCall) RenamesFromOnePlace() bool {
	return c.Renames() && (c.Number == oldRename || uint32(c.Descriptor) == uint32(c.Count))
}

// ReadPath returns the text at an address of a thread, or "". That need not be what the kernel has read there.
// It waits for the thread's memory, which can take any time.
func ReadPath(thread uint32, address uint64) string {
	text := make([]byte, maxPath)
	for size := 0; size < maxPath; { // The page after the path's end may be on a slow file system.
		next, page := address+uint64(size), uint64(unix.Getpagesize())
		length := min(maxPath-size, int(page-next%page))
		ours := unix.Iovec{Base: &text[size]}
		ours.SetLen(length)
		if got, _ := unix.ProcessVMReadv(int(thread), []unix.Iovec{ours}, []unix.RemoteIovec{{Base: uintptr(next), Len: length}}, 0); got != length {
			break
		}
		size += length
		if end := bytes.IndexByte(text[:size], 0); end >= 0 {
			return string(text[:end])
		}
	}
	return ""
}
