package caller

import (
	"fmt"
	"io"
	"os"
	"path"
	"strings"
	"sync"
	"time"

	"github.com/moby/sys/mountinfo"
	"golang.org/x/sys/unix"
)

// tableLife is how long a table of mounts stays open. It is short, since that keeps the table's namespace alive.
const tableLife = 250 * time.Millisecond

// MountTables has the tables of mounts that callers have used lately. The zero value is ready.
type MountTables struct {
	byView sync.Map // Has a *MountTable for each mountView.
}

// mountView is what decides which mounts procfs shows for a thread.
type mountView struct{ namespace, root string }

// MountTable knows the last names of a namespace's mount points in FUSE file systems.
type MountTable struct {
	names map[string]bool

	mu         sync.Mutex
	fd         descriptor
	isOutdated bool
}

// Of returns a thread's present table, or nil if that cannot be seen.
func (all *MountTables) Of(thread uint32) *MountTable {
	namespace, err := os.Readlink(fmt.Sprintf("/proc/%d/ns/mnt", thread))
	root, rootErr := os.Readlink(fmt.Sprintf("/proc/%d/root", thread))
	if err != nil || rootErr != nil {
		return nil
	}
	view := mountView{namespace, root}
	if known, found := all.byView.Load(view); found && known.(*MountTable).isCurrent() {
		return known.(*MountTable)
	}
	fd, err := unix.Open(pathOf(thread, "mountinfo"), unix.O_RDONLY|unix.O_CLOEXEC, 0)
	if err != nil {
		return nil
	}
	mounts, err := mountinfo.GetMountsFromReader(descriptor(fd), nil)
	table := &MountTable{names: namesInFuse(mounts), fd: descriptor(fd), isOutdated: err != nil}
	all.byView.Store(view, table)
	time.AfterFunc(tableLife, func() {
		all.byView.CompareAndDelete(view, table)
		table.mu.Lock()
		table.isOutdated = true
		table.mu.Unlock()
		_ = unix.Close(fd) // It was only read.
	})
	return table
}

func namesInFuse(mounts []*mountinfo.Info) map[string]bool {
	isOther, names := map[int]bool{}, map[string]bool{}
	for _, m := range mounts {
		isOther[m.ID] = !strings.HasPrefix(m.FSType, "fuse")
	}
	for _, m := range mounts {
		if !isOther[m.Parent] { // After a chroot, the parent may not be shown.
			names[path.Base(m.Mountpoint)] = true
		}
	}
	return names
}

// Lacks reports whether it is certain that no mount point has had a name since the table was read. It accepts nil.
func (t *MountTable) Lacks(name string) bool { return t != nil && !t.names[name] && t.isCurrent() }

func (t *MountTable) isCurrent() bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	if !t.isOutdated { // The kernel reports a change only once.
		changed, err := unix.Poll([]unix.PollFd{{Fd: int32(t.fd), Events: unix.POLLPRI}}, 0)
		t.isOutdated = changed != 0 || err != nil
	}
	return !t.isOutdated
}

// descriptor is read without package os, whose poller would take the kernel's report of a change.
type descriptor int

func (d descriptor) Read(p []byte) (int, error) {
	n, err := unix.Read(int(d), p)
	if n == 0 {
		err = io.EOF
	}
	return max(n, 0), err
}
