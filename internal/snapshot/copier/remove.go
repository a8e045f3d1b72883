package copier

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"path"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"
)

var (
	errMountPoint   = errors.New("another file system is mounted here, and is not removed")
	errHasSnapshots = errors.New("it, or a directory in it, has snapshots of its own: delete them")
)

// remove removes a name of the destination, which is in the given directory, with all that is below it.
// In a preview it only fails where that would. The zero Within is for the top of what is removed.
func (c *Copier) remove(ctx context.Context, dir *node, p string, within Within) error {
	old, err := dir.child(path.Base(p))
	if err != nil {
		return err
	}
	defer old.close()
	if err := cmp.Or(ctx.Err(), c.checkKept(old, p)); err != nil {
		return err
	}
	if err := c.allowLoss(old, p); err != nil {
		return err
	}
	if old.isDir() {
		below := cmp.Or(within, Within{old.stat.Ino, dir.stat.Ino, path.Base(p)})
		if err := c.empty(ctx, dir, old, p, below); err != nil {
			return err
		}
	}
	if c.DryRun {
		return c.foreseeRefusal(old)
	}
	err = c.unlink(dir, old, p, within)
	if errors.Is(err, unix.ENOTEMPTY) && c.SetAside != nil {
		err = c.moveAside(dir, path.Base(p))
	} else if errors.Is(err, unix.ENOTEMPTY) {
		err = cmp.Or(c.foreseeRefusal(old), err)
	}
	if err == nil {
		c.removed.Add(1)
	}
	return err
}

// foreseeRefusal fails for a directory that cannot be removed, even once it is empty.
func (c *Copier) foreseeRefusal(old *node) error {
	if old.isDir() && c.SetAside == nil && c.HasSnapshots != nil && c.HasSnapshots(old.path()) {
		return errHasSnapshots
	}
	return nil
}

// moveAside gives the directory a number, since others may have had its name.
func (c *Copier) moveAside(dir *node, name string) error {
	aside, err := c.SetAside()
	if err == nil {
		numbered := fmt.Sprint(c.setAside.Add(1), "-", name)
		to := path.Join(aside, numbered[:min(len(numbered), unix.NAME_MAX)])
		err = retry(func() error { return unix.Renameat2(dir.fd(), name, unix.AT_FDCWD, to, unix.RENAME_NOREPLACE) })
	}
	if err != nil {
		return fmt.Errorf("it has snapshots of its own, and cannot be moved beside the destination (%v): delete them", err) //nolint:errorlint // A report would show only the errno.
	}
	return nil
}

// empty uses whichever workers are free, and otherwise does the work itself.
func (c *Copier) empty(ctx context.Context, parent, old *node, p string, within Within) error {
	dir, err := parent.subdirectory(path.Base(p))
	if errors.Is(err, unix.EXDEV) {
		return errMountPoint
	} else if err != nil {
		return err
	}
	defer dir.close()
	if dir.stat.Dev != parent.stat.Dev { // Such as a subvolume of btrfs.
		return errMountPoint
	} else if dir.identity() != old.identity() {
		return ErrNotKept
	}
	if err := c.VolumeOf.keepOut(dir, c.source); err != nil {
		return err
	}
	if !c.DryRun {
		if err := dir.unlock(); err != nil {
			return err
		}
	}
	names, err := dir.names()
	var removing errgroup.Group
	removing.SetLimit(workersPerDir)
	for _, name := range names {
		select {
		case c.slots <- struct{}{}:
			removing.Go(func() error {
				defer func() { <-c.slots }()
				return c.remove(ctx, dir, path.Join(p, name), within)
			})
		default:
			err = cmp.Or(err, c.remove(ctx, dir, path.Join(p, name), within))
		}
	}
	return cmp.Or(removing.Wait(), err)
}
