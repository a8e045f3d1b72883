package copier

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"path"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"
)

// temporaryPrefix begins the names that a copy uses for a moment. The source has no such
// name, so the next run removes any that a crash has left.
const temporaryPrefix = ".realmfs-sync-"

var (
	errMountPoint  = errors.New("another file system is mounted here, and is not removed")
	errDirInTheWay = errors.New("the destination has a directory of this name, which was not removed")
)

// entry is one name in a pair of directories.
type entry struct {
	dir        *node // In the destination.
	name, path string
	source     *node
	old        *node // What the destination has under this name, or nil.
	private    bool  // No other user can enter dir.
}

// mend makes one name equal in both trees. If it is a directory, that only joins the queue.
func (w *walk) mend(ctx context.Context, dir *directory, name string, mayExist bool) (err error) {
	w.checked.Add(1)
	e := &entry{dir: dir.destination, name: name, path: path.Join(dir.path, name), private: dir.made}
	if e.source, err = dir.source.child(name); err != nil {
		return err
	}
	defer e.source.close()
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
		if err := w.remove(ctx, e.dir, name); err != nil {
			return err
		}
		e.old = nil
	}
	switch {
	case e.source.isDir():
		w.add(dir, e.path)
		return nil
	case e.source.stat.Nlink > 1:
		return w.mendLinked(ctx, e)
	}
	return w.mendFile(ctx, e)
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
	if known && e.source.kind() == unix.S_IFREG {
		return w.patchFile(ctx, e, stale)
	}
	same, err := w.sameContents(ctx, e)
	if !same || err != nil {
		return false, err
	}
	return true, w.keepAttributes(e.path, e.source, e.old)
}

func (w *walk) sameContents(ctx context.Context, e *entry) (bool, error) {
	switch ours, theirs := &e.source.stat, &e.old.stat; e.source.kind() {
	case unix.S_IFREG:
		if ours.Size != theirs.Size || ours.Mtim != theirs.Mtim {
			return false, nil
		}
		if w.Suspect == nil || !w.Suspect(e.path) {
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
	name := e.name
	if e.old != nil {
		name = temporaryPrefix + rand.Text()
	}
	err := create(name)
	if err == nil && name != e.name {
		err = retry(func() error { return unix.Renameat(e.dir.fd(), name, e.dir.fd(), e.name) })
	}
	if err == nil {
		w.copied.Add(1)
	} else if !errors.Is(err, unix.EEXIST) { // Then the name is somebody else's.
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

// remove removes a name of the destination with all that is below it.
func (c *Copier) remove(ctx context.Context, dir *node, name string) error {
	if err := ctx.Err(); err != nil {
		return err
	}
	err := retry(func() error { return unix.Unlinkat(dir.fd(), name, 0) })
	if errors.Is(err, unix.EISDIR) {
		if err := c.empty(ctx, dir, name); err != nil {
			return err
		}
		err = retry(func() error { return unix.Unlinkat(dir.fd(), name, unix.AT_REMOVEDIR) })
	}
	if err == nil {
		c.removed.Add(1)
	}
	return err
}

// empty uses whichever workers are free, and otherwise does the work itself.
func (c *Copier) empty(ctx context.Context, parent *node, name string) error {
	dir, err := parent.subdirectory(name)
	if errors.Is(err, unix.EXDEV) {
		return errMountPoint
	} else if err != nil {
		return err
	}
	defer dir.close()
	if dir.stat.Dev != parent.stat.Dev { // Such as a subvolume of btrfs.
		return errMountPoint
	}
	if err := c.VolumeOf.keepOut(dir, c.source); err != nil {
		return err
	}
	if err := dir.unlock(); err != nil {
		return err
	}
	names, err := dir.names()
	var removing errgroup.Group
	removing.SetLimit(workersPerDir)
	for _, name := range names {
		select {
		case c.slots <- struct{}{}:
			removing.Go(func() error {
				defer func() { <-c.slots }()
				return c.remove(ctx, dir, name)
			})
		default:
			err = cmp.Or(err, c.remove(ctx, dir, name))
		}
	}
	return cmp.Or(removing.Wait(), err)
}
