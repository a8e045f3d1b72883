package device

import (
	"unsafe"

	"github.com/hanwen/go-fuse/v2/fuse"
)

// OwnHandles is where the handles begin that the file system gives to the mount's own opens. They stand for no
// file, so the file system hears only of their flush and release. Any other use of one gets EBADF.
const OwnHandles = 1 << 63

// BriefRelease is set in the handles of a small file that is never written. If the kernel drops such a file's pages at
// a release, it waits for none: they are never dirty, and a read that has one locked keeps the inode from being dropped.
const BriefRelease = 1 << 62

// mayDropPages reports whether the kernel may drop an inode inside the answer to a request, and wait for its pages.
func mayDropPages(request []byte) bool {
	op := as[fuse.InHeader](request).Opcode
	return op == opReleaseDir || op == opRelease && as[fuse.ReleaseIn](request).Fh&BriefRelease == 0
}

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
