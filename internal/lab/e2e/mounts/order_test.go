package mounts

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"runtime"
	"slices"
	"sync/atomic"
	"testing"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/realmfs/realmfs/internal/lab/labtest"
	"github.com/realmfs/realmfs/internal/local"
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
		name                 string
		size, buffers, calls int
	}{
		{"full pieces only", 20 * 508 << 10, 1, 4},
		{"above 32 MiB", 40 << 20, 1, 1},
		{"scan lines", 1000 * 1000, 1000, 10},
	} {
		t.Run(s.name, func(t *testing.T) {
			file, other := open(t, d.a+"/"+s.name, os.O_CREATE|os.O_WRONLY), open(t, d.a+"/other", os.O_CREATE|os.O_WRONLY)
			buffers := slices.Collect(slices.Chunk(make([]byte, s.size), s.size/s.buffers))
			var done atomic.Bool
			together(t, func() error {
				defer done.Store(true)
				for i := range s.calls {
					if n, err := unix.Pwritev(int(file.Fd()), buffers, int64(i*s.size)); n != s.size {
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

// stallingWrite returns 4 MiB, and a function that writes them and runs meanwhile while the kernel waits for the second half.
func stallingWrite(t *testing.T) (source []byte, play func(write, meanwhile func() error)) {
	const size = 4 << 20
	source, err := unix.Mmap(-1, 0, size, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_PRIVATE|unix.MAP_ANONYMOUS)
	check(t, err)
	t.Cleanup(func() { check(t, unix.Munmap(source)) })
	awaitStall, resume := stallAt(t, source[size/2:])
	copy(source[:size/2], bytes.Repeat([]byte("x"), size/2))
	return source, func(write, meanwhile func() error) {
		written := make(chan error, 1)
		go func() { written <- write() }()
		awaitStall()
		err := meanwhile()
		resume()
		check(t, errors.Join(err, <-written))
	}
}

func testStalledWrite(t *testing.T, d dirs) {
	needProcfs(t)
	source, play := stallingWrite(t)
	file := open(t, d.a+"/frame", os.O_CREATE|os.O_WRONLY)
	writeAt(t, file, 0, "earlier")
	play(func() error {
		_, err := file.WriteAt(source, 3)
		return err
	}, func() error {
		return errors.Join(os.WriteFile(d.a+"/other", []byte("saved"), 0o644), os.Mkdir(d.a+"/.snap/during", 0o755))
	})
	check(t, file.Close())
	wantFile(t, d.b+"/.snap/during/other", "saved")
	if got := read(t, d.b+"/.snap/during/frame"); got != "earlier" {
		t.Errorf("the snapshot holds %d bytes", len(got))
	}
	if read(t, d.b+"/frame") != "ear"+string(source) {
		t.Error("the file is wrong")
	}
}

// sizeDuringSynchronousWrite returns how much of a stalled pwritev2 with RWF_DSYNC is in a snapshot.
func sizeDuringSynchronousWrite(t *testing.T, d dirs) (size int64) {
	source, play := stallingWrite(t)
	file := open(t, d.a+"/frame", os.O_CREATE|os.O_WRONLY)
	play(func() error {
		_, err := unix.Pwritev2(int(file.Fd()), [][]byte{source}, 0, unix.RWF_DSYNC)
		return err
	}, func() (err error) {
		size, err = sizeInNewSnapshot(d.b, "during", "frame")
		return err
	})
	return size
}

// If the mount died at the stall, the kernel would give the caller the count of the pieces so far.
func testSynchronousPieces(t *testing.T, d dirs) {
	if size := sizeDuringSynchronousWrite(t, d); size != 4*508<<10 {
		t.Errorf("%d bytes of four pieces are saved", size)
	}
	size, err := sizeInNewSnapshot(d.b, "confirmed", "frame")
	if check(t, err); size != 4<<20 {
		t.Errorf("%d bytes were confirmed", size)
	}
}

// The kernel counts no splice among a thread's writes, so the next write has the same count.
func testSpliceBeforeWrite(t *testing.T, d dirs) {
	needProcfs(t)
	source, play := stallingWrite(t)
	file := open(t, d.a+"/frame", os.O_CREATE|os.O_WRONLY)
	out, in, err := os.Pipe()
	check(t, err)
	_, err = in.Write(make([]byte, 1000))
	check(t, errors.Join(err, in.Close()))
	play(func() error {
		runtime.LockOSThread()
		defer runtime.UnlockOSThread()
		_, spliceErr := unix.Splice(int(out.Fd()), nil, int(file.Fd()), nil, 1000, 0)
		_, err := unix.Write(int(file.Fd()), source)
		return errors.Join(spliceErr, err, out.Close())
	}, func() error { return os.Mkdir(d.a+"/.snap/during", 0o755) })
	if got := len(read(t, d.b+"/.snap/during/frame")); got != 1000 {
		t.Errorf("the snapshot holds %d bytes", got)
	}
}

// Under O_SYNC a write leaves whole pages in the kernel, so a mapping reads none.
func testStoresToWrittenPages(t *testing.T, d dirs) {
	needProcfs(t)
	file := open(t, d.a+"/frame", os.O_CREATE|os.O_RDWR|os.O_SYNC)
	writeAt(t, file, 0, string(make([]byte, os.Getpagesize())))
	memory, err := unix.Mmap(int(file.Fd()), 0, os.Getpagesize(), unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED)
	check(t, err)
	defer func() { check(t, unix.Munmap(memory)) }()
	copy(memory, "pixels")
	check(t, os.Mkdir(d.a+"/.snap/own", 0o755))
	if got := read(t, d.b+"/.snap/own/frame")[:6]; got != "pixels" {
		t.Errorf("the frame holds %q", got)
	}
}

func testStoresPrecedeChanges(t *testing.T, d dirs) {
	needProcfs(t)
	file, log := open(t, d.a+"/frame", os.O_CREATE|os.O_RDWR), open(t, d.a+"/log", os.O_CREATE|os.O_WRONLY)
	journal := open(t, d.a+"/journal", os.O_CREATE|os.O_WRONLY|os.O_SYNC)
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
		func() error { return errors.Join(log.Truncate(1), log.Sync()) },
		func() error { return os.Truncate(d.a+"/log", 2) },
		func() error { return os.WriteFile(d.a+"/log", nil, 0o644) },
		func() error { _, err := journal.WriteString("done"); return err },
		func() error { _, err := journal.WriteString("again"); return err },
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

// It runs alone, since a program that another test starts would wait to close its copies of the files.
func TestChangesThatWaitForStoresTakeNoThreads(t *testing.T) {
	needProcfs(t)
	const writers = 200
	cluster := labtest.Start(t, local.Options{Metas: 1, Stores: 3, Mounts: 1})
	pid, _ := cluster.Process(local.Node{Kind: local.Mount})
	var writes []func() error
	for i := range writers {
		file := open(t, fmt.Sprint(cluster.MountPath(0), "/", i), os.O_CREATE|os.O_WRONLY)
		writes = append(writes, func() error { _, err := file.WriteString("x"); return err })
	}
	file := open(t, cluster.MountPath(0)+"/frame", os.O_CREATE|os.O_RDWR)
	check(t, file.Truncate(1))
	memory, err := unix.Mmap(int(file.Fd()), 0, 1, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED)
	check(t, err)
	defer func() { check(t, unix.Munmap(memory)) }()
	check(t, file.Close()) // The lease goes, so the write-back will need the meta.
	memory[0] = '!'
	meta := local.Node{Kind: local.Meta}
	check(t, cluster.Pause(meta))
	together(t, append(writes, func() error {
		time.Sleep(time.Second) // On a slow machine fewer have arrived, which does no harm.
		threads, err := os.ReadDir(fmt.Sprintf("/proc/%d/task", pid))
		if len(threads) >= writers {
			t.Errorf("the mount has %d threads", len(threads))
		}
		return errors.Join(err, cluster.Resume(meta))
	})...)
}
