package pin

import (
	"errors"
	"os"
	"slices"
	"strings"
	"syscall"

	"github.com/moby/sys/mountinfo"
	"golang.org/x/sys/unix"

	"github.com/realmfs/realmfs/internal/mount/control"
	"github.com/realmfs/realmfs/internal/realm"
)

// An alias is a further bind of a mount in which a directory is named, such as a container's second volume. It would show
// a strict task its inputs live. So there, too, the task is refused every path that it has not named.

// aliases takes the items of each mount. It leaves out snapshots, and what a task around this one has bound.
func (l *layout) aliases(table []*mountinfo.Info, owned map[*mountinfo.Info][]*item) (found []*mountinfo.Info) {
	if !l.task.Strict {
		return nil
	}
	hasNamed := func(m *mountinfo.Info) bool { return slices.ContainsFunc(owned[m], isNamed) }
	for _, m := range table {
		isSame := func(other *mountinfo.Info) bool { return deviceOf(other) == deviceOf(m) }
		isAlias := slices.ContainsFunc(table, func(other *mountinfo.Info) bool { return isSame(other) && hasNamed(other) })
		isOuterTasks := isAlias && slices.ContainsFunc(table, func(above *mountinfo.Info) bool {
			return isSame(above) && strings.Contains(above.Root, control.GatePrefix) && isWithin(m.Mountpoint, above.Mountpoint)
		})
		if isAlias && !hasNamed(m) && !isOuterTasks && !strings.Contains(m.Root+"/", "/"+realm.SnapDir+"/") {
			found = append(found, m)
		}
	}
	return found
}

// openAlias returns nil for one that no view can cover, as that of a single file, or that the command could not enter.
func (l *layout) openAlias(m *mountinfo.Info) (*os.File, error) {
	dir, err := OpenPlain(m.Mountpoint, unix.O_RDONLY)
	switch {
	case err == nil:
		l.opened = append(l.opened, dir)
		_ = control.Unwatch(dir) // The next command meets the same error.
		return dir, nil
	case errors.Is(err, syscall.ENOTDIR), errors.Is(err, syscall.ENOENT), errors.Is(err, syscall.ESTALE):
		return nil, nil
	case errors.Is(err, syscall.EACCES) && unix.Access(m.Mountpoint, unix.X_OK) != nil:
		return nil, nil
	}
	return nil, err
}
