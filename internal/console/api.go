package console

import (
	"cmp"
	"context"
	"net/http"
	"strconv"
	"time"

	"github.com/realmfs/realmfs/client"
	"github.com/realmfs/realmfs/internal/admin"
	"github.com/realmfs/realmfs/internal/realm"
	"github.com/realmfs/realmfs/internal/wire"
	"github.com/realmfs/realmfs/internal/wire/pb"
)

const (
	// statusLife keeps many open pages from asking every store more often than one does.
	statusLife = 2 * time.Second
)

func (c *console) status(ctx context.Context, _ *http.Request) (any, error) {
	report, err := c.health.get(ctx, statusLife, func() (*admin.Report, error) { return c.Status(ctx) })
	if err == nil {
		c.latest.Store(report)
	}
	return report, err
}

func (c *console) linked(handle func(context.Context, *link, *http.Request) (any, error)) handler {
	return func(ctx context.Context, r *http.Request) (any, error) {
		l, err := c.connect(ctx)
		if err != nil {
			return nil, err
		}
		return handle(ctx, l, r)
	}
}

// saveTimes also gives the free space.
func saveTimes(ctx context.Context, l *link, _ *http.Request) (any, error) {
	times, err := wire.SaveTimes.Ask(ctx, l.router, realm.Timeline, &pb.Empty{})
	type window struct {
		Saves uint64  `json:"saves"`
		P50   float64 `json:"p50_ms"`
		P99   float64 `json:"p99_ms"`
	}
	convert := func(w *pb.SaveTimes_Window) window {
		return window{w.GetSaves(), float64(w.GetP50Nanoseconds()) / 1e6, float64(w.GetP99Nanoseconds()) / 1e6}
	}
	var windows []window
	for _, w := range times.GetWindows() {
		windows = append(windows, convert(w))
	}
	answer := map[string]any{"windows": windows, "all": convert(times.GetAll())}
	if len(windows) > 0 && times.Since > times.Windows[0].End {
		answer["since_ms"] = times.Since / 1e6 // The leader is new, and the earlier windows only seem empty.
	}
	// The timeline has just answered, so the figures of the last heartbeat are recent.
	if space, _ := l.StatFS(ctx); space.CapacityBytes > 0 {
		answer["free_bytes"], answer["capacity_bytes"] = space.FreeBytes, space.CapacityBytes
	}
	return answer, err
}

func frees(ctx context.Context, s subject) (any, error) {
	bytes, err := s.Exclusive(ctx, []uint64{s.Sequence})
	if err != nil {
		return nil, err
	}
	return map[string]uint64{"bytes": bytes[0]}, nil
}

func (c *console) create(ctx context.Context, l *link, r *http.Request) (any, error) {
	if r.FormValue("path") == "" {
		return nil, errNoPath
	}
	dir, err := l.dirOf(ctx, r)
	if err != nil {
		return nil, err
	}
	name := cmp.Or(r.FormValue("name"), client.TimeName(time.Now()))
	taken, err := l.CreateSnapshot(ctx, dir, name, client.SnapshotOptions{UID: c.UID})
	return map[string]any{"dir": strconv.FormatUint(dir.Ino, 10), "path": typedPath(r), "sequence": taken.Sequence, "name": taken.Name}, err
}

func (c *console) hold(ctx context.Context, s subject) (any, error) {
	_, err := s.Hold(client.OnlySnapshot(ctx, s.Sequence), client.Node{Ino: s.Dir}, s.OwnName(), c.UID)
	return nil, err
}

func (c *console) release(ctx context.Context, s subject) (any, error) {
	_, err := s.Release(client.OnlySnapshot(client.AsUser(ctx, c.UID), s.Sequence), client.Node{Ino: s.Dir}, s.OwnName())
	return nil, err
}
