package purge

import (
	"cmp"
	"errors"
	"os"
	"path/filepath"
	"strings"
	"syscall"

	"golang.org/x/sys/unix"

	"github.com/realmfs/realmfs/client"
	"github.com/realmfs/realmfs/internal/mount/control"
)

// removeFiles has the mount remove a page of files at once. It takes turns with the other directories. So a
// save waits behind one page at most, and the slower the servers are, the less the purge asks of them.
func (t *Tree) removeFiles(dir *os.File, d *directory, after string, page []control.Listed) error {
	if len(page) == 0 {
		return nil
	}
	for _, file := range page {
		if !t.mayBeMountPoint(file) {
			continue
		}
		if ino, err := inodeOf(dir, file.Name); err != nil || ino != 0 && ino != file.Ino {
			return at(filepath.Join(d.path, file.Name), cmp.Or(err, errMountPoint))
		}
	}
	if err := t.removeInTurn(dir, d, after, page); err != nil {
		return err
	}
	_, err := t.checkSnapshots(dir)
	return err
}

func (t *Tree) removeInTurn(dir *os.File, d *directory, after string, files []control.Listed) error {
	t.turn.Lock()
	defer t.turn.Unlock()
	if t.failure.Load() != nil {
		return errStopped
	}
	outcomes, err := control.RemoveFiles(pathOf(dir), after, files, t.within)
	for i, outcome := range outcomes {
		if outcome == nil {
			t.note(func() { t.RemovedFiles++ })
		}
		err = cmp.Or(err, at(filepath.Join(d.path, files[i].Name), explain(outcome)))
	}
	return err
}

// explain takes the outcome of a removal. A name that is gone counts as removed.
func explain(err error) error {
	switch {
	case errors.Is(err, syscall.ENOENT):
		return nil
	case errors.Is(err, client.ErrUnexpected):
		return errUnexpected
	}
	return err
}

// inodeOf returns 0 for a name that is gone.
func inodeOf(dir *os.File, name string) (uint64, error) {
	var stat unix.Stat_t
	err := retry(func() error { return unix.Fstatat(int(dir.Fd()), name, &stat, unix.AT_SYMLINK_NOFOLLOW) })
	return stat.Ino, explain(err)
}

// mayBeMountPoint is true of what the mount might remove, and the kernel would not.
func (t *Tree) mayBeMountPoint(file control.Listed) bool {
	return t.mountPoints[escapes.Replace(file.Name)]
}

var escapes = strings.NewReplacer(" ", `\040`, "\t", `\011`, "\n", `\012`, `\`, `\134`)

// mountPointNames returns the last names of their paths, with the kernel's escapes.
func mountPointNames() (map[string]bool, error) {
	table, err := os.ReadFile("/proc/self/mountinfo")
	names := map[string]bool{}
	for line := range strings.Lines(string(table)) {
		if fields := strings.Split(line, " "); len(fields) > 4 {
			names[filepath.Base(fields[4])] = true
		}
	}
	return names, err
}
