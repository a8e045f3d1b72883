package device

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"sync"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// The kernel sends a file's release after close(2) has returned, and discards it if an unmount ends
// the connection first. That looks the same here as umount -f under a writer. So while a release
// matters, the device holds a reference to the file system that is no reference to the mount that others see.
// An unmount then succeeds as usual, but the connection lasts. Anybody but root needs a user namespace for that.

// copyLasts lets a series of files share one copy of the mount, since making it takes a process.
const copyLasts = time.Second

// lingering counts the releases that are awaited.
type lingering struct {
	mu      sync.Mutex
	files   int // The releases that have yet to come.
	awaited int // Those, and the ones whose copyLasts is running.
	held    bool
	fd      int // From fspick(2), or the top of a copy.
	pinned  bool
	pin     int // See Pin.
}

// Linger keeps an unmount that is not forced from ending the connection, until the result is called.
// It must be called during a request, when the mount is busy anyway.
func (d *Device) Linger() (over func()) {
	d.Relieve() // The path may lead through a slow file system.
	l := &d.lingering
	l.mu.Lock()
	defer l.mu.Unlock()
	l.files++
	l.awaited++
	if os.Geteuid() != 0 {
		if l.awaited == 1 { // After a refusal, not every open tries again.
			l.holdLocked(d.copyTop())
		}
		return func() { l.unpinAtLast(); time.AfterFunc(copyLasts, l.release) }
	}
	if !l.held {
		l.holdLocked(d.pick())
	}
	return func() { l.unpinAtLast(); l.release() }
}

func (l *lingering) holdLocked(fd int, err error) { l.fd, l.held = fd, err == nil }

// pick takes no other file system that has the directory by now, whose own unmount would then not end it.
func (d *Device) pick() (int, error) {
	top, err := unix.Open(d.dir, unix.O_PATH|unix.O_CLOEXEC, 0)
	if err != nil {
		return 0, err
	}
	defer unix.Close(top)
	if !d.isOwn(top) {
		return 0, unix.EXDEV
	}
	return unix.Fspick(top, "", unix.FSPICK_CLOEXEC|unix.FSPICK_EMPTY_PATH)
}

// copyTop opens the top in a shell's new namespace. That ends with the shell, and only this mount's copy is left of it.
func (d *Device) copyTop() (int, error) {
	shell := exec.Command("/bin/sh", "-c", "read line")
	shell.Dir, shell.Env = "/", []string{}
	shell.SysProcAttr = &syscall.SysProcAttr{Cloneflags: unix.CLONE_NEWUSER | unix.CLONE_NEWNS}
	if _, err := shell.StdinPipe(); err != nil { // It ends the shell if this process dies.
		return 0, err
	}
	if err := shell.Start(); err != nil {
		return 0, err
	}
	defer func() { _, _ = shell.Process.Kill(), shell.Wait() }() // Its status says nothing.
	if self, _ := os.Readlink("/proc/self"); self != strconv.Itoa(os.Getpid()) {
		return 0, unix.ESRCH // In this procfs, the shell's number is another's.
	}
	root, err := unix.Open(fmt.Sprint("/proc/", shell.Process.Pid, "/root"), unix.O_PATH|unix.O_CLOEXEC, 0)
	if err != nil {
		return 0, err
	}
	defer unix.Close(root)
	// Otherwise a symbolic link could lead back to the original, which would then be busy.
	top, err := unix.Openat2(root, d.dir, &unix.OpenHow{Flags: unix.O_PATH | unix.O_CLOEXEC, Resolve: unix.RESOLVE_IN_ROOT})
	if err == nil && !d.isOwn(top) {
		return 0, errors.Join(unix.EXDEV, unix.Close(top))
	}
	return top, err
}

// Pin looks up a directory in the top, and keeps the kernel from dropping it while any release is awaited.
// That too is done in a copy of the mount. Without one, an unmount gets EBUSY until the last release has come.
func (d *Device) Pin(name string) {
	l := &d.lingering
	l.mu.Lock()
	pinned := l.pinned
	l.mu.Unlock()
	if pinned {
		return
	}
	fd, err := d.openToPin(name) // It waits for the top's lock, whose holder may be in Linger.
	if err != nil {
		return
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.files > 0 && !l.pinned && d.isOwn(fd) {
		l.pin, l.pinned = fd, true
	} else {
		_ = unix.Close(fd) // It is only a path.
	}
}

func (d *Device) openToPin(name string) (int, error) {
	original, err := OpenPath(filepath.Join(d.dir, name))
	if err != nil {
		return 0, err
	}
	copied, err := d.openInCopy(original, name)
	if err != nil {
		return original, nil
	}
	_ = unix.Close(original) // It is only a path.
	return copied, nil
}

func (d *Device) openInCopy(original int, name string) (int, error) {
	if os.Geteuid() == 0 {
		return unix.OpenTree(original, "", unix.OPEN_TREE_CLONE|unix.OPEN_TREE_CLOEXEC|unix.AT_EMPTY_PATH)
	}
	top, err := d.lingering.duplicate()
	if err != nil {
		return 0, err
	}
	defer unix.Close(top)
	return OpenPath(fmt.Sprint("/proc/self/fd/", top, "/", name))
}

func (l *lingering) duplicate() (int, error) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if !l.held {
		return 0, unix.EBADF
	}
	return unix.FcntlInt(uintptr(l.fd), unix.F_DUPFD_CLOEXEC, 0)
}

func (d *Device) isOwn(top int) bool {
	number, err := deviceNumber(top, "")
	return err == nil && number == d.number
}

func (l *lingering) unpinAtLast() {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.files--; l.files == 0 {
		l.unpinLocked()
	}
}

func (l *lingering) unpinLocked() {
	if l.pinned {
		l.pinned = false
		_ = unix.Close(l.pin) // It is only a path.
	}
}

func (l *lingering) release() {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.awaited--; l.awaited == 0 {
		l.letGoLocked()
	}
}

// end is for a connection that has been aborted, and will bring no more releases.
func (l *lingering) end() {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.letGoLocked()
}

func (l *lingering) letGoLocked() {
	l.unpinLocked()
	if l.held {
		l.held = false
		_ = unix.Close(l.fd) // Nothing has been written to it.
	}
}
