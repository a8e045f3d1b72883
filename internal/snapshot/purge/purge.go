// Package purge removes a tree of a mount together with its snapshots.
//
// It removes only what its survey has found, so the user can be shown that first. Anything
// else, and any hold, stops it. It reaches every name through its open directory and follows no
// symbolic link, so whoever changes the tree meanwhile cannot lead it anywhere else. Each removal tells the
// servers what it expects, and in which tree, so a save or a move that comes just before it stops it too.
//
// All files go, and the right to remove each directory is tried, before the first snapshot goes.
// A purge that stops half way can be run again.
package purge

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"syscall"

	"golang.org/x/sys/unix"

	"github.com/realmfs/realmfs/client"
	"github.com/realmfs/realmfs/internal/mount/control"
)

const (
	// maxTries is how often a schedule may get a new snapshot in before a directory's removal.
	maxTries = 16
	// maxWorkers is how many more directories are dealt with at once. Those spend most of their time waiting for answers.
	maxWorkers = 8
)

// Tree is a directory with all that was in it at its survey. Its errors are of type *fs.PathError.
type Tree struct {
	// Path has no symbolic links.
	Path string
	// RemovedFiles and Deleted say what has gone, also after an error.
	RemovedFiles int
	Deleted      []Snapshot

	parent    *os.File
	top       *directory
	within    control.Within        // The top, in its place.
	dirs      map[uint64]*directory // By inode.
	snapshots map[uint64]bool       // By sequence.

	mountPoints map[string]bool
	workers     chan struct{}
	failure     atomic.Pointer[error] // The first of any worker. It ends the use of the tree.
	mu          sync.Mutex            // Guards what workers note.
	turn        sync.Mutex            // See removeFiles.
}

func (t *Tree) note(change func()) {
	t.mu.Lock()
	defer t.mu.Unlock()
	change()
}

// Snapshot is one that was taken of a directory in the tree.
type Snapshot struct {
	Of string // The directory's path.
	client.Snapshot
}

// HeldError reports a hold on a snapshot in the tree.
type HeldError struct{ Snapshot }

func (e *HeldError) Error() string { return fmt.Sprintf("snapshot %q is held", e.Name) }

// Open surveys a tree. It refuses what it cannot list, a mount point, a hold, and snapshots that the caller may not delete.
func Open(path string) (*Tree, error) {
	dir, name := filepath.Split(path)
	if name == "" || name == "." || name == ".." {
		return nil, errors.New("give the directory by its name")
	}
	dir, err := filepath.EvalSymlinks(dir + ".")
	if err != nil {
		return nil, err
	}
	t := &Tree{Path: filepath.Join(dir, name), dirs: map[uint64]*directory{}, snapshots: map[uint64]bool{}, workers: make(chan struct{}, maxWorkers)}
	if t.parent, err = os.OpenFile(dir, unix.O_PATH|unix.O_DIRECTORY, 0); err != nil {
		return nil, err
	}
	parent, err := inodeOf(t.parent, ".")
	if err == nil {
		t.top, err = t.survey(t.parent, t.Path)
	}
	if err != nil {
		t.Close()
		return nil, err
	}
	t.within = control.Within{Top: t.top.ino, Parent: parent, Name: []byte(name)}
	return t, nil
}

// Close releases the directory above the tree.
func (t *Tree) Close() { _ = t.parent.Close() }

// Snapshots returns how many the survey has found.
func (t *Tree) Snapshots() int { return len(t.snapshots) }

// HasRemoved reports whether a directory has gone by Remove.
func (t *Tree) HasRemoved(ino uint64) bool { return t.dirs[ino] != nil && t.dirs[ino].removed }

// Check fails if the tree has left its path, or now has a hold or anything that the survey has not found.
// Only a schedule's snapshots may be new.
func (t *Tree) Check() error {
	opened, err := t.parent.Stat()
	if err != nil {
		return err
	}
	if now, err := os.Stat(filepath.Dir(t.Path)); err != nil || !os.SameFile(opened, now) {
		return at(t.Path, control.ErrReplaced)
	}
	return t.walk(t.parent, t.top, visitor{})
}

// Remove removes the files, and then each directory with its snapshots. It checks each thing as it comes to it.
func (t *Tree) Remove() (err error) {
	if t.mountPoints, err = mountPointNames(); err != nil {
		return at(t.Path, err)
	}
	if err := t.removeIfBare(t.parent, nil, t.top); err != nil || t.top.removed {
		return at(t.Path, err)
	}
	if err := t.walk(t.parent, t.top, visitor{files: t.removeFiles, leave: t.removeIfBare}); err != nil || t.top.removed {
		return err
	}
	if err := t.Check(); err != nil {
		return err
	}
	return t.walk(t.parent, t.top, visitor{leave: t.removeDir, inTurn: true})
}

// removeIfBare removes a directory unless it has names or snapshots. Either way, it fails if the caller may not.
func (t *Tree) removeIfBare(parent, _ *os.File, d *directory) error {
	name, within := filepath.Base(d.path), t.within
	if d == t.top {
		within = control.Within{}
	}
	err := control.RemoveDir(pathOf(parent), name, d.ino, within)
	if d == t.top && errors.Is(err, syscall.EACCES) { // Only a directory that the caller may read takes messages.
		err = retry(func() error { return unix.Unlinkat(int(parent.Fd()), name, unix.AT_REMOVEDIR) })
	}
	if err = explain(err); errors.Is(err, syscall.ENOTEMPTY) {
		return nil
	}
	d.removed = err == nil
	return err
}

// removeDir deletes a directory's snapshots only if nothing else keeps it from being removed.
func (t *Tree) removeDir(parent, dir *os.File, d *directory) error {
	for range maxTries {
		if names, err := namesIn(dir); err != nil {
			return err
		} else if len(names) > 0 {
			return &fs.PathError{Op: "purge", Path: filepath.Join(d.path, names[0]), Err: ErrNew}
		}
		snapshots, err := t.checkSnapshots(dir)
		if err != nil {
			return err
		}
		for _, s := range snapshots {
			if s.Dir != d.ino {
				continue
			}
			if err := control.DeleteSnapshotWithin(pathOf(dir), s, t.within); err == nil {
				t.Deleted = append(t.Deleted, Snapshot{d.path, s})
			} else if err = explain(err); err != nil { // Its schedule may have let it expire.
				return fmt.Errorf("snapshot %q: %w", s.Name, err)
			}
		}
		if err := t.removeIfBare(parent, dir, d); err != nil || d.removed {
			return err
		}
	}
	return errors.New("it keeps getting new snapshots")
}

// checkSnapshots returns those that hold a directory, unless one of the tree's is held or new.
func (t *Tree) checkSnapshots(dir *os.File) ([]client.Snapshot, error) {
	snapshots, err := control.Snapshots(pathOf(dir))
	for _, s := range snapshots {
		switch of := t.dirs[s.Dir]; {
		case of == nil:
		case s.Held:
			return nil, &fs.PathError{Op: "purge", Path: of.path, Err: &HeldError{Snapshot{of.path, s}}}
		case !s.Scheduled && !t.snapshots[s.Sequence]:
			return nil, &fs.PathError{Op: "purge", Path: of.path, Err: fmt.Errorf("snapshot %q: %w", s.Name, ErrNew)}
		}
	}
	return snapshots, err
}
