package mounts

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"slices"
	"sync/atomic"
	"testing"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/realmfs/realmfs/internal/lab/labtest"
)

// needProcfs skips a test unless the mount can watch its callers.
func needProcfs(t *testing.T) {
	if _, err := os.Stat("/proc/self/io"); err != nil || os.Geteuid() != 0 {
		labtest.Skip(t, "only root's mount can watch its callers, and only where the kernel counts their writes")
	}
}

func sizeInNewSnapshot(dir, snapshot, file string) (int64, error) {
	path := dir + "/.snap/" + snapshot
	if err := os.Mkdir(path, 0o755); err != nil {
		return 0, err
	}
	info, err := os.Stat(path + "/" + file)
	if err != nil {
		return 0, err
	}
	return info.Size(), os.Remove(path)
}

// Each call appends the same number of bytes, while another thread forces commits.
func testObservedWrites(t *testing.T, d dirs) {
	needProcfs(t)
	for _, s := range []struct {
		name                        string
		size, buffers, flags, calls int
	}{
		{"full pieces only", 20 * 508 << 10, 1, 0, 4},
		{"above 32 MiB", 40 << 20, 1, 0, 1},
		{"scan lines", 1000 * 1000, 1000, 0, 10},
		{"RWF_DSYNC", 4 << 20, 1, unix.RWF_DSYNC, 3},
	} {
		t.Run(s.name, func(t *testing.T) {
			file, other := open(t, d.a+"/"+s.name, os.O_CREATE|os.O_WRONLY), open(t, d.a+"/other", os.O_CREATE|os.O_WRONLY)
			buffers := slices.Collect(slices.Chunk(make([]byte, s.size), s.size/s.buffers))
			var done atomic.Bool
			together(t, func() error {
				defer done.Store(true)
				for i := range s.calls {
					if n, err := unix.Pwritev2(int(file.Fd()), buffers, int64(i*s.size), s.flags); n != s.size {
						return fmt.Errorf("%d bytes were written: %w", n, err)
					}
				}
				return nil
			}, func() error {
				for i := 0; !done.Load(); i++ {
					_, err := other.WriteAt([]byte("x"), 0)
					err = errors.Join(err, other.Sync())
					size, failure := sizeInNewSnapshot(d.b, fmt.Sprint(s.name, i), s.name)
					if err = errors.Join(err, failure); err != nil || size%int64(s.size) != 0 {
						return errors.Join(err, fmt.Errorf("a snapshot holds %d bytes", size))
					}
				}
				return nil
			})
			if s.flags != 0 {
				size, err := sizeInNewSnapshot(d.b, "confirmed", s.name)
				if check(t, err); size != int64(s.calls*s.size) {
					t.Errorf("%d bytes were confirmed", size)
				}
			}
			check(t, errors.Join(file.Close(), os.Remove(file.Name())))
		})
	}
}

// stallAt makes the kernel wait when it first touches some memory. One function waits for that, and the other ends it.
func stallAt(t *testing.T, memory []byte) (awaitStall, resume func()) {
	const version, ioctlAPI, ioctlRegister, missing = 0xaa, 0xc018aa3f, 0xc020aa00, 1 // From linux/userfaultfd.h.
	fd, _, errno := unix.Syscall(unix.SYS_USERFAULTFD, unix.O_CLOEXEC, 0, 0)
	if errno != 0 {
		t.Skipf("userfaultfd: %v", errno)
	}
	faults := os.NewFile(fd, "userfaultfd")
	t.Cleanup(func() { faults.Close() })
	control := func(request uintptr, argument [4]uint64) {
		if _, _, errno := unix.Syscall(unix.SYS_IOCTL, fd, request, uintptr(unsafe.Pointer(&argument))); errno != 0 {
			t.Fatal(errno)
		}
	}
	start := uint64(uintptr(unsafe.Pointer(&memory[0])))
	control(ioctlAPI, [4]uint64{version})
	control(ioctlRegister, [4]uint64{start, uint64(len(memory)), missing})
	// Closing the descriptor would not do, since a child of this process may have a copy.
	const ioctlUnregister = 0x8010aa01
	return func() { _, err := faults.Read(make([]byte, 32)); check(t, err) },
		func() { control(ioctlUnregister, [4]uint64{start, uint64(len(memory))}) }
}

func testStalledWrite(t *testing.T, d dirs) {
	needProcfs(t)
	const size = 4 << 20
	source, err := unix.Mmap(-1, 0, size, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_PRIVATE|unix.MAP_ANONYMOUS)
	check(t, err)
	defer func() { check(t, unix.Munmap(source)) }()
	awaitStall, resume := stallAt(t, source[size/2:])
	copy(source[:size/2], bytes.Repeat([]byte("x"), size/2))
	file, written := open(t, d.a+"/frame", os.O_CREATE|os.O_WRONLY), make(chan error, 1)
	writeAt(t, file, 0, "earlier")
	go func() {
		_, err := file.WriteAt(source, 3)
		written <- err
	}()
	awaitStall()
	err = errors.Join(os.WriteFile(d.a+"/other", []byte("saved"), 0o644), os.Mkdir(d.a+"/.snap/during", 0o755))
	resume()
	check(t, errors.Join(err, <-written, file.Close()))
	wantFile(t, d.b+"/.snap/during/other", "saved")
	if got := read(t, d.b+"/.snap/during/frame"); got != "earlier" {
		t.Errorf("the snapshot holds %d bytes", len(got))
	}
	if read(t, d.b+"/frame") != "ear"+string(source) {
		t.Error("the file is wrong")
	}
}

func testStoresPrecedeChanges(t *testing.T, d dirs) {
	needProcfs(t)
	file, log := open(t, d.a+"/frame", os.O_CREATE|os.O_RDWR), open(t, d.a+"/log", os.O_CREATE|os.O_WRONLY)
	check(t, file.Truncate(4096))
	memory, err := unix.Mmap(int(file.Fd()), 0, 4096, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED)
	check(t, err)
	defer func() { check(t, unix.Munmap(memory)) }()
	check(t, file.Close())
	for i, change := range []func() error{
		func() error { return os.WriteFile(d.a+"/done", nil, 0o644) },
		func() error { return os.Rename(d.a+"/done", d.a+"/published") },
		func() error { return os.Chmod(d.a+"/published", 0o444) },
		func() error { _, err := log.WriteString("done"); return errors.Join(err, log.Sync()) },
		func() error { return os.Mkdir(d.a+"/.snap/own", 0o755) },
	} {
		want := fmt.Sprint("pixels", i)
		copy(memory, want)
		check(t, change())
		check(t, os.Mkdir(fmt.Sprint(d.b, "/.snap/", i), 0o755))
		if got := read(t, fmt.Sprint(d.b, "/.snap/", i, "/frame"))[:len(want)]; got != want {
			t.Errorf("after change %d the frame holds %q", i, got)
		}
	}
}
