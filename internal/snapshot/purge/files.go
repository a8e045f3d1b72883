package purge

import (
	"errors"
	"os"
	"path/filepath"
	"strings"
	"syscall"

	"golang.org/x/sys/unix"

	"github.com/realmfs/realmfs/internal/mount/control"
)

// removeFiles has the mount remove a page of files at once, and unlinks what that leaves.
func (t *Tree) removeFiles(dir *os.File, d *directory, after string, page []control.Listed) error {
	var plain []control.Listed
	for _, file := range page {
		if d.tried && !t.mayBeMountPoint(file) {
			plain = append(plain, file)
		} else if err := t.removeFile(dir, d, file.Name); err != nil {
			return err
		}
	}
	if len(plain) == 0 {
		return nil
	}
	left, err := t.removeAtOnce(dir, after, plain)
	for i := 0; i < len(left) && err == nil; i++ {
		err = t.removeFile(dir, d, left[i].Name)
	}
	if err == nil {
		_, err = t.checkSnapshots(dir)
	}
	return err
}

// removeAtOnce takes turns with the other directories. So a save waits behind one page at most,
// and the slower the servers are, the less the purge asks of them.
func (t *Tree) removeAtOnce(dir *os.File, after string, files []control.Listed) (left []control.Listed, _ error) {
	t.turn.Lock()
	defer t.turn.Unlock()
	if t.failure.Load() != nil {
		return nil, errStopped
	}
	removed, err := control.RemoveFiles(pathOf(dir), after, files)
	for i, file := range files {
		if err != nil || !removed[i] { // Unlink tells what is wrong, and also works with an older mount.
			left = append(left, file)
		}
	}
	t.note(func() { t.RemovedFiles += len(files) - len(left) })
	return left, nil
}

// removeFile examines a name just before it unlinks it.
func (t *Tree) removeFile(dir *os.File, d *directory, name string) error {
	found, err := d.confirm(dir, name)
	if found && t.failure.Load() != nil {
		return errStopped
	}
	if found {
		if err = unlink(dir, name, 0); err == nil {
			d.tried = true
			t.note(func() { t.RemovedFiles++ })
		}
	}
	return at(filepath.Join(d.path, name), err)
}

// confirm reports whether a file is still there. It fails unless that is as the survey has found it.
func (d *directory) confirm(dir *os.File, name string) (found bool, _ error) {
	var stat unix.Stat_t
	switch err := retry(func() error { return unix.Fstatat(int(dir.Fd()), name, &stat, unix.AT_SYMLINK_NOFOLLOW) }); {
	case errors.Is(err, syscall.ENOENT):
		return false, nil
	case err != nil:
		return false, err
	case d.files[name] != control.Version{Ino: stat.Ino, Size: uint64(stat.Size), Mtime: stat.Mtim.Nano()}:
		return false, ErrNew
	}
	return true, nil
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
