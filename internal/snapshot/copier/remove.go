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

var errMountPoint = errors.New("another file system is mounted here, and is not removed")

// remove removes a path of the destination, which is in the given directory, with all that is below it.
func (c *Copier) remove(ctx context.Context, dir *node, p string) error {
	if err := cmp.Or(ctx.Err(), c.checkKept(dir, p)); err != nil {
		return err
	}
	if err := c.allowLoss(dir, p); err != nil {
		return err
	}
	name := path.Base(p)
	err := retry(func() error { return unix.Unlinkat(dir.fd(), name, 0) })
	if errors.Is(err, unix.EISDIR) {
		if err := c.empty(ctx, dir, p); err != nil {
			return err
		}
		err = retry(func() error { return unix.Unlinkat(dir.fd(), name, unix.AT_REMOVEDIR) })
		if errors.Is(err, unix.ENOTEMPTY) && c.SetAside != nil {
			err = c.moveAside(dir, name)
		}
	}
	if err == nil {
		c.removed.Add(1)
	}
	return err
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
func (c *Copier) empty(ctx context.Context, parent *node, p string) error {
	dir, err := parent.subdirectory(path.Base(p))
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
				return c.remove(ctx, dir, path.Join(p, name))
			})
		default:
			err = cmp.Or(err, c.remove(ctx, dir, path.Join(p, name)))
		}
	}
	return cmp.Or(removing.Wait(), err)
}
