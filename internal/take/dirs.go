package take

import (
	"errors"
	"fmt"
	"io"
	"os"
	"path"
	"slices"
	"syscall"

	"golang.org/x/sys/unix"

	"github.com/realmfs/realmfs/internal/acl"
	"github.com/realmfs/realmfs/internal/pin"
)

// Root may make the directories that a user has declared, in a shot that she changes meanwhile. So each step goes by a descriptor.

// dirMaker makes directories in a shot.
type dirMaker struct {
	shot *Shot
	// check, if set, may refuse a new directory, given the permissions of its parent.
	check func(parent acl.File) error
	made  []string // Outermost first.
}

// makeDir returns the inode number of a directory, which it makes if need be.
func (m *dirMaker) makeDir(way string) (ino uint64, _ error) {
	dir, err := m.open(way)
	if err != nil {
		return 0, err
	}
	defer dir.Close()
	return pin.InodeOf(dir)
}

// open returns a descriptor with O_PATH.
func (m *dirMaker) open(way string) (*os.File, error) {
	dir, err := m.shot.open(way, unix.O_DIRECTORY|unix.O_PATH)
	switch {
	case errors.Is(err, syscall.ELOOP) || errors.Is(err, syscall.EXDEV):
		return nil, fmt.Errorf("%q is behind a symbolic link or in another mount, so the shot's snapshots would not hold it", way)
	case !errors.Is(err, syscall.ENOENT) || way == ".":
		return dir, err
	}
	parent, err := m.open(path.Dir(way))
	if err != nil {
		return nil, err
	}
	defer parent.Close()
	if err = m.create(parent, way); err == nil || errors.Is(err, syscall.EEXIST) { // Another take may begin at the same time.
		dir, err = openBelow(parent, path.Base(way), unix.O_DIRECTORY|unix.O_PATH)
	}
	if err != nil {
		return nil, fmt.Errorf("cannot make %q: %w", way, err)
	}
	return dir, nil
}

// create gives a new directory the permissions of its parent, since the tasks may run as another user.
func (m *dirMaker) create(parent *os.File, way string) error {
	above, err := pin.AccessOf(pathTo(parent))
	if err == nil && m.check != nil {
		err = m.check(above)
	}
	if err != nil {
		return err
	}
	inherited, err := pin.ListOf(pathTo(parent), acl.DefaultName)
	if err != nil {
		return err
	} else if err := unix.Mkdirat(int(parent.Fd()), path.Base(way), 0o700); err != nil {
		return err
	}
	m.made = append(m.made, way)
	dir, err := openBelow(parent, path.Base(way), unix.O_DIRECTORY|unix.O_PATH)
	if err != nil {
		return err
	}
	defer dir.Close()
	if isNew, err := isNewDir(dir); !isNew { // Another has taken the name, and stays as it is.
		return err
	} else if inherited != "" { // It has been given that list, and gets no more than both allow.
		above.Mode &= inherited.ModeAfter(0) | ^uint32(0o777)
		above.List = inherited.WithMode(above.Mode)
	}
	return imitate(pathTo(dir), above)
}

// isNewDir reports whether a directory is as create has just made it. Any other such one is of no value.
func isNewDir(dir *os.File) (bool, error) {
	var stat unix.Stat_t
	if err := unix.Fstat(int(dir.Fd()), &stat); err != nil || int(stat.Uid) != os.Geteuid() || stat.Mode&0o077 != 0 {
		return false, err
	}
	listing, err := os.Open(pathTo(dir))
	if err != nil {
		return errors.Is(err, syscall.EACCES) && os.Geteuid() != 0, nil // Her umask may have closed it.
	}
	defer listing.Close()
	if _, err := listing.Readdirnames(1); !errors.Is(err, io.EOF) {
		return false, err
	}
	return true, nil
}

// imitate gives the caller's directory some permissions, or narrower ones where it cannot. Only root also gives it away.
func imitate(dir string, wanted acl.File) error {
	var stat unix.Stat_t
	if err := unix.Stat(dir, &stat); err != nil {
		return err
	} else if stat.Gid != wanted.GID && unix.Chown(dir, -1, int(wanted.GID)) != nil {
		wanted = wanted.ForAnyGroup()
	}
	if wanted.List != "" && unix.Setxattr(dir, acl.AccessName, []byte(wanted.List), 0) != nil {
		wanted.Mode = wanted.SafeMode()
	}
	if err := unix.Chmod(dir, wanted.Mode&0o7777|0o700); err != nil || stat.Uid != 0 || wanted.UID == 0 {
		return err
	}
	_ = unix.Chown(dir, int(wanted.UID), -1) // A container's root may lack that user, and then keeps it.
	return nil
}

// undo removes the new directories that nobody has begun to use.
func (m *dirMaker) undo() {
	for _, way := range slices.Backward(m.made) {
		if parent, err := m.shot.open(path.Dir(way), unix.O_DIRECTORY|unix.O_PATH); err == nil {
			_ = unix.Unlinkat(int(parent.Fd()), path.Base(way), unix.AT_REMOVEDIR)
			parent.Close()
		}
	}
}

// pathTo returns a path that leads to a file for as long as it is open.
func pathTo(file *os.File) string { return fmt.Sprint("/proc/self/fd/", file.Fd()) }
