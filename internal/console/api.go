package console

import (
	"cmp"
	"context"
	"encoding/hex"
	"net/http"
	"os/user"
	"slices"
	"strconv"
	"syscall"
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
	return c.health.get(ctx, statusLife, func() (*admin.Report, error) { return c.Status(ctx) })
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

// subject is the snapshot that a call is about.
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
		if err != nil || snapshot.Dir != dir.Ino {
			return nil, cmp.Or[error](err, syscall.ENOENT)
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
	return answer, err
}

// shot is a directory that has snapshots.
type shot struct {
	Dir       uint64     `json:"dir,string"` // Too large for JavaScript's numbers.
	Path      string     `json:"path"`
	Snapshots []snapshot `json:"snapshots"` // Oldest first.
}

type snapshot struct {
	Name      string `json:"name"`
	Sequence  uint64 `json:"sequence"`
	Created   int64  `json:"created_ms"`
	By        string `json:"by"`
	Held      bool   `json:"held"`
	Scheduled bool   `json:"scheduled"`
}

func shots(ctx context.Context, l *link, _ *http.Request) (any, error) {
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
	changes, err := s.Diff(ctx, client.Place{Dir: s.dir}, s.Sequence, to, options)
	if err != nil {
		return nil, err
	}
	folded, totals := frames.FoldChanges(changes, func(from, to string) string { return from + " → " + to })
	lines := make([]diffLine, len(folded))
	for i, l := range folded {
		lines[i] = diffLine{l.Kind, l.Text, l.Count}
	}
	slices.SortFunc(lines, func(a, b diffLine) int { return cmp.Or(cmp.Compare(a.Text, b.Text), cmp.Compare(a.Kind, b.Kind)) })
	shown := min(len(lines), maxDiffLines)
	return map[string]any{"lines": lines[:shown], "left_out": len(lines) - shown, "totals": totals, "fingerprint": hex.EncodeToString(fingerprint)}, nil
}

// changed is the answer to a change: the snapshot that the page should show next.
func changed(s client.Snapshot, err error) (any, error) {
	return map[string]any{"dir": strconv.FormatUint(s.Dir, 10), "sequence": s.Sequence, "name": s.Name}, err
}

func (c *console) create(ctx context.Context, l *link, r *http.Request) (any, error) {
	if r.FormValue("path") == "" {
		return nil, problem{http.StatusBadRequest, "Say which directory."}
	}
	dir, err := l.FS().Resolve(ctx, r.FormValue("path"))
	if err != nil {
		return nil, err
	}
	name := cmp.Or(r.FormValue("name"), client.TimeName(time.Now()))
	return changed(l.CreateSnapshot(ctx, dir, name, client.SnapshotOptions{UID: c.UID}))
}

func (c *console) hold(ctx context.Context, s subject) (any, error) {
	return changed(s.Hold(client.OnlySnapshot(ctx, s.Sequence), s.dir, s.Name, c.UID))
}

func (c *console) release(ctx context.Context, s subject) (any, error) {
	return changed(s.Release(client.OnlySnapshot(client.AsUser(ctx, c.UID), s.Sequence), s.dir, s.Name))
}
