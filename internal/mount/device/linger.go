package device

import (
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
		fd, err := unix.Fspick(unix.AT_FDCWD, d.dir, unix.FSPICK_CLOEXEC)
		l.fd, l.held = fd, err == nil
	}
	return l.release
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
