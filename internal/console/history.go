package console

import (
	"context"
	"fmt"
	"net/http"
	"path"
	"strings"

	"github.com/realmfs/realmfs/client"
	"github.com/realmfs/realmfs/internal/process/users"
	"github.com/realmfs/realmfs/internal/snapshot/frames"
)

// history describes any directory, with the snapshots that hold it.
type history struct {
	Dir       uint64     `json:"dir,string"`
	Path      string     `json:"path"`
	Snapshots []snapshot `json:"snapshots"` // Its own and its ancestors', oldest first.
	Subdirs   []string   `json:"subdirs"`
	Range     string     `json:"range"` // The one that applies now.
	HasTakes  bool       `json:"has_takes"`
	// Basis changes whenever the verdict on one of these snapshots may have.
	Basis string `json:"basis"`
}

// historyOf gets the argument "dir" only for a path that is not UTF-8, which JSON cannot carry.
func (c *console) historyOf(ctx context.Context, l *link, r *http.Request) (any, error) {
	dir, err := l.dirOf(ctx, r)
	if err != nil {
		return nil, err
	}
	h, names := history{Dir: dir.Ino, Path: typedPath(r), Snapshots: []snapshot{}, Subdirs: []string{}}, users.Names{}
	holders, err := l.Snapshots(ctx, dir)
	if err != nil {
		return nil, err
	}
	for _, s := range holders {
		h.Snapshots = append(h.Snapshots, snapshot{s.OwnName(), s.Sequence, s.Dir, s.Created.UnixMilli(), names.Of(s.UID), s.Held, s.Scheduled, s.IsUndo()})
	}
	listed, err := l.listDirs(ctx, dir)
	if err != nil {
		return nil, err
	}
	h.HasTakes = listed.hasTakes
	for _, sub := range listed.subdirs {
		h.Subdirs = append(h.Subdirs, sub.Name)
	}
	above := ancestry{}.of(ctx, l, path.Dir(h.Path))
	declared, err := l.InheritedXattr(ctx, dir, client.Snapshot{}, frames.RangeAttribute)
	h.Range, h.Basis = strings.TrimSpace(string(declared)), fmt.Sprint(above.rules, c.losses())
	return h, err
}
