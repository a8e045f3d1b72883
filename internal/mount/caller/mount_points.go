package caller

import (
	"fmt"
	"io"
	"os"
	"path"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/moby/sys/mountinfo"
	"golang.org/x/sys/unix"
)

const (
	// tableLife is how long a table of mounts stays open. It is short, since that keeps the table's namespace alive.
	tableLife = 250 * time.Millisecond
	// tableWait is for how long callers wait for a table once its reading has begun. Reading needs a lock that every
	// mount, unmount and new namespace of the machine takes, so it can last seconds while many tasks or containers start.
	tableWait = 10 * time.Millisecond
)

// MountTables has the tables of mounts that callers have used lately. The zero value is ready.
type MountTables struct {
	byView sync.Map // Has a *MountTable for each mountView.
}

// mountView is what decides which mounts procfs shows for a thread.
type mountView struct{ namespace, root string }

// MountTable knows the last names of a namespace's mount points in FUSE file systems, of what is bound from those, and of its thread's root.
type MountTable struct {
	began time.Time
	read  chan struct{} // Closed once names is set.
	names map[string]bool

	mu         sync.Mutex
	fd         descriptor
	isOutdated bool
}

// Of returns a thread's present table, or nil if that cannot be seen promptly.
func (all *MountTables) Of(thread uint32) *MountTable {
	namespace, err := os.Readlink(fmt.Sprintf("/proc/%d/ns/mnt", thread))
	root, rootErr := os.Readlink(fmt.Sprintf("/proc/%d/root", thread))
	if err != nil || rootErr != nil {
		return nil
	}
	return all.of(mountView{namespace, root}, pathOf(thread, "mountinfo"))
}

func (all *MountTables) of(view mountView, file string) *MountTable {
	if known, found := all.byView.Load(view); found {
		if table := known.(*MountTable).await(); table == nil || table.isCurrent() {
			return table
		}
	}
	fd, err := unix.Open(file, unix.O_RDONLY|unix.O_CLOEXEC, 0)
	if err != nil {
		return nil
	}
	table := &MountTable{began: time.Now(), read: make(chan struct{}), fd: descriptor(fd)}
	all.byView.Store(view, table)
	go func() { // Nothing can interrupt the reading, so nobody waits for this goroutine.
		table.fill(view.root)
		time.Sleep(tableLife)
		all.byView.CompareAndDelete(view, table)
		table.close()
	}()
	return table.await()
}

func (t *MountTable) fill(root string) {
	mounts, err := mountinfo.GetMountsFromReader(t.fd, nil)
	t.names, t.isOutdated = namesInFuse(mounts), err != nil
	t.names[path.Base(root)] = true
	close(t.read)
}

// await returns the table, or nil if it is still being read after tableWait.
func (t *MountTable) await() *MountTable {
	select {
	case <-t.read:
		return t
	default:
	}
	select {
	case <-t.read:
		return t
	case <-time.After(tableWait - time.Since(t.began)):
		return nil
	}
}

func (t *MountTable) close() {
	t.mu.Lock()
	t.isOutdated = true
	t.mu.Unlock()
	_ = unix.Close(int(t.fd)) // It was only read.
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
		if !isOther[m.ID] {
			names[path.Base(m.Root)] = true
		}
	}
	return names
}

// Lacks reports whether it is certain that no mount point has had a name since the table was read. It accepts nil.
func (t *MountTable) Lacks(name string) bool { return t != nil && !t.names[name] && t.isCurrent() }

// MayStartIn reports whether a relative path of a thread's call, which checks every step, may start in a directory of some name.
func (c SystemCall) MayStartIn(thread uint32, name string) bool {
	start := "cwd"
	switch c.Number {
	case unix.SYS_CHDIR, oldStat, oldLstat, oldAccess:
	default:
		if fd := int32(c.Descriptor); fd != unix.AT_FDCWD {
			start = fmt.Sprint("fd/", fd)
		}
	}
	dir, err := os.Readlink(pathOf(thread, start))
	return err != nil || path.Base(dir) == name
}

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

// BoundNames returns, in the order of a thread's table, the sources of its binds that lie in a directory whose name has some prefix.
// It finds none in this process's own namespace.
func BoundNames(thread uint32, prefix string) (names []string) {
	theirs, _ := os.Readlink(pathOf(thread, "ns/mnt"))
	if ours, err := os.Readlink("/proc/self/ns/mnt"); err == nil && ours == theirs { // Reading a table can take long.
		return nil
	}
	for line := range strings.Lines(read(thread, "mountinfo")) {
		_, rest, _ := strings.Cut(line, "/"+prefix)
		source, _, _ := strings.Cut(rest, " ")
		if parts := strings.Split(source, "/"); len(parts) > 1 {
			names = append(names, parts[1])
		}
	}
	return names
}

// MayHaveBound reports whether one of some random names is in the source of a thread's bind, or its table does not tell, as after a chroot.
func (t Thread) MayHaveBound(names []string) bool {
	table := t.read("mountinfo")
	hasRoot := slices.ContainsFunc(strings.Split(table, "\n"), func(line string) bool {
		const mountPoint = 4
		fields := strings.Fields(line)
		return len(fields) > mountPoint && fields[mountPoint] == "/"
	})
	if !hasRoot {
		root, err := os.Readlink(string(t) + "/root")
		return root != "/" && !os.IsNotExist(err) // Otherwise it is the kernel's, or is exiting.
	}
	return slices.ContainsFunc(names, func(name string) bool { return strings.Contains(table, name) })
}
