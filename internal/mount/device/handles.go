package device

import (
	"unsafe"

	"github.com/hanwen/go-fuse/v2/fuse"
)

// OwnHandles is where the handles begin that the file system gives to the mount's own opens. They stand for no
// file, so the file system hears only of their flush and release. Any other use of one gets EBADF.
const OwnHandles = 1 << 63

// usesOwnHandle reports whether a request must be refused. A security module may read each
// file as it is opened, and whoever may trace the mount can copy its descriptors.
func usesOwnHandle(request []byte) bool {
	// These are from linux/fuse.h. Each begins with a handle, which may be one for reading only.
	const fsync, getLock, setLock, awaitLock, lseek, copyFileRange = 20, 31, 32, 33, 46, 47
	switch as[fuse.InHeader](request).Opcode {
	case opRead, opIoctl, fsync, getLock, setLock, awaitLock, lseek, copyFileRange:
		return *as[uint64](request[unsafe.Sizeof(fuse.InHeader{}):]) >= OwnHandles
	}
	return false
}
