package pin

import (
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"

	"github.com/moby/sys/mountinfo"
	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"github.com/realmfs/realmfs/internal/mount/control"
)

// A start takes two round trips: one for all the paths, and one in which all the pins are taken and the cluster is told of the task.

// pinsAtOnce bounds the threads that wait for a mount.
const pinsAtOnce = 8

// device tells mounts apart. Binds of one have the same.
type device struct{ major, minor int }

func deviceOf(m *mountinfo.Info) device { return device{m.Major, m.Minor} }

// open is openDirectory. A link on another file system, or "..", may lead to something that is newer than the launch's walk. So that ends first.
func (l *layout) open(tree Tree) (dir *os.File, resolved string, links []*item, err error) {
	given := tree.Path
	if len(l.launches) > 0 && !strings.Contains("/"+given+"/", "/../") {
		if dir, resolved, _, err = openDirectory(given, false); err == nil {
			return dir, resolved, nil, nil
		}
	}
	if err := l.endLaunch(); err != nil {
		return nil, "", nil, err
	}
	dir, resolved, links, err = openDirectory(given, tree.Sequence == 0)
	if errors.Is(err, unix.ELOOP) && tree.Sequence != 0 {
		err = errors.New("a symbolic link has taken its place, or that of a directory above it, since the take began")
	}
	return dir, resolved, links, err
}

// beginLaunch follows the open of each named directory. It only saves time, so it passes over what it cannot see in a table of mounts.
func (l *layout) beginLaunch(dir *os.File, table []*mountinfo.Info) {
	stat, err := statKnown(int(dir.Fd()))
	at := device{int(stat.Dev_major), int(stat.Dev_minor)}
	if err != nil || l.launches[at] != nil || !slices.ContainsFunc(table, func(m *mountinfo.Info) bool { return m.FSType == fileSystemType && deviceOf(m) == at }) {
		return
	}
	if control.BeginLaunch(dir) == nil { // An earlier release refuses it.
		l.launches[at] = dir
	}
}

// endLaunch makes this thread's calls ask the servers again.
func (l *layout) endLaunch() (failures error) {
	for at, dir := range l.launches {
		failures = errors.Join(failures, control.EndLaunch(dir))
		delete(l.launches, at)
	}
	return failures
}

// pinAll leaves each pin's error with its item.
func (l *layout) pinAll() error {
	var calls errgroup.Group
	calls.SetLimit(pinsAtOnce)
	for _, m := range l.mounts {
		calls.Go(func() error {
			if err := m.task.Announce(); err != nil {
				return fmt.Errorf("%q: %w", m.point, err)
			}
			return nil
		})
		for left := []*item{m.top}; len(left) > 0; left = append(left[1:], left[0].inner...) {
			if it := left[0]; it.kind == pinned {
				calls.Go(func() error {
					it.pinned, it.pinFailure = l.pin(m, it)
					return nil
				})
			}
		}
	}
	return calls.Wait()
}

// statKnown gives an open file's type, device and inode number. It asks no server.
func statKnown(fd int) (stat unix.Statx_t, err error) {
	err = unix.Statx(fd, "", unix.AT_EMPTY_PATH|unix.AT_STATX_DONT_SYNC, unix.STATX_TYPE|unix.STATX_INO, &stat)
	return stat, err
}

// InodeOf returns the number of an open file's inode. It asks no server.
func InodeOf(file *os.File) (uint64, error) {
	stat, err := statKnown(int(file.Fd()))
	return stat.Ino, err
}
