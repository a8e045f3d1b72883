package mounts

import (
	"fmt"
	"os"
	"runtime"
	"slices"
	"testing"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/realmfs/realmfs/internal/lab/labtest"
	"github.com/realmfs/realmfs/internal/wire"
)

func TestAnAsynchronousReadSeesAFileGrow(t *testing.T) {
	playAll(t, scenario{"io_submit", testAsynchronousRead})
}

func TestAnUntracedAsynchronousReadSeesAFileGrow(t *testing.T) {
	cluster := startUntraced(t)
	testAsynchronousRead(t, dirs{cluster.MountPath(0), cluster.MountPath(1)})
}

// The files take three calls to their shard. Four in each round would take over a minute.
func TestAnUntracedAsynchronousReadSeesManyFilesGrow(t *testing.T) {
	cluster := startUntraced(t)
	context := setUpAIO(t)
	var files []*os.File
	var saves []func() error
	for i := range 2*wire.MaxFilesPerGlance + 88 {
		files = append(files, open(t, fmt.Sprint(cluster.MountPath(1), "/", i), os.O_CREATE|os.O_RDONLY))
		saves = append(saves, func() error { return os.WriteFile(fmt.Sprint(cluster.MountPath(0), "/", i), []byte("grown"), 0) })
	}
	for some := range slices.Chunk(saves, 100) {
		together(t, some...)
	}
	labtest.Eventually(t, 45*time.Second, func() error {
		files = slices.DeleteFunc(files, func(file *os.File) bool { return readAsynchronously(t, context, file, 0) == "grown" })
		if len(files) > 0 {
			return fmt.Errorf("%d files have their old ends", len(files))
		}
		return nil
	})
}

func testAsynchronousRead(t *testing.T, d dirs) {
	context := setUpAIO(t)
	wantLagOfASecond(t, 30*time.Second, func(name string) func() error {
		write(t, d.a+name, "first ")
		file := open(t, d.b+name, os.O_RDONLY)
		write(t, d.a+name, "first second")
		return func() error {
			if got := readAsynchronously(t, context, file, 6); got != "second" {
				return fmt.Errorf("read %q at the old end", got)
			}
			return nil
		}
	})
}

func setUpAIO(t *testing.T) (context uintptr) {
	if _, _, errno := unix.Syscall(unix.SYS_IO_SETUP, 1, uintptr(unsafe.Pointer(&context)), 0); errno != 0 {
		t.Skip("this kernel refuses io_setup: ", errno)
	}
	t.Cleanup(func() { _, _, _ = unix.Syscall(unix.SYS_IO_DESTROY, context, 0, 0) })
	return context
}

func readAsynchronously(t *testing.T, context uintptr, file *os.File, offset uint64) string {
	buffer := make([]byte, 100)
	return string(buffer[:submit(t, context, aioRead, file, buffer, offset)])
}

// These are from linux/aio_abi.h.
const aioRead, aioFsync = 0, 2

// submit returns the result of one operation. It uses the structures of linux/aio_abi.h, as a little-endian machine has them.
func submit(t *testing.T, context uintptr, operation uint64, file *os.File, buffer []byte, offset uint64) int64 {
	request, pinner := new([8]uint64), runtime.Pinner{}
	pinner.Pin(unsafe.SliceData(buffer))
	pinner.Pin(request)
	defer pinner.Unpin()
	*request = [8]uint64{2: uint64(file.Fd())<<32 | operation, uint64(uintptr(unsafe.Pointer(unsafe.SliceData(buffer)))), uint64(len(buffer)), offset}
	_, _, errno := unix.Syscall(unix.SYS_IO_SUBMIT, context, 1, uintptr(unsafe.Pointer(&request)))
	var event [4]int64
	for waiting := errno == 0; waiting; waiting = errno == unix.EINTR {
		_, _, errno = unix.Syscall6(unix.SYS_IO_GETEVENTS, context, 1, 1, uintptr(unsafe.Pointer(&event)), 0, 0)
	}
	if errno != 0 || event[2] < 0 {
		t.Fatal(errno, event)
	}
	return event[2]
}
