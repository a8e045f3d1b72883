package device

import (
	"context"
	"errors"
	"fmt"
	"os"
	"strings"
	"syscall"

	"golang.org/x/sys/unix"
)

// PrivateCopy returns an O_PATH descriptor of the top of a second mount of this file system, which is in no
// directory. It does not make the first mount busy, but the connection lasts until it is closed or the
// unmount is forced. Anybody but root needs the right to make a user namespace. It sends no request.
func (d *Device) PrivateCopy() (top int, err error) {
	top, err = unix.OpenTree(unix.AT_FDCWD, d.dir, unix.OPEN_TREE_CLONE|unix.OPEN_TREE_CLOEXEC)
	if err != nil {
		top, err = openInNewNamespace(d.dir)
	}
	if err == nil && !d.Contains(top) {
		return 0, errors.Join(errors.New("another file system covers the mount"), unix.Close(top))
	}
	return top, err
}

// openInNewNamespace opens a directory in a child's copy of the mount namespace.
// The namespace ends with the child, and only the directory's mount is left of it.
func openInNewNamespace(dir string) (int, error) {
	nothingToAbort, err := os.Open(os.DevNull)
	if err != nil {
		return 0, err
	}
	defer nothingToAbort.Close()
	child := childCommand()
	child.ExtraFiles, child.SysProcAttr = []*os.File{nothingToAbort}, &syscall.SysProcAttr{Cloneflags: unix.CLONE_NEWUSER | unix.CLONE_NEWNS}
	if _, err := child.StdinPipe(); err != nil { // It ends the child if this process dies.
		return 0, err
	}
	if err := child.Start(); err != nil {
		return 0, fmt.Errorf("making a user namespace: %w", err)
	}
	defer func() { _, _ = child.Process.Kill(), child.Wait() }() // Its status says nothing.
	root, err := unix.Open(fmt.Sprint("/proc/", child.Process.Pid, "/root"), unix.O_PATH|unix.O_CLOEXEC, 0)
	if err != nil {
		return 0, err
	}
	defer unix.Close(root)
	// Otherwise a symbolic link could lead back to the original, which would then be busy.
	return unix.Openat2(root, dir, &unix.OpenHow{Flags: unix.O_PATH | unix.O_CLOEXEC, Resolve: unix.RESOLVE_IN_ROOT})
}

// Contains reports whether a descriptor belongs to this file system. It sends no request.
func (d *Device) Contains(fd int) bool {
	number, err := deviceNumber(fd, "")
	return err == nil && number == d.number
}

// AwaitUnmount returns once this process's mount namespace has no mount of the
// file system, the table of mounts cannot be read, or ctx has ended.
func (d *Device) AwaitUnmount(ctx context.Context) {
	changes, err := os.Open(mountTable)
	if err != nil {
		return
	}
	defer changes.Close()
	defer context.AfterFunc(ctx, func() { changes.Close() })()
	conn, _ := changes.SyscallConn() // Fails only on nil.
	// The kernel wakes the poller at each change of the table. An error means that ctx has ended.
	_ = conn.Read(func(uintptr) bool {
		mounts, _ := os.ReadFile(mountTable)
		return !strings.Contains(string(mounts), asListed(d.number))
	})
}

const mountTable = "/proc/self/mountinfo"

// asListed returns what only the lines of one file system have in mountTable.
func asListed(number uint64) string {
	return fmt.Sprintf(" %d:%d /", unix.Major(number), unix.Minor(number))
}
