package console

import (
	"cmp"
	"context"
	"net/http"
	"slices"
	"time"

	"github.com/realmfs/realmfs/internal/admin"
)

const (
	// spaceLife is long because the shards read the records of every snapshot for one answer.
	spaceLife = time.Minute
	// listed is how many lines a table on the page has.
	listed = 10
)

func capacity(ctx context.Context, l *link, _ *http.Request) (any, error) {
	space, err := l.StatFS(ctx)
	return map[string]uint64{"capacity_bytes": space.CapacityBytes, "free_bytes": space.FreeBytes}, err
}

// costly is a snapshot with the space that deleting it would free.
type costly struct {
	snapshot
	Path  string `json:"path"`
	Bytes uint64 `json:"bytes"`
}

type costliest struct {
	Snapshots []costly `json:"snapshots"`
	Measured  int64    `json:"measured_ms"`
}

func (c *console) costliest(ctx context.Context, l *link, _ *http.Request) (any, error) {
	return c.costs.get(ctx, spaceLife, func() (*costliest, error) {
		began := time.Now()
		shots, err := l.catalog(ctx)
		if err != nil {
			return nil, err
		}
		all, sequences := []costly{}, []uint64{}
		for _, shot := range shots {
			for _, s := range shot.Snapshots {
				all, sequences = append(all, costly{snapshot: s, Path: shot.Path}), append(sequences, s.Sequence)
			}
		}
		bytes, err := l.Exclusive(ctx, sequences)
		for i := range bytes {
			all[i].Bytes = bytes[i]
		}
		all = slices.DeleteFunc(all, func(s costly) bool { return s.Bytes == 0 })
		slices.SortStableFunc(all, func(a, b costly) int { return cmp.Compare(b.Bytes, a.Bytes) })
		return &costliest{slices.Clone(all[:min(listed, len(all))]), began.UnixMilli()}, err
	})
}

func (c *console) top(ctx context.Context, r *http.Request) (any, error) {
	return admin.Top(ctx, c.Network, c.Metas, admin.TopOptions{Limit: listed, ByBytes: r.FormValue("by") == "bytes"})
}
