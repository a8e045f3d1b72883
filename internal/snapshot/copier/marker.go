package copier

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"maps"
	"os"
	"path"
	"strings"

	"golang.org/x/sys/unix"

	"github.com/realmfs/realmfs/internal/realm"
)

// Half a tree can look whole: it may lack the pass that has a gap, or the record that tells two takes apart. So a directory
// has a realm.CopyMarker from before the first change of a name in or below it, until all there has been copied with its records.
// The marker stays after an interrupt, and where a name has failed. The next run from the same source takes it over.
// So does any run that makes the directory equal to its own source.

// isMarker tells the marker from a user's file of that name, which has something to lose.
func isMarker(name string, file *node) bool {
	return name == realm.CopyMarker && file.kind() == unix.S_IFREG && file.stat.Size == 0
}

func hasMarker(dir *node) bool {
	file, err := dir.child(realm.CopyMarker)
	defer file.close()
	return err == nil && isMarker(realm.CopyMarker, file)
}

// placeMarker does nothing on a file system that gives no verdicts.
func (c *Copier) placeMarker(dir *node) (isNew bool, _ error) {
	if c.DestinationMarks == nil {
		return false, nil
	}
	err := retry(func() error { return unix.Mknodat(dir.fd(), realm.CopyMarker, unix.S_IFREG|0o644, 0) })
	if errors.Is(err, unix.EEXIST) {
		return false, nil
	}
	return err == nil, err
}

// A marker has an extended attribute for each source whose copy has not ended. One that has none may be anybody's.
const sourcePrefix = "user.realmfs.copy-of."

func sourceAttribute(dir *directory) string {
	source, _ := os.Readlink(dir.source.path()) // Without that, all sources are alike.
	return fmt.Sprintf("%s%x", sourcePrefix, sha256.Sum256([]byte(source)))
}

// signMarker adds this run's source. If that fails, the marker may outlast the copy, which makes no verdict better.
func (dir *directory) signMarker(isNew bool) {
	marker, err := dir.destination.child(realm.CopyMarker)
	if err != nil {
		return
	}
	defer marker.close()
	if !isNew {
		if sources, _ := marker.xattrs(); len(sources) == 0 || !isMarker(realm.CopyMarker, marker) || hasMarker(dir.source) {
			return
		}
	}
	_ = retry(func() error { return unix.Setxattr(marker.path(), sourceAttribute(dir), nil, 0) })
}

// leaveMarkerToOthers takes this run's source off a marker, and reports whether another copy may still need that.
func (dir *directory) leaveMarkerToOthers() (bool, error) {
	marker, err := dir.destination.child(realm.CopyMarker)
	if err != nil {
		return true, err
	}
	defer marker.close()
	sources, err := marker.xattrs()
	maps.DeleteFunc(sources, func(name string, _ []byte) bool { return !strings.HasPrefix(name, sourcePrefix) })
	if own := sourceAttribute(dir); sources[own] == nil {
		return !dir.madeMarker, err
	} else if len(sources) > 1 {
		return true, retry(func() error { return unix.Removexattr(marker.path(), own) })
	}
	return false, nil
}

// prepare comes before a name of a directory is made, replaced or removed.
func (w *walk) prepare(dir *directory) error {
	dir.mu.Lock()
	defer dir.mu.Unlock()
	if dir.prepared {
		return nil
	}
	w.beginUndo(dir.path)
	if w.DestinationMarks != nil {
		w.prepareAbove(dir)
	}
	if err := w.unlockDir(dir); err != nil {
		return err
	}
	isNew, err := w.placeMarker(dir.destination)
	if dir.prepared, dir.madeMarker = err == nil, isNew; dir.prepared && w.DestinationMarks != nil {
		dir.signMarker(isNew)
	}
	return err
}

// prepareAbove passes over the directories that this user may not change, or whose time she could not put back.
func (w *walk) prepareAbove(dir *directory) {
	for above := dir.parent; above != nil; above = above.parent {
		if (above.mayRetime || above.isRetimed) && w.prepare(above) == nil {
			return
		}
	}
}

// mayRetime reports whether this user can set a directory's time.
func (n *node) mayRetime() bool { return int(n.stat.Uid) == os.Geteuid() || mayChown() }

// keepRules gives a directory its Options.Rules before its names, and not with its other attributes. Its subdirectories lose their markers
// before it does, and must not be judged by an older range then. What fails here fails again at the end, and is reported there.
func (w *walk) keepRules(dir *directory) {
	if len(w.Rules) == 0 || w.tell != nil {
		return
	}
	wanted, err := dir.source.xattrs()
	present, otherErr := dir.destination.xattrs()
	for _, name := range w.Rules {
		if err != nil || otherErr != nil || compareValues(dir.source, dir.destination, name, wanted[name], present[name]) == same {
			continue
		} else if w.allowDirChange(dir) != nil || w.prepare(dir) != nil {
			return
		}
		_ = retry(func() error {
			if wanted[name] == nil {
				return unix.Removexattr(dir.destination.path(), name)
			}
			return unix.Setxattr(dir.destination.path(), name, wanted[name], 0)
		})
	}
}

// markWay is prepare for a directory that no walk is in. One must follow.
func (r *rearrangement) markWay(p string) {
	for ; r.DestinationMarks != nil && !isInTemporary(p); p = path.Dir(p) {
		dir, err := r.destination.find(p)
		if err != nil || r.marked[dir.identity()] {
			dir.close()
			return
		}
		r.marked[dir.identity()] = true
		_, _ = r.placeMarker(dir) // A removal may be what makes room for it.
		dir.close()
	}
}

// removeMarker follows all other work in a directory and below it. It stays if the source has one too, or had when it was listed.
func (w *walk) removeMarker(dir *directory) error {
	_, wasCopied := dir.outcomes[realm.CopyMarker]
	if !dir.prepared && !dir.foundMarker || w.tell != nil || wasCopied || !hasMarker(dir.destination) || hasMarker(dir.source) {
		return nil
	}
	if dir.hasExtra.Load() {
		if left, err := dir.leaveMarkerToOthers(); left {
			return err
		}
	}
	if err := w.unlockDir(dir); err != nil {
		return err
	}
	return retry(func() error { return unix.Unlinkat(dir.destination.fd(), realm.CopyMarker, 0) })
}
