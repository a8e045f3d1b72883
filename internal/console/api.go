package console

import (
	"cmp"
	"context"
	"encoding/hex"
	"net/http"
	"path"
	"slices"
	"strconv"
	"time"

	"github.com/realmfs/realmfs/client"
	"github.com/realmfs/realmfs/internal/admin"
	"github.com/realmfs/realmfs/internal/realm"
	"github.com/realmfs/realmfs/internal/snapshot/frames"
	"github.com/realmfs/realmfs/internal/wire"
	"github.com/realmfs/realmfs/internal/wire/pb"
)

const (
	// statusLife keeps many open pages from asking every store more often than one does.
	statusLife = 2 * time.Second
	// maxDiffLines is as much as a page can show.
	maxDiffLines = 500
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

// subject is the directory that a call is about, in one of its own snapshots or an ancestor's.
type subject struct {
	*link
	client.Snapshot
	dir     client.Node
	request *http.Request
}

// onSnapshot goes by numbers, so that a page which is out of date cannot act on
// whatever has since been given the same name.
func (c *console) onSnapshot(handle func(context.Context, subject) (any, error)) handler {
	return c.linked(func(ctx context.Context, l *link, r *http.Request) (any, error) {
		dir, sequence, err := numbersOf(r)
		if err != nil {
			return nil, err
		}
		snapshot, err := l.SnapshotBySequence(ctx, dir, sequence)
		if err != nil {
			return nil, err
		}
		return handle(ctx, subject{l, snapshot, dir, r})
	})
}

func numbersOf(r *http.Request) (dir client.Node, sequence uint64, _ error) {
	ino, badDir := strconv.ParseUint(r.FormValue("dir"), 10, 64)
	sequence, badSequence := strconv.ParseUint(r.FormValue("sequence"), 10, 64)
	if badDir != nil || badSequence != nil {
		return dir, 0, problem{http.StatusBadRequest, "The call needs the numbers dir and sequence."}
	}
	return client.Node{Ino: ino}, sequence, nil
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

type diffLine struct {
	Kind  client.ChangeKind `json:"kind"`
	Text  string            `json:"text"`
	Count int               `json:"count"`
	// Entry is set for a removed directory whose parent is still there, so that it can be rolled back alone.
	Entry string `json:"entry,omitempty"`
}

// diff compares with the snapshot "to", or without that with the live tree. A preview has a fingerprint for its rollback.
func diff(ctx context.Context, s subject) (any, error) {
	to, err := strconv.ParseUint(cmp.Or(s.request.FormValue("to"), "0"), 10, 64)
	if err != nil {
		return nil, problem{http.StatusBadRequest, "The argument to must be a sequence."}
	}
	var fingerprint []byte
	var options client.DiffOptions
	if s.request.FormValue("preview") != "" {
		options.Fingerprint = &fingerprint
	}
	at, err := s.placeOf(ctx, s.dir, s.request.FormValue("entry"))
	if err != nil {
		return nil, err
	}
	changes, err := s.Diff(ctx, at, s.Sequence, to, options)
	if err != nil {
		return nil, err
	}
	folded, totals := frames.FoldChanges(changes, func(from, to string) string { return from + " → " + to })
	lines := make([]diffLine, len(folded))
	removed := map[string]bool{}
	for _, change := range changes {
		if change.Dir && change.Kind == client.Removed {
			removed[change.Path] = true
		}
	}
	for i, l := range folded {
		lines[i] = diffLine{Kind: l.Kind, Text: l.Text, Count: l.Count}
		if p := path.Clean(l.Text); l.Kind == client.Removed && removed[p] && !removed[path.Dir(p)] {
			lines[i].Entry = p
		}
	}
	slices.SortFunc(lines, func(a, b diffLine) int { return cmp.Or(cmp.Compare(a.Text, b.Text), cmp.Compare(a.Kind, b.Kind)) })
	shown := min(len(lines), maxDiffLines)
	return map[string]any{"lines": lines[:shown], "left_out": len(lines) - shown, "totals": totals, "fingerprint": hex.EncodeToString(fingerprint)}, nil
}

func (c *console) create(ctx context.Context, l *link, r *http.Request) (any, error) {
	if r.FormValue("path") == "" {
		return nil, problem{http.StatusBadRequest, "Say which directory."}
	}
	dir, err := l.FS().Resolve(ctx, typedPath(r))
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
