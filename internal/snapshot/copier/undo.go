package copier

import (
	"errors"
	"fmt"
	"path"
	"slices"
	"strings"

	"golang.org/x/sys/unix"
)

// ErrNotKept is for something of the destination that no snapshot has as it is now.
var ErrNotKept = errors.New("it was added, changed or moved at the destination, or is being written there, and is left as it is")

// Undo keeps the state that one file system of the destination had before the copy. Directories are given by paths that lead to them.
type Undo interface {
	// Begin comes before each change. The first call notes the present state.
	Begin()
	// Keep makes that state last, and returns the path from the top to its snapshot.
	Keep() (snapshot string, _ error)
	// Remove and Replace act in one step, and only on what has been examined. For anything else they give ErrNotKept.
	Remove(dir string, old Examined) error
	Replace(dir string, old Examined, with string) error
}

// Examined is a name of the destination as it was seen, and where.
type Examined struct {
	Name string
	Stat unix.Stat_t // Its Ctim is zero if the copy itself may change that.
	Within
}

// Within is a directory that a name lies below, by its inode. If that has a Parent, it is called TopName there.
type Within struct {
	Top, Parent uint64
	TopName     string
}

// undoPoint is the top of one file system within the destination.
type undoPoint struct {
	Undo // It is nil if that has no snapshots.
	top  *node
	ino  uint64
}

// noteTop is for each directory of the destination, once it is open. It stays so while anything below it is worked on.
func (w *walk) noteTop(dir *directory) error {
	if w.UndoFor == nil || dir.parent != nil && dir.device == dir.parent.device {
		return nil
	}
	undo, err := w.UndoFor(dir.destination.path(), dir.path)
	w.undoPoints.Store(dir.path, undoPoint{undo, dir.destination, dir.destination.stat.Ino})
	return err
}

// undoPointOf returns the nearest one at or above a path, and the path from there. It may be the zero value.
func (c *Copier) undoPointOf(p string) (_ undoPoint, below string) {
	for ; ; p, below = path.Dir(p), path.Join(path.Base(p), below) {
		if point, found := c.undoPoints.Load(p); found {
			return point.(undoPoint), below
		} else if p == "." {
			return undoPoint{}, below
		}
	}
}

func (c *Copier) beginUndo(p string) {
	if point, _ := c.undoPointOf(p); point.Undo != nil && !c.WasEmpty {
		point.Begin()
	}
}

// allowLoss comes before something of the destination is removed, replaced, or given other attributes or records.
// It fails unless a snapshot has that as it was examined, or the file system has no snapshots.
func (c *Copier) allowLoss(present *node, p string) error {
	point, below := c.undoPointOf(p)
	if point.Undo == nil || isOwn(present, p) {
		return nil
	}
	snapshot, err := point.Keep()
	if err != nil {
		return fmt.Errorf("it is left as it is, since no snapshot could be taken to keep it (%v)", err) //nolint:errorlint // A report would show only the errno.
	}
	kept, err := findKept(point.top, path.Join(snapshot, below), present)
	if err != nil {
		return err
	}
	defer kept.close()
	if !c.isUnchanged(kept, present) {
		return ErrNotKept
	} else if !present.isDir() && present.stat.Nlink > 1 {
		c.relinked.Store(present.identity(), true)
	}
	return nil
}

// isUnchanged goes by the ctime, which any change alters, unless the copy itself may have made or removed names of the inode, or in it.
func (c *Copier) isUnchanged(kept, present *node) bool {
	_, isRelinked := c.relinked.Load(present.identity())
	return kept.stat.Ctim == present.stat.Ctim || isRelinked || present.isDir() && hasSameRights(kept, present)
}

// isOwn reports whether a copy has made something for its own use.
func isOwn(file *node, p string) bool { return isInTemporary(p) || isMarker(path.Base(p), file) }

// checkKept refuses a path that Options.Keeper lacks, or has in another state.
func (c *Copier) checkKept(present *node, p string) error {
	if c.Keeper == "" || isOwn(present, p) || slices.ContainsFunc(strings.Split(p, "/"), c.isOldTemporary) {
		return nil
	}
	top, err := openTop(c.Keeper, unix.O_PATH)
	if err != nil {
		return err
	}
	defer top.close()
	kept, err := findKept(top, p, present)
	kept.close()
	return err
}

// findKept follows a path into a snapshot. What is there must be of the present kind, size and time.
func findKept(top *node, keptPath string, present *node) (*node, error) {
	kept, err := top.find(keptPath)
	if errors.Is(err, unix.ENOENT) {
		return nil, ErrNotKept
	} else if err != nil {
		return nil, err
	}
	if kept.kind() != present.kind() || !kept.isDir() && (kept.stat.Size != present.stat.Size || kept.stat.Mtim != present.stat.Mtim) {
		kept.close()
		return nil, ErrNotKept
	}
	return kept, nil
}

// examined describes a name for an Undo. The zero Within stands for the top of its file system.
func (c *Copier) examined(old *node, p string, within Within) (Undo, Examined) {
	point, _ := c.undoPointOf(path.Dir(p))
	seen := Examined{path.Base(p), old.stat, within}
	if within == (Within{}) {
		seen.Top = point.ino
	}
	if _, isRelinked := c.relinked.Load(old.identity()); isRelinked || isInTemporary(p) {
		seen.Stat.Ctim = unix.Timespec{}
	}
	return point.Undo, seen
}

// unlink removes a file or an empty directory that has been examined.
func (c *Copier) unlink(dir, old *node, p string, within Within) error {
	undo, seen := c.examined(old, p, within)
	if undo != nil {
		return undo.Remove(dir.path(), seen)
	}
	flags := 0
	if old.isDir() {
		flags = unix.AT_REMOVEDIR
	}
	return retry(func() error { return unix.Unlinkat(dir.fd(), seen.Name, flags) })
}

// renameOver gives an entry's name to another file of its directory.
func (c *Copier) renameOver(e *entry, with string) error {
	if undo, seen := c.examined(e.old, e.path, Within{}); undo != nil {
		return undo.Replace(e.dir.path(), seen, with)
	}
	return retry(func() error { return unix.Renameat(e.dir.fd(), with, e.dir.fd(), e.name) })
}

// hasSameRights reports whether keepAttributes would change nothing but the time.
func hasSameRights(source, old *node) bool {
	wanted, err := source.xattrs()
	present, otherErr := old.xattrs()
	return err == nil && otherErr == nil && sameXattrs(source, old, wanted, present) && source.stat.Mode == old.stat.Mode &&
		compareOwners(source, old) == same && compareGroups(source, old) == same
}
