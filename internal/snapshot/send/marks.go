package send

import (
	"errors"
	"fmt"
	"syscall"

	"github.com/realmfs/realmfs/internal/mount/control"
)

// isMounted reports whether a directory is in realmfs.
func isMounted(dir string) (bool, error) {
	switch _, err := control.Counters(dir); {
	case err == nil:
		return true, nil
	// Other file systems on FUSE differ in how they refuse an unknown ioctl.
	case errors.Is(err, control.ErrNotMounted) || errors.Is(err, syscall.EINVAL) || errors.Is(err, syscall.EOPNOTSUPP):
		return false, nil
	default:
		return false, fmt.Errorf("%s: %w", dir, err)
	}
}

// mountMarks is the copier.Marks of realmfs.
type mountMarks struct{}

func (mountMarks) Unfinished(dir string) (map[string]bool, error) {
	names, err := control.Unfinished(dir)
	if errors.Is(err, control.ErrNotMounted) { // Another file system is mounted within the tree.
		return nil, nil
	}
	return names, err
}

func (mountMarks) Abandon(dir, name string, ino uint64) error {
	return control.SetAbandoned(dir, name, ino, true)
}

func hasOwnSnapshots(dir string) bool {
	listing, err := List(dir)
	return err == nil && len(listing.Own()) > 0
}
