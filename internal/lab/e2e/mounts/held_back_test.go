package mounts

import (
	"errors"
	"fmt"
	"os"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"unsafe"

	"golang.org/x/sys/unix"
)

// Only a kernel before 6.16 holds copies of pages back (scripts/old-kernel). On a later one, the mounts only take the same paths.
func TestAChangeFollowsWriteBacksThatTheKernelHoldsBack(t *testing.T) {
	t.Parallel()
	during := func(name string, call func(*os.File) error) scenario {
		return scenario{name, func(t *testing.T, d dirs) { testSnapshotsOfStoresDuring(t, d, call) }}
	}
	playOn(t, startAsOnAnOldKernel(t),
		during("truncations", func(file *os.File) error { return file.Truncate(heldBackPages * page) }),
		during("syncs", (*os.File).Sync),
		scenario{"changes that lock the mapped file", testChangesOfABusilyMappedFile})
}

const heldBackPages = 256

func testSnapshotsOfStoresDuring(t *testing.T, d dirs, call func(*os.File) error) {
	write(t, d.a+"/frame", string(make([]byte, heldBackPages*page)))
	file := open(t, d.a+"/frame", os.O_RDWR)
	memory := mapShared(t, file, heldBackPages*page)
	beside(t, func() error {
		for round := byte(1); round <= 20; round++ {
			for i := range heldBackPages {
				memory[i*page] = round
			}
			name := fmt.Sprint("/.snap/", round)
			if err := os.Mkdir(d.a+name, 0o755); err != nil {
				return err
			}
			saved, err := os.ReadFile(d.b + name + "/frame")
			if err != nil {
				return err
			}
			for i := range heldBackPages {
				if saved[i*page] != round {
					return fmt.Errorf("snapshot %d has the store of round %d in page %d", round, saved[i*page], i)
				}
			}
		}
		return nil
	}, func() error { return call(file) })
}

// Each of these waits for the file's write-backs with its inode locked, while more of them begin.
func testChangesOfABusilyMappedFile(t *testing.T, d dirs) {
	write(t, d.a+"/frame", string(make([]byte, 2*page)))
	file := open(t, d.a+"/frame", os.O_RDWR)
	counter := (*atomic.Uint32)(unsafe.Pointer(&mapShared(t, file, page)[0]))
	beside(t, func() (err error) {
		for i := 0; i < 10 && err == nil; i++ {
			_, err = file.WriteAt([]byte("x"), page)
			err = errors.Join(err, file.Chmod(0o644), unix.Fsetxattr(int(file.Fd()), "user.a", nil, 0), unix.Fallocate(int(file.Fd()), 0, 0, page),
				os.Link(d.a+"/frame", d.a+"/link"), os.Rename(d.a+"/link", d.a+"/moved"), os.Remove(d.a+"/moved"))
		}
		return err
	}, func() error {
		counter.Add(1)
		return unix.SyncFileRange(int(file.Fd()), 0, 0, unix.SYNC_FILE_RANGE_WRITE)
	})
	wantAt(t, file, page, "x")
}

func TestAnOldKernelGetsNoWritablePageFromAMountThatCannotReachItself(t *testing.T) {
	t.Parallel()
	needRoot(t)
	cluster := startAsOnAnOldKernel(t)
	top := open(t, cluster.MountPath(1), unix.O_PATH)
	write(t, cluster.MountPath(0)+"/frame", "old")
	detachSecondMount(t, cluster)
	file := open(t, from(top, "/frame"), os.O_RDWR)
	wantAt(t, file, 0, "old") // The handle is direct, so neither this nor the write leaves a page.
	_, err := file.WriteAt([]byte(strings.Repeat("n", page)), 0)
	check(t, err)
	mapped, err := unix.Mmap(int(file.Fd()), 0, page, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED)
	if !errors.Is(err, syscall.ENODEV) { // A kernel that only plays an old one maps it.
		check(t, err)
		if <-beginStore(t, mapped, 'M') == nil {
			t.Error("the kernel has got a page that can be written")
		}
		check(t, unix.Munmap(mapped))
	}
	check(t, file.Sync())
	wantFile(t, cluster.MountPath(0)+"/frame", strings.Repeat("n", page))
}
