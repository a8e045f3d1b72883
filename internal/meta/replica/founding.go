package replica

import (
	"errors"
	"io/fs"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/realmfs/realmfs/internal/process/durable"
	"github.com/realmfs/realmfs/internal/realm"
	"github.com/realmfs/realmfs/internal/wire/roster"
)

// Metas that have all lost their disks look just as they did at their first start, so only an operator can
// tell the two apart. The request is a file on the founder's disk, and not a flag, which would outlast that disk.

// RequestFounding lets the first founder, whose data directory is given, found one cluster.
func RequestFounding(files vfs.FS, dir string) error {
	if err := makeDir(files, dir); err != nil {
		return err
	}
	file, err := files.Create(files.PathJoin(dir, roster.FoundFile), vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	return errors.Join(file.Close(), durable.SyncDir(files, dir))
}

func (h *Host) foundFile() string { return h.config.FS.PathJoin(h.config.Dir, roster.FoundFile) }

// awaitsRequestToFound reports whether this member is the one to found the cluster, and may not.
func (h *Host) awaitsRequestToFound() bool {
	if h.self != 0 || h.Group(realm.Timeline) == nil {
		return false
	}
	_, err := h.config.FS.Stat(h.foundFile())
	return err != nil
}

// removeRequestToFound is for a member that has stored its cluster's id.
func (h *Host) removeRequestToFound() error {
	if err := h.config.FS.Remove(h.foundFile()); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return nil
}
