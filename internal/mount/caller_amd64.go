package mount

import "golang.org/x/sys/unix"

// oldPathArguments is pathArguments for the calls that newer architectures lack.
func oldPathArguments(call int) []int {
	switch call {
	case unix.SYS_MKDIR, unix.SYS_MKNOD:
		return []int{0}
	case unix.SYS_SYMLINK:
		return []int{1}
	case unix.SYS_LINK:
		return []int{0, 1}
	}
	return nil
}

func isOldRename(call int) bool { return call == unix.SYS_RENAME || call == unix.SYS_RENAMEAT }
