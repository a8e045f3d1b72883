package device

import (
	"errors"
	"os"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// waker wakes one goroutine when the device has a request, but only while it is enabled. If Go's poller watched
// the device all the time, each request would wake a second thread for nothing. Package os cannot take a file out of
// the poller, so the poller has an epoll instance in the device's place, and the device is added to that and removed.
//
// Calls of enable and disable must not overlap.
type waker struct {
	device  int
	epoll   *os.File
	conn    syscall.RawConn // Of epoll.
	enabled bool
}

func (w *waker) open(device int) error {
	fd, err := unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	if err != nil {
		return err
	}
	if err := unix.SetNonblock(fd, true); err != nil {
		return errors.Join(err, unix.Close(fd))
	}
	w.device, w.epoll = device, os.NewFile(uintptr(fd), "epoll")
	w.conn, err = w.epoll.SyscallConn()
	return err
}

func (w *waker) enable() {
	for ; !w.enabled; time.Sleep(time.Millisecond) {
		// Requests cannot be read until the kernel has the memory.
		if err := w.control(unix.EPOLL_CTL_ADD); !errors.Is(err, unix.ENOMEM) && !errors.Is(err, unix.ENOSPC) {
			w.enabled = true
			return
		}
	}
}

func (w *waker) disable() {
	if w.enabled {
		_ = w.control(unix.EPOLL_CTL_DEL) // It fails only after close.
		w.enabled = false
	}
}

func (w *waker) control(op int) (err error) {
	closed := w.conn.Control(func(fd uintptr) { err = unix.EpollCtl(int(fd), op, w.device, &unix.EpollEvent{Events: unix.EPOLLIN}) })
	return errors.Join(closed, err)
}

// await calls done at once, and each time that a request may have come, until that reports true or the waker is closed.
func (w *waker) await(done func() bool) { _ = w.conn.Read(func(uintptr) bool { return done() }) }

// close may also be called on a waker that is not open.
func (w *waker) close() { _ = w.epoll.Close() }
