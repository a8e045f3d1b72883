package tuning

import (
	"sync"

	"golang.org/x/sys/unix"
)

// MountDescriptors is ample for a mount, which keeps one for each of up to 256 calling threads, and one for each connection.
const MountDescriptors = 4096

// WidenDescriptorTable has the kernel make room for so many descriptors, in the background. The caller must call wait before it ends.
//
// Each time that the table is full, the kernel doubles it and waits for a grace period of RCU, which takes tens of milliseconds.
// A mount's reader opens files in procfs, so every program on that mount would wait too (journal/the-tail-of-a-save.md).
func WidenDescriptorTable(count int) (wait func()) {
	var widening sync.WaitGroup
	widening.Go(func() {
		var limit unix.Rlimit
		if unix.Getrlimit(unix.RLIMIT_NOFILE, &limit) != nil {
			return
		}
		low, err := unix.Eventfd(0, unix.EFD_CLOEXEC)
		if err != nil {
			return
		}
		defer unix.Close(low)
		if high, err := unix.FcntlInt(uintptr(low), unix.F_DUPFD_CLOEXEC, int(min(uint64(count), limit.Cur))-1); err == nil {
			_ = unix.Close(high) // The table never shrinks.
		}
	})
	return widening.Wait
}
