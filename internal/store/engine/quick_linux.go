package engine

import (
	"runtime"
	"time"
	"unsafe"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"

	"github.com/realmfs/realmfs/internal/durable"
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
// disk answers quickly. A call that the scheduler knows of wakes its monitor and
// another thread, and that costs as much as the write.
// The price: the collector waits for a raw call, and all else then
// waits for the collector. So a disk that hangs makes the store look paused.
type quickFile struct {
	vfs.File
	slow    bool // The last call was.
	patient bool // The last write was large, or found few processors.
}

func quicken(file vfs.File) vfs.File {
	if file.Fd() == vfs.InvalidFd {
		return file
	}
	return &quickFile{File: file}
}

func (f *quickFile) Write(b []byte) (done int, err error) {
	f.patient = len(b) > quickBytes || runtime.GOMAXPROCS(0) < minProcs
	for done < len(b) && err == nil {
		var n int
		n, err = f.call(unix.SYS_WRITE, b[done:])
		done += n
	}
	return done, err
}

// writeAll writes pieces one after another, which are large in all.
func (f *quickFile) writeAll(pieces [][]byte) error {
	f.patient = true
	vectors := make([]unix.Iovec, len(pieces))
	for i, piece := range pieces {
		vectors[i].Base = unsafe.SliceData(piece)
		vectors[i].SetLen(len(piece))
	}
	done, err := durable.Await(unix.SYS_WRITEV, f.Fd(), unsafe.Pointer(&vectors[0]), len(vectors), 0)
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
	defer func(start time.Time) { f.slow = time.Since(start) > quickCall }(time.Now())
	memory := unsafe.Pointer(unsafe.SliceData(b))
	for !f.slow && !f.patient {
		if n, _, errno := unix.RawSyscall(trap, f.Fd(), uintptr(memory), uintptr(len(b))); errno == 0 {
			return int(n), nil
		} else if errno != unix.EINTR {
			return 0, errno
		}
	}
	return durable.Await(trap, f.Fd(), memory, len(b), 0)
}

// readFrom is ReadAt for bytes that the kernel is unlikely to have at hand.
func readFrom(file vfs.File, b []byte, offset int64) (done int, err error) {
	if fd := file.Fd(); fd != vfs.InvalidFd {
		if done, err = durable.Await(unix.SYS_PREAD64, fd, unsafe.Pointer(unsafe.SliceData(b)), len(b), offset); err != nil || done == len(b) {
			return done, err
		}
	}
	n, err := file.ReadAt(b[done:], offset+int64(done))
	return done + n, err
}
