package durable

import (
	"syscall"
	"unsafe"
)

// Await makes a system call that waits for the disk, on a file and some memory.
//
// An ordinary call keeps its processor until Go's monitor thread, which polls every
// 20 µs meanwhile, takes it away. That costs more than the call, and a process with few
// processors stands still until then. This one gives up its processor at once.
func Await(trap, fd uintptr, memory unsafe.Pointer, count int, offset int64) (int, error) {
	for {
		switch n, errno := blockingCall(trap, fd, uintptr(memory), uintptr(count), uintptr(offset)); errno {
		case 0:
			return int(n), nil
		case syscall.EINTR:
		default:
			return 0, errno
		}
	}
}

// blockingCall is syscall.Syscall6 but for its first line. Without a processor the stack
// must not grow, and the race detector must not run.
//
//go:uintptrescapes
//go:nosplit
//go:norace
func blockingCall(trap, a1, a2, a3, a4 uintptr) (uintptr, syscall.Errno) {
	entersyscallblock()
	n, _, errno := syscall.RawSyscall6(trap, a1, a2, a3, a4, 0, 0)
	exitsyscall()
	return n, errno
}

// Go has promised to keep these two for such use (go.dev/issue/67401).

//go:linkname entersyscallblock runtime.entersyscallblock
func entersyscallblock()

//go:linkname exitsyscall runtime.exitsyscall
func exitsyscall()
