package mounts

import (
	"fmt"
	"os"
	"testing"
	"unsafe"

	"golang.org/x/sys/unix"
)

func testNextSnapshotIsWarm(t *testing.T, d dirs) {
	files := map[string]string{}
	for round := range 3 {
		for _, size := range []int{1, 4095, 4096, 5000, 64 << 10, 64<<10 + 1} {
			for _, name := range []string{fmt.Sprint("/", size, ".", round), fmt.Sprint("/", size, ".rewritten")} {
				files[name] = random(size)
				write(t, d.a+name, files[name])
			}
		}
		snapshot := fmt.Sprint("/.snap/", round)
		check(t, os.Mkdir(d.a+snapshot, 0o755))
		for range 2 { // The second time, the kernel answers.
			entries, err := os.ReadDir(d.b + snapshot)
			if check(t, err); len(entries) != len(files) {
				t.Fatalf("%s lists %d names, want %d", snapshot, len(entries), len(files))
			}
			for name, want := range files {
				wantFile(t, d.b+snapshot+name, want)
			}
		}
	}

	check(t, os.Mkdir(d.a+"/.snap/last", 0o755))
	wantFile(t, d.b+"/4096.0", files["/4096.0"])
	page, err := unix.Mmap(int(open(t, d.b+"/.snap/last/4096.0", os.O_RDONLY).Fd()), 0, 4096, unix.PROT_READ, unix.MAP_PRIVATE)
	check(t, err)
	var present byte
	_, _, errno := unix.Syscall(unix.SYS_MINCORE, uintptr(unsafe.Pointer(&page[0])), 4096, uintptr(unsafe.Pointer(&present)))
	if check(t, unix.Munmap(page)); errno != 0 || present&1 == 0 {
		t.Errorf("the kernel lacks the page of a file that the mount had at its open: %v", errno)
	}
}
