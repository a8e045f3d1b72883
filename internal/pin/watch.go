package pin

import (
	"errors"
	"fmt"
	"io"
	"os"
	"path"
	"slices"
	"strings"
	"sync"

	"github.com/moby/sys/mountinfo"
	"golang.org/x/sys/unix"

	"github.com/realmfs/realmfs/internal/pin/namespace"
)

// bindWatch notices that one of a task's binds has gone, which may have uncovered live files. The kernel drops one if it
// covers a live directory that a container has borrowed, and another client renames or removes that directory.
type bindWatch struct {
	mounts *os.File // The table of the task's namespace.
	wanted []namespace.Bind

	mu   sync.Mutex
	loss error
}

// awaitLoss reports false if it cannot watch. The last check still finds the loss.
func (w *bindWatch) awaitLoss() bool {
	for {
		_, err := unix.Poll([]unix.PollFd{{Fd: int32(w.mounts.Fd()), Events: unix.POLLPRI}}, -1)
		if err != nil && !errors.Is(err, unix.EINTR) {
			return false
		} else if err == nil && w.check() != nil {
			return true
		}
	}
}

func (w *bindWatch) check() error {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.loss == nil {
		w.loss = w.findLoss()
	}
	return w.loss
}

func (w *bindWatch) findLoss() error {
	if _, err := w.mounts.Seek(0, io.SeekStart); err != nil {
		return err
	}
	mounts, err := mountinfo.GetMountsFromReader(w.mounts, mountinfo.FSTypeFilter(fileSystemType))
	if err != nil {
		return err
	}
	for _, b := range w.wanted {
		isIt := func(m *mountinfo.Info) bool {
			return m.Mountpoint == b.Target && strings.Contains(m.Root, path.Base(b.Source))
		}
		if !slices.ContainsFunc(mounts, isIt) {
			return fmt.Errorf("%q was unmounted, moved or removed under the command, which was therefore stopped", b.Target)
		}
	}
	return nil
}
