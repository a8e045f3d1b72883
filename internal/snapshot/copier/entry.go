package copier

import (
	"context"
	"errors"
	"os"
	"path"
	"slices"

	"golang.org/x/sys/unix"

	"github.com/realmfs/realmfs/internal/realm"
)

var errDirInTheWay = errors.New("the destination has a directory of this name, which was not removed")

// entry is one name in a pair of directories.
type entry struct {
	parent     *directory
	dir        *node // In the destination.
	name, path string
	source     *node
	old        *node // What the destination has under this name, or nil.
	Outcome
}

// mend makes one name equal in both trees. If it is a directory, that only joins the queue.
func (w *walk) mend(ctx context.Context, dir *directory, name string, mayExist bool) (err error) {
	w.checked.Add(1)
	e := &entry{parent: dir, dir: dir.destination, name: name, path: path.Join(dir.path, name)}
	defer func() { dir.noteOutcome(name, e.Outcome) }()
	if e.source, err = dir.source.child(name); err != nil {
		return err
	}
	defer e.source.close()
	if name == realm.CopyMarker && !dir.foundMarker && w.tell == nil { // The source's own takes the place of this run's.
		if err := w.prepare(dir); err != nil {
			return err
		}
		mayExist = true
	}
	if mayExist {
		if e.old, err = e.dir.child(name); err != nil && !errors.Is(err, unix.ENOENT) {
			return err
		}
		defer e.old.close()
	}
	if e.old != nil && e.old.isDir() != e.source.isDir() {
		if e.old.isDir() && !w.mayRemove(e.path) {
			return errDirInTheWay
		}
		if err := w.removeName(ctx, dir, e.path, Replace); err != nil {
			return err
		}
		e.old = nil
	}
	if e.source.isDir() {
		w.add(dir, e.path)
		return nil
	}
	e.Copied, e.Size, e.Mtime = e.source.kind() == unix.S_IFREG, e.source.stat.Size, e.source.stat.Mtim.Nano()
	if e.source.stat.Nlink > 1 {
		err = w.mendLinked(ctx, e)
	} else {
		err = w.mendFile(ctx, e)
	}
	e.Copied = e.Copied && err == nil
	return err
}

// mendFile is for anything but a directory.
func (w *walk) mendFile(ctx context.Context, e *entry) error {
	if e.old != nil && e.old.kind() == e.source.kind() && w.links.claim(e.old, e.source) {
		reused, err := w.reuse(ctx, e)
		if reused || err != nil {
			return err
		}
	}
	return w.replace(e, func(name string) error {
		if e.source.kind() == unix.S_IFREG {
			return w.copyFile(ctx, e, name)
		}
		return w.copySpecial(e, name)
	})
}

// reuse mends the old file in its place, if that is possible.
func (w *walk) reuse(ctx context.Context, e *entry) (reused bool, err error) {
	stale, known := w.patches[e.path]
	if records := e.parent.records; records != nil && records.IsUnfinishedCopy(e.name) {
		return false, nil
	}
	if e.old.stat.Nlink > 1 && (len(stale) > 0 || !e.looksSame()) && !w.patchesAllNames(e.old) {
		return false, nil // Its other names, which may be outside the destination, must keep what they have.
	}
	provedEqual := known && len(stale) == 0 && e.old.stat.Size == e.source.stat.Size
	if e.source.kind() == unix.S_IFREG && !provedEqual && !e.lendsSameRights() {
		return false, nil // Another user may have made the old file. Its bytes must not get the source's rights, nor the other way round.
	}
	if known && e.source.kind() == unix.S_IFREG {
		return w.patchFile(ctx, e, stale)
	}
	same, err := w.sameContents(ctx, e)
	if errors.Is(err, unix.EBUSY) { // Another program may have mapped it.
		return false, nil
	} else if !same || err != nil {
		return false, err
	}
	if (w.UndoFor != nil || w.tell != nil) && !e.looksSame() {
		if w.announce(Change, e.path) != nil {
			return true, nil
		} else if err := w.allowLoss(e.old, e.path); err != nil {
			return false, err
		}
		e.kept = true
	}
	if w.tell != nil {
		return true, nil
	}
	return true, w.keepAttributes(e.path, e.source, e.old)
}

// lendsSameRights reports whether the old file runs with the rights that its copy is to have.
func (e *entry) lendsSameRights() bool {
	ours, theirs := &e.source.stat, &e.old.stat
	sameOwners := compareOwners(e.source, e.old) == same && compareGroups(e.source, e.old) == same
	lent := ours.Mode & privileges
	if os.Geteuid() != 0 && !sameOwners {
		lent = 0 // See keepAttributes.
	}
	return lent == theirs.Mode&privileges && (lent == 0 || sameOwners) && (sameOwners || !e.source.hasCapabilities())
}

func (n *node) hasCapabilities() bool {
	_, err := unix.Getxattr(n.path(), "security.capability", nil)
	return err == nil
}

// looksSame reports whether the old file has the source's size, and its attributes as far as this user can keep them.
func (e *entry) looksSame() bool {
	ours, theirs := &e.source.stat, &e.old.stat
	mode, owned, grouped := ours.Mode, compareOwners(e.source, e.old) == same, compareGroups(e.source, e.old) == same
	if !owned && mayChown() || !grouped && mayGiveToGroup(ours.Gid) {
		return false
	}
	if !owned || !grouped { // See keepAttributes.
		mode &^= privileges
	}
	if !grouped {
		mode = forAnyGroup(mode)
	}
	if ours.Size != theirs.Size || ours.Mtim != theirs.Mtim || mode != theirs.Mode {
		return false
	}
	wanted, err := e.source.xattrs()
	present, otherErr := e.old.xattrs()
	return err == nil && otherErr == nil && sameXattrs(e.source, e.old, wanted, present)
}

func mayChown() bool {
	var sets [2]unix.CapUserData
	err := unix.Capget(&unix.CapUserHeader{Version: unix.LINUX_CAPABILITY_VERSION_3}, &sets[0])
	return err != nil || sets[0].Effective&(1<<unix.CAP_CHOWN) != 0
}

func mayGiveToGroup(gid uint32) bool {
	groups, err := os.Getgroups()
	return err != nil || mayChown() || slices.Contains(append(groups, os.Getegid()), int(gid))
}

func (c *Copier) sameContents(ctx context.Context, e *entry) (bool, error) {
	switch ours, theirs := &e.source.stat, &e.old.stat; e.source.kind() {
	case unix.S_IFREG:
		if ours.Size != theirs.Size || ours.Mtim != theirs.Mtim {
			return false, nil
		}
		if c.Suspect == nil || !c.Suspect(e.path) {
			return true, nil
		}
		return sameBytes(ctx, e.source, e.old)
	case unix.S_IFLNK:
		wanted, err := e.source.target()
		present, otherErr := e.old.target()
		return wanted == present, errors.Join(err, otherErr)
	default:
		return ours.Rdev == theirs.Rdev, nil
	}
}

// replace has a new inode made under a name that it passes on. An old file stays whole
// until the new one is.
func (w *walk) replace(e *entry, create func(name string) error) error {
	name, action := e.name, Add
	if e.old != nil {
		name, action = temporaryName(), Replace
	}
	err := w.announce(action, e.path)
	if err == nil && e.old != nil {
		err = w.allowLoss(e.old, e.path)
	}
	if err == nil {
		err = w.prepare(e.parent)
	}
	if err != nil {
		return err
	}
	if err = create(name); err == nil && e.old != nil {
		err = w.renameOver(e, name)
	}
	if e.Written = err == nil; e.Written {
		w.copied.Add(1)
	} else if e.old != nil {
		_ = retry(func() error { return unix.Unlinkat(e.dir.fd(), name, 0) })
	}
	return err
}

func (w *walk) copySpecial(e *entry, name string) error {
	err := retry(func() error {
		if e.source.kind() != unix.S_IFLNK {
			return unix.Mknodat(e.dir.fd(), name, e.source.kind()|0o600, int(e.source.stat.Rdev))
		}
		target, err := e.source.target()
		if err != nil {
			return err
		}
		return unix.Symlinkat(target, e.dir.fd(), name)
	})
	if err != nil {
		return err
	}
	made, err := e.dir.child(name)
	if err != nil {
		return err
	}
	defer made.close()
	return w.keepAttributes(e.path, e.source, made)
}
