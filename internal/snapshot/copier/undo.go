package copier

import (
	"errors"
	"fmt"
	"path"
	"slices"
	"strings"
	"sync"

	"golang.org/x/sys/unix"
)

var errNotKept = errors.New("it was added or changed at the destination, and is left as it is")

// TakeSnapshot keeps a directory's present state, and returns the path from it to that snapshot. The
// directory is given by a path that leads to it, and by its place in the destination. Where its file
// system has no snapshots, the result is empty.
type TakeSnapshot func(dir, place string) (snapshot string, _ error)

// undoPoint is the top of one file system within the destination.
type undoPoint struct {
	top      *node
	snapshot func() (string, error) // The first call takes it.
}

// noteTop is for each directory of the destination, once it is open. It stays so while anything below it is worked on.
func (w *walk) noteTop(dir *directory) {
	isTop := dir.parent == nil || dir.destination.stat.Dev != dir.parent.destination.stat.Dev
	if w.TakeSnapshot == nil || !isTop {
		return
	}
	take := func() (string, error) { return w.TakeSnapshot(dir.destination.path(), dir.path) }
	w.undoPoints.Store(dir.path, undoPoint{dir.destination, sync.OnceValues(take)})
}

// allowLoss comes just before something of the destination is removed, replaced or given other attributes.
// It fails unless a snapshot has that as it is now, or the file system has no snapshots.
func (c *Copier) allowLoss(dir *node, p string) error {
	if c.TakeSnapshot == nil || isInTemporary(p) {
		return nil
	}
	point, below := c.undoPointOf(p)
	snapshot, err := point.snapshot()
	if err != nil {
		return fmt.Errorf("it is left as it is, since no snapshot could be taken to keep it (%v)", err) //nolint:errorlint // A report would show only the errno.
	}
	if snapshot == "" {
		return nil
	}
	return checkSame(dir, path.Base(p), point.top, path.Join(snapshot, below))
}

// undoPointOf returns the nearest one at or above a path, and the path from there.
func (c *Copier) undoPointOf(p string) (_ undoPoint, below string) {
	for ; ; p, below = path.Dir(p), path.Join(path.Base(p), below) {
		if point, found := c.undoPoints.Load(p); found {
			return point.(undoPoint), below
		}
	}
}

// checkKept refuses a path that Options.Keeper lacks, or has in another state.
func (c *Copier) checkKept(dir *node, p string) error {
	if c.Keeper == "" || isInTemporary(p) {
		return nil
	}
	top, err := openTop(c.Keeper, unix.O_PATH)
	if err != nil {
		return err
	}
	defer top.close()
	return checkSame(dir, path.Base(p), top, p)
}

// checkSame compares a name in a directory with a path that leads from another into a snapshot.
func checkSame(dir *node, name string, top *node, keptPath string) error {
	present, err := dir.child(name)
	if err != nil {
		return err
	}
	defer present.close()
	kept, err := top.find(keptPath)
	if errors.Is(err, unix.ENOENT) {
		return errNotKept
	} else if err != nil {
		return err
	}
	defer kept.close()
	if kept.kind() != present.kind() || !kept.isDir() && (kept.stat.Size != present.stat.Size || kept.stat.Mtim != present.stat.Mtim) {
		return errNotKept
	}
	return nil
}

func isInTemporary(p string) bool { return slices.ContainsFunc(strings.Split(p, "/"), isTemporary) }

// hasSameRights reports whether keepAttributes would change nothing but the time.
func hasSameRights(source, old *node) bool {
	wanted, err := source.xattrs()
	present, otherErr := old.xattrs()
	return err == nil && otherErr == nil && sameXattrs(source, old, wanted, present) && source.stat.Mode == old.stat.Mode &&
		compareOwners(source, old) == same && compareGroups(source, old) == same
}
