package mounts

import (
	"os"
	"testing"
	"unsafe"

	"golang.org/x/sys/unix"
)

// A read through the kernel's pages could give their padding if the file grew, whatever the file holds.
func TestAProgramIsReadPastTheKernelsPages(t *testing.T) {
	t.Parallel()
	if readsThroughPages(t) {
		t.Skip("on this kernel all reads use its pages")
	}
	d := withLeases(t, true)
	const size = 8 << 20 // That is more than the kernel reads ahead.
	write(t, d.a+"/lib.so", "\x7fELF"+random(size-4))
	pages, err := unix.Mmap(int(open(t, d.b+"/lib.so", os.O_RDONLY).Fd()), 0, size, unix.PROT_READ, unix.MAP_PRIVATE)
	check(t, err)
	defer unix.Munmap(pages)
	wantLoad(t, pages, 1, 'E')
	read(t, d.b+"/lib.so")
	var present byte
	_, _, errno := unix.Syscall(unix.SYS_MINCORE, uintptr(unsafe.Pointer(&pages[size-page])), 1, uintptr(unsafe.Pointer(&present)))
	if errno != 0 || present&1 != 0 {
		t.Errorf("the read has used the last page (errno %d)", errno)
	}
}
