package console

import (
	"cmp"
	"context"
	"net/http"
	"os/user"
	"path"
	"slices"
	"strconv"
	"syscall"

	"github.com/realmfs/realmfs/client"
	"github.com/realmfs/realmfs/internal/realm"
	"github.com/realmfs/realmfs/internal/wire"
	"github.com/realmfs/realmfs/internal/wire/pb"
)

// maxSubdirs is how many of a directory's names are searched for subdirectories to offer.
const maxSubdirs = 1000

// shot is a directory that has snapshots of its own.
type shot struct {
	Dir       uint64     `json:"dir,string"` // Too large for JavaScript's numbers.
	Path      string     `json:"path"`
	Snapshots []snapshot `json:"snapshots"` // Oldest first.
	Mark      *mark      `json:"mark"`      // Nil while it is not known.
}

type snapshot struct {
	Name      string `json:"name"`
	Sequence  uint64 `json:"sequence"`
	Created   int64  `json:"created_ms"`
	By        string `json:"by"`
	Held      bool   `json:"held"`
	Scheduled bool   `json:"scheduled"`
}

func (c *console) shots(ctx context.Context, l *link, _ *http.Request) (any, error) {
	all, err := l.catalog(ctx)
	if err == nil {
		c.marker.apply(ctx, l, all)
	}
	return all, err
}

// catalog returns all shots, in the order of their paths.
func (l *link) catalog(ctx context.Context) ([]*shot, error) {
	all, users := []*shot{}, map[uint32]string{}
	request := &pb.CatalogRequest{}
	for more := true; more; more = len(request.Resume) > 0 {
		reply, err := wire.Catalog.Ask(ctx, l.router, realm.Timeline, request)
		if err != nil {
			return nil, err
		}
		for _, found := range reply.Realms {
			for _, s := range found.Snapshots {
				if len(all) == 0 || all[len(all)-1].Dir != s.Dir {
					all = append(all, &shot{Dir: s.Dir, Path: string(found.Path)})
				}
				if users[s.Uid] == "" {
					users[s.Uid] = userName(s.Uid)
				}
				last := all[len(all)-1]
				last.Snapshots = append(last.Snapshots, snapshot{string(s.Name), s.Sequence, s.Created / 1e6, users[s.Uid], s.Hold != nil, s.Schedule != 0})
			}
		}
		request.Resume = reply.Resume
	}
	for _, s := range all {
		slices.SortFunc(s.Snapshots, func(a, b snapshot) int { return cmp.Compare(a.Sequence, b.Sequence) })
	}
	slices.SortFunc(all, func(a, b *shot) int { return cmp.Compare(a.Path, b.Path) })
	return all, nil
}

func userName(uid uint32) string {
	id := strconv.FormatUint(uint64(uid), 10)
	if known, err := user.LookupId(id); err == nil {
		return known.Username
	}
	return id
}

// history is what holds one directory, which need not be a shot.
type history struct {
	Dir       uint64   `json:"dir,string"`
	Sequences []uint64 `json:"sequences"` // Of its own snapshots and its ancestors', oldest first.
	Subdirs   []string `json:"subdirs"`
}

// historyOf takes the directory's number if the page knows it, since JSON cannot carry every path.
func historyOf(ctx context.Context, l *link, r *http.Request) (any, error) {
	ino, err := strconv.ParseUint(r.FormValue("dir"), 10, 64)
	dir := client.Node{Ino: ino}
	if err != nil {
		dir, err = l.FS().Resolve(ctx, path.Clean(r.FormValue("path")))
	}
	if err != nil {
		return nil, err
	} else if dir.ReadOnly() {
		return nil, syscall.ENOTDIR
	}
	holders, err := l.Snapshots(ctx, dir)
	if err != nil {
		return nil, err
	}
	h := history{Dir: dir.Ino, Sequences: []uint64{}, Subdirs: []string{}}
	for _, s := range holders {
		h.Sequences = append(h.Sequences, s.Sequence)
	}
	listed, err := l.List(ctx, dir, "", maxSubdirs, false)
	for _, e := range listed.Entries {
		if e.Node.IsDir() {
			h.Subdirs = append(h.Subdirs, e.Name)
		}
	}
	return h, err
}
