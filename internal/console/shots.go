package console

import (
	"cmp"
	"context"
	"net/http"
	"slices"
	"strings"

	"github.com/realmfs/realmfs/client"
	"github.com/realmfs/realmfs/internal/process/users"
	"github.com/realmfs/realmfs/internal/realm"
	"github.com/realmfs/realmfs/internal/wire"
	"github.com/realmfs/realmfs/internal/wire/pb"
)

// shot is a row of the page's list: a directory that has snapshots, one below such a directory, or a shot elsewhere.
type shot struct {
	Dir       uint64     `json:"dir,string"` // Too large for JavaScript's numbers.
	Path      string     `json:"path"`
	Snapshots []snapshot `json:"snapshots"` // Its own, oldest first.
	// FirstHeld is the sequence of the oldest snapshot that holds it, if there is one and it has none of its own.
	FirstHeld uint64   `json:"first_held,omitempty"`
	Verdict   *verdict `json:"verdict"` // Nil while it is not known.
}

type snapshot struct {
	Name      string `json:"name"`
	Sequence  uint64 `json:"sequence"`
	Dir       uint64 `json:"dir,string"`
	Created   int64  `json:"created_ms"`
	By        string `json:"by"`
	Held      bool   `json:"held"`
	Scheduled bool   `json:"scheduled"`
	// Undo means that a rollback took it. It holds what was rejected, so it is never taken for the newest.
	Undo bool `json:"undo"`
}

// shotList is the answer to the page's poll.
type shotList struct {
	Shots []*shot `json:"shots"`
	// Searching means that directories have come or moved since the last search, so shots may be missing for now.
	Searching bool `json:"searching"`
	More      bool `json:"more"` // The search has met one of its limits.
}

func (c *console) shots(ctx context.Context, l *link, _ *http.Request) (any, error) {
	owners, err := l.catalog(ctx)
	if err != nil {
		return nil, err
	}
	above := ancestry{}
	list, err := c.finder.list(ctx, l, owners, above)
	if err != nil {
		return nil, err
	}
	slices.SortFunc(list.Shots, func(a, b *shot) int { return slices.Compare(strings.Split(a.Path, "/"), strings.Split(b.Path, "/")) })
	c.checker.apply(l, list.Shots, c.basesOf(ctx, l, list.Shots, above))
	return list, nil
}

// catalog returns the directories that have snapshots of their own.
func (l *link) catalog(ctx context.Context) ([]*shot, error) {
	all, names := []*shot{}, users.Names{}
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
				last := all[len(all)-1]
				last.Snapshots = append(last.Snapshots, snapshot{
					string(s.Name), s.Sequence, s.Dir, s.Created / 1e6, names.Of(s.Uid), s.Hold != nil, s.Schedule != 0,
					client.Snapshot{Name: string(s.Name)}.IsUndo(),
				})
			}
		}
		request.Resume = reply.Resume
	}
	for _, s := range all {
		slices.SortFunc(s.Snapshots, func(a, b snapshot) int { return cmp.Compare(a.Sequence, b.Sequence) })
	}
	return all, nil
}
