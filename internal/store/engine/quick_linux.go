package engine

import (
	"errors"
	"runtime"
	"time"
	"unsafe"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"
)

const (
	// quickCall is the longest that a call may take for the next to be made raw.
	quickCall = 5 * time.Millisecond
	// quickBytes is the largest raw write. Larger ones gain nothing by it.
	quickBytes = 512 << 10
	// minProcs leaves processors to receive the next batch meanwhile.
	minProcs = 4
)

// quickFile writes and syncs small batches without telling Go's scheduler, while the
// disk answers quickly. A call that the scheduler knows of wakes its monitor, which
// polls until it can pass the processor to another thread, and that costs more
// than the write. The price: the collector waits for a raw call, and all else then
// waits for the collector. So a disk that hangs makes the store look paused.
type quickFile struct {
	vfs.File
	slow  bool // The last call was.
	large bool // The last write was.
}

func quicken(file vfs.File) vfs.File {
	if file.Fd() == vfs.InvalidFd || runtime.GOMAXPROCS(0) < minProcs {
		return file
	}
	return &quickFile{File: file}
}

func (f *quickFile) Write(b []byte) (done int, err error) {
	f.large = len(b) > quickBytes
	for done < len(b) && err == nil {
		var n int
		n, err = f.call(unix.SYS_WRITE, b[done:])
		done += n
	}
	return done, err
}

// writeAll writes pieces one after another, which are large in all.
func (f *quickFile) writeAll(pieces [][]byte) error {
	f.large = true
	done, err := unix.Writev(int(f.Fd()), pieces)
	if errors.Is(err, unix.EINTR) {
		done, err = 0, nil
	}
	for _, piece := range pieces { // What a short write has left.
		if err == nil && done < len(piece) {
			_, err = f.Write(piece[done:])
		}
		done = max(done-len(piece), 0)
	}
	return err
}

func (f *quickFile) SyncData() error {
	_, err := f.call(unix.SYS_FDATASYNC, nil)
	return err
}

func (f *quickFile) call(trap uintptr, b []byte) (int, error) {
	start, fd := time.Now(), f.Fd()
	n, errno := uintptr(0), unix.EINTR
	for errno == unix.EINTR {
		if f.slow || f.large {
			n, _, errno = unix.Syscall(trap, fd, uintptr(unsafe.Pointer(unsafe.SliceData(b))), uintptr(len(b)))
		} else {
			n, _, errno = unix.RawSyscall(trap, fd, uintptr(unsafe.Pointer(unsafe.SliceData(b))), uintptr(len(b)))
		}
	}
	if f.slow = time.Since(start) > quickCall; errno != 0 {
		return 0, errno
	}
	return int(n), nil
}
