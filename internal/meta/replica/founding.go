package replica

import (
	"errors"
	"io/fs"

	"github.com/realmfs/realmfs/internal/realm"
	"github.com/realmfs/realmfs/internal/wire/roster"
)

// Metas that have all lost their disks look just as they did at their first start, so only an operator can
// tell the two apart. The word is a file on the founder's disk, and not a flag, which would outlast that disk.

func (h *Host) foundFile() string { return h.config.FS.PathJoin(h.config.Dir, roster.FoundFile) }

// lacksWordToFound reports whether this member is the one to found the cluster, and may not.
func (h *Host) lacksWordToFound() bool {
	if !h.config.FoundOnRequest || h.self != 0 || h.Group(realm.Timeline) == nil {
		return false
	}
	_, err := h.config.FS.Stat(h.foundFile())
	return err != nil
}

// spendWordToFound is for a member that has stored its cluster's id.
func (h *Host) spendWordToFound() error {
	if !h.config.FoundOnRequest {
		return nil
	}
	if err := h.config.FS.Remove(h.foundFile()); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return nil
}
