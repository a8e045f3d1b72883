package send

import (
	"errors"
	"fmt"
	"syscall"
	"time"

	"github.com/realmfs/realmfs/internal/mount/control"
	"github.com/realmfs/realmfs/internal/snapshot/copier"
)

// A file that has just been closed is listed as unfinished until its shard's next tick.
// So a directory of the source that has such files is listed again for a while.
const (
	closePatience  = 2 * time.Second
	listAgainAfter = 250 * time.Millisecond
)

// mountMarks is the copier.Marks of realmfs.
type mountMarks struct{ patience time.Duration }

// marksOf returns nil unless the directory is in realmfs.
func marksOf(dir string, patience time.Duration) (copier.Marks, error) {
	switch _, err := control.Counters(dir); {
	case err == nil:
		return mountMarks{patience}, nil
	// Other file systems on FUSE differ in how they refuse an unknown ioctl.
	case errors.Is(err, control.ErrNotMounted) || errors.Is(err, syscall.EINVAL) || errors.Is(err, syscall.EOPNOTSUPP):
		return nil, nil
	default:
		return nil, fmt.Errorf("%s: %w", dir, err)
	}
}

func (m mountMarks) Unfinished(dir string) (map[string]bool, error) {
	names, err := control.Unfinished(dir)
	for began := time.Now(); len(names) > 0 && time.Since(began) < m.patience; {
		time.Sleep(listAgainAfter)
		names, err = control.Unfinished(dir)
	}
	if errors.Is(err, control.ErrNotMounted) { // Another file system is mounted within the tree.
		return nil, nil
	}
	return names, err
}

func (mountMarks) SetUnfinished(dir, name string, unfinished bool) error {
	return control.SetAbandoned(dir, name, unfinished)
}
