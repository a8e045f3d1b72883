package mounts

import (
	"fmt"
	"os"
	"os/exec"
	"runtime"
	"slices"
	"syscall"
	"testing"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/realmfs/realmfs/internal/lab/labtest"
	"github.com/realmfs/realmfs/internal/local"
	"github.com/realmfs/realmfs/internal/wire"
)

func TestAnAsynchronousReadSeesAFileGrow(t *testing.T) {
	playAll(t, scenario{"io_submit", testAsynchronousRead})
}

func TestAnAsynchronousReadSeesAFileGrowInAContainer(t *testing.T) {
	cluster := startInContainers(t)
	testAsynchronousRead(t, dirs{cluster.MountPath(0), cluster.MountPath(1)})
}

// The files take three calls to their shard. Four in each round would take over a minute.
func TestAnAsynchronousReadSeesManyFilesGrowInAContainer(t *testing.T) {
	cluster := startInContainers(t)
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

// startInContainers gives each mount a pid namespace, if root runs it.
func startInContainers(t *testing.T) *local.Cluster {
	return labtest.Start(t, local.Options{Metas: 1, Stores: 3, Mounts: 2, Prepare: hideCallers})
}

func hideCallers(node local.Node, cmd *exec.Cmd) {
	if node.Kind == local.Mount && os.Geteuid() == 0 {
		cmd.SysProcAttr.Cloneflags = syscall.CLONE_NEWPID
	}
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

// readAsynchronously uses the structures of linux/aio_abi.h, as a little-endian machine has them.
func readAsynchronously(t *testing.T, context uintptr, file *os.File, offset uint64) string {
	buffer, request, pinner := make([]byte, 100), new([8]uint64), runtime.Pinner{}
	pinner.Pin(&buffer[0])
	pinner.Pin(request)
	defer pinner.Unpin()
	*request = [8]uint64{2: uint64(file.Fd()) << 32, uint64(uintptr(unsafe.Pointer(&buffer[0]))), uint64(len(buffer)), offset}
	_, _, errno := unix.Syscall(unix.SYS_IO_SUBMIT, context, 1, uintptr(unsafe.Pointer(&request)))
	var event [4]int64
	for waiting := errno == 0; waiting; waiting = errno == unix.EINTR {
		_, _, errno = unix.Syscall6(unix.SYS_IO_GETEVENTS, context, 1, 1, uintptr(unsafe.Pointer(&event)), 0, 0)
	}
	if errno != 0 || event[2] < 0 {
		t.Fatal(errno, event)
	}
	return string(buffer[:event[2]])
}
