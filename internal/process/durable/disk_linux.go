package durable

import (
	"syscall"
	"unsafe"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// An ordinary system call keeps its processor until Go's monitor thread, which polls every
// 20 µs meanwhile, takes it away. That costs more than the call, and a process with few
// processors stands still until then. The calls here give up theirs at once, where a file
// is a real one.

// ReadAt is for bytes that the kernel is unlikely to have at hand.
func ReadAt(file vfs.File, b []byte, offset int64) (done int, err error) {
	if fd := file.Fd(); fd != vfs.InvalidFd {
		n, errno := read(fd, uintptr(unsafe.Pointer(unsafe.SliceData(b))), uintptr(len(b)), uintptr(offset))
		if err = failure(errno); err != nil {
			return 0, err
		}
		if done = max(int(n), 0); done == len(b) {
			return done, nil
		}
	}
	n, err := file.ReadAt(b[done:], offset+int64(done))
	return done + n, err
}

// Append writes at most 1,024 pieces, and syncs the file's data. After a failed sync the
// kernel may have let go of the bytes, and says nothing a second time. A file in memory
// may spoil the pieces.
func Append(file vfs.File, pieces ...[]byte) (unwritten, unsynced error) {
	done, synced := 0, false
	if fd := file.Fd(); fd != vfs.InvalidFd {
		vectors := make([]syscall.Iovec, len(pieces))
		for i, piece := range pieces {
			vectors[i].Base = unsafe.SliceData(piece)
			vectors[i].SetLen(len(piece))
		}
		n, writing, syncing := writeAndSync(fd, uintptr(unsafe.Pointer(unsafe.SliceData(vectors))), uintptr(len(vectors)))
		if unwritten, unsynced = failure(writing), failure(syncing); unwritten != nil || unsynced != nil {
			return unwritten, unsynced
		}
		done, synced = max(int(n), 0), syncing == 0
	}
	for _, piece := range pieces { // What a short write has left.
		if done < len(piece) {
			if _, err := file.Write(piece[done:]); err != nil {
				return err, nil
			}
			synced = false
		}
		done = max(done-len(piece), 0)
	}
	if synced {
		return nil, nil
	}
	return nil, file.SyncData()
}

// failure leaves an interrupted call, which returns -1, to be made again the ordinary way.
func failure(errno syscall.Errno) error {
	if errno == 0 || errno == syscall.EINTR {
		return nil
	}
	return errno
}

// Without a processor the stack must not grow, and the race detector must not run.

//go:uintptrescapes
//go:nosplit
//go:norace
func read(fd, memory, count, offset uintptr) (n uintptr, errno syscall.Errno) {
	entersyscallblock()
	n, _, errno = syscall.RawSyscall6(syscall.SYS_PREAD64, fd, memory, count, offset, 0, 0)
	exitsyscall()
	return n, errno
}

//go:uintptrescapes
//go:nosplit
//go:norace
func writeAndSync(fd, vectors, count uintptr) (n uintptr, writing, syncing syscall.Errno) {
	entersyscallblock()
	n, _, writing = syscall.RawSyscall6(syscall.SYS_WRITEV, fd, vectors, count, 0, 0, 0)
	_, _, syncing = syscall.RawSyscall6(syscall.SYS_FDATASYNC, fd, 0, 0, 0, 0, 0)
	exitsyscall()
	return n, writing, syncing
}

// Go has promised to keep these two for such use (go.dev/issue/67401).

//go:linkname entersyscallblock runtime.entersyscallblock
func entersyscallblock()

//go:linkname exitsyscall runtime.exitsyscall
func exitsyscall()
