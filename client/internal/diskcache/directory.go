package diskcache

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"syscall"

	"github.com/realmfs/realmfs/internal/process/private"
)

// ownDir holds all that the cache writes or removes, so other files in the given directory
// are safe. Its name has the version of the format.
const ownDir = "realmfs-cache-1"

// openPrivate opens the cache's own directory. Other users must not read there, and must not
// write: a checksum is no defence against someone who can compute it.
func openPrivate(path string) (*os.Root, error) {
	path = filepath.Clean(path)
	if _, err := private.Resolve(filepath.Dir(path), true); err != nil {
		return nil, err
	}
	_ = os.Mkdir(path, 0o700) // Resolve meets any fault again, and would make it open to readers.
	path, err := private.Resolve(path, true)
	if err != nil {
		return nil, err
	}
	if err := private.CheckContents(path); err != nil {
		return nil, err
	}
	path = filepath.Join(path, ownDir)
	if err := os.Mkdir(path, 0o700); err != nil && !errors.Is(err, fs.ErrExist) {
		return nil, err
	}
	if err := checkClosed(path); err != nil {
		return nil, err
	}
	// These could have been planted at a time when the directory was open.
	children, err := os.ReadDir(path)
	if err != nil {
		return nil, err
	}
	for _, child := range children {
		if err := checkClosed(filepath.Join(path, child.Name())); err != nil {
			return nil, err
		}
	}
	return os.OpenRoot(path)
}

// checkClosed accepts a directory, or a file with one name, that only this user may use.
func checkClosed(path string) error {
	info, err := os.Lstat(path)
	if err != nil {
		return err
	}
	stat := info.Sys().(*syscall.Stat_t)
	switch {
	case int(stat.Uid) != os.Geteuid():
		return fmt.Errorf("%s belongs to user %d: %w", path, stat.Uid, private.ErrShared)
	case !info.IsDir() && (!info.Mode().IsRegular() || stat.Nlink > 1):
		return fmt.Errorf("%s is a link or a special file, which the cache has not made: remove it, or %w", path, private.ErrShared)
	case info.Mode()&0o077 != 0:
		return fmt.Errorf("%s is open to other users: remove it, or %w", path, private.ErrShared)
	}
	return nil
}
