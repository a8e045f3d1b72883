package local

import (
	"errors"
	"io/fs"
	"path/filepath"

	"github.com/realmfs/realmfs/internal/process/private"
)

// A cluster's processes write, mount and run with their user's rights, by path, for as long
// as they live. Refusing symbolic links at each open could not cover all of that. So the
// directory, and the way to it, must be such that no other user can change them.

// checkPrivate fails with private.ErrShared unless a cluster's directory is safe to use. With
// create, it makes the directories that are missing, each inside one that has been checked.
func checkPrivate(dir string, create bool) error {
	dir, err := private.Resolve(dir, create)
	if err != nil {
		return err
	}
	for _, name := range []string{".", "data", "log", "mnt", "run", tlsDir} {
		if err := private.CheckContents(filepath.Join(dir, name)); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
	}
	return private.CheckOwner(filepath.Join(dir, layoutFile))
}
