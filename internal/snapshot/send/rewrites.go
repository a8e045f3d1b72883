package send

import (
	"cmp"
	"errors"
	"slices"
	"syscall"

	"github.com/realmfs/realmfs/client"
	"github.com/realmfs/realmfs/internal/mount/control"
	"github.com/realmfs/realmfs/internal/snapshot/frames"
)

// KeepHistory carries the history of a directory, and of each file in it that may be a frame.
func (mountMarks) KeepHistory(source, destination string, exact bool) error {
	from, err := control.Entries(source)
	to, otherErr := control.Entries(destination)
	if err = errors.Join(err, otherErr); errors.Is(err, control.ErrNotMounted) { // Another file system is mounted within the tree.
		return nil
	} else if err != nil {
		return err
	}
	if err := keepHistory(destination, from.Dir, to.Dir, exact); err != nil {
		return err
	}
	for _, original := range from.Entries {
		i, found := slices.BinarySearchFunc(to.Entries, original.Name, func(e frames.Entry, name string) int { return cmp.Compare(e.Name, name) })
		if !found || !isCopyOfFrame(original, to.Entries[i]) {
			continue
		}
		if err := keepHistory(destination, original, to.Entries[i], exact); err != nil {
			return err
		}
	}
	return nil
}

func isCopyOfFrame(original, other frames.Entry) bool {
	return original.Mode&syscall.S_IFMT == syscall.S_IFREG && other.Size == original.Size && other.Mtime == original.Mtime && frames.MayCount(original.Name)
}

// keepHistory lets a copy keep its own past too, unless the history is to be exact. It may have had frames from elsewhere.
func keepHistory(dir string, original, copied frames.Entry, exact bool) error {
	wanted, own := original.History.WithoutSaves(original.Mtime, original.Ctime), copied.History
	if own.Saves = 0; !exact {
		wanted = client.History{
			Displaced: max(wanted.Displaced, own.Displaced), Patched: wanted.Patched || own.Patched, Written: cmp.Or(wanted.Written, own.Written),
		}
	}
	if wanted == own {
		return nil
	}
	return control.SetHistory(dir, copied.Name, wanted)
}
