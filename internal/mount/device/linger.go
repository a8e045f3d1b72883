package device

import (
	"cmp"
	"sync"

	"golang.org/x/sys/unix"
)

// The kernel sends a file's release after close(2) has returned, and discards it if an unmount ends
// the connection first. That looks the same here as umount -f under a writer. So while a release
// matters, the device holds a reference to the file system that is no reference to a mount of it.
// An unmount then succeeds as usual, but the connection lasts. Only root can have such a reference.

// lingering counts the releases that are awaited.
type lingering struct {
	mu      sync.Mutex
	awaited int
	held    bool
	fd      int // From fspick(2).
}

// Linger keeps an unmount that is not forced from ending the connection, until the result is called.
// It must be called during a request, when the mount is busy anyway.
func (d *Device) Linger() (over func()) {
	d.Relieve() // The path may lead through a slow file system.
	l := &d.lingering
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.awaited++; !l.held {
		fd, err := d.pick()
		l.fd, l.held = fd, err == nil
	}
	return l.release
}

// pick takes no other file system that has the directory by now, whose own unmount would then not end it.
func (d *Device) pick() (int, error) {
	top, err := unix.Open(d.dir, unix.O_PATH|unix.O_CLOEXEC, 0)
	if err != nil {
		return 0, err
	}
	defer unix.Close(top)
	if number, err := deviceNumber(top, ""); err != nil || number != d.number {
		return 0, cmp.Or(err, error(unix.EXDEV))
	}
	return unix.Fspick(top, "", unix.FSPICK_CLOEXEC|unix.FSPICK_EMPTY_PATH)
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
	if l.held {
		l.held = false
		_ = unix.Close(l.fd) // Nothing has been written to it.
	}
}
