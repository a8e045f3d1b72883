package mount

import (
	"sync/atomic"

	"golang.org/x/sys/unix"
)

// Before Linux 6.6, every write through O_RDWR is cached, and so must follow what may have been stored to the pages of the writes
// before it. For that the mount needs a descriptor of the node at each write, or two, and a lookup of its own takes three requests.
// So a node keeps one while it has a cached writer. journal/old-kernels-paths.md has the measurements.

// maxKeptWays bounds the descriptors that nodes keep.
const maxKeptWays = 256

// keptWay is an O_PATH descriptor of a node. The lock of the node's runs guards it.
type keptWay struct {
	path  heldPath
	count *atomic.Int32 // Of all that are kept. It is nil unless this one is.
}

func (w *keptWay) drop() {
	if w.count != nil {
		w.path.close()
		w.count.Add(-1)
		w.count = nil
	}
}

// openOften is self.open for a node that may be wanted again at its next write.
func (f *fileSystem) openOften(n *node) (fd int, err error) {
	s, all := f.self, &n.runs
	if fd, err = all.way.path.duplicate(); err == nil {
		f.kernel.Relieve() // A lookup does both.
		f.forgetAttr(n)
		return fd, nil
	} else if fd, err = s.open(n); err != nil {
		return fd, err
	}
	all.mu.Lock()
	defer all.mu.Unlock()
	if len(all.cachedWriters) == 0 || all.way.count != nil || s.keptWays.Load() >= maxKeptWays {
		return fd, nil
	}
	if kept, err := unix.FcntlInt(uintptr(fd), unix.F_DUPFD_CLOEXEC, 0); err == nil {
		all.way.path.set(kept)
		all.way.count = &s.keptWays
		s.keptWays.Add(1)
	}
	return fd, nil
}
