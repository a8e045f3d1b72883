package console

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"path"
	"slices"
	"sync"
	"syscall"
	"time"

	"github.com/realmfs/realmfs/client"
	"github.com/realmfs/realmfs/internal/cache"
	"github.com/realmfs/realmfs/internal/frames"
	"github.com/realmfs/realmfs/internal/frames/images"
	"github.com/realmfs/realmfs/internal/wire"
)

// A shot's mark is the verdict on the newest snapshot that holds it, which may be an ancestor's.
// A snapshot never changes, so a mark stays true until there is another snapshot, or another frame
// range above it. Those two are the mark's basis. Every request works the basis out afresh, and gets
// a mark only if it was made on the same one.

const (
	// markStep is the least time between two listings or reads that are made for marks.
	markStep = 4 * time.Millisecond
	// maxMarked keeps one huge tree from holding up the marks of the others.
	maxMarked = 20_000
	markLimit = 3 * time.Minute
	// markRetry is how long a failure is shown before the shot is checked again.
	markRetry = 20 * time.Second
	// markIdle is how long the work goes on after the last page has stopped asking.
	markIdle = 30 * time.Second
	// checkedFramesBytes remembers about 120,000 frames.
	checkedFramesBytes = 64 << 20

	// overtaken replaces the verdict "safe" if a directory below has a newer snapshot, which may say otherwise.
	overtaken frames.Verdict = "overtaken"
)

type mark struct {
	Sequence uint64         `json:"sequence"`
	Verdict  frames.Verdict `json:"verdict,omitempty"` // Empty if the check failed.
	Why      string         `json:"why,omitempty"`     // The first fault, or the failure.
	at       time.Time
}

// basis is all that a shot's mark depends on.
type basis struct {
	dir    uint64
	path   string
	newest string // The sequences of the job's candidates.
	ranges string // What each ancestor declares now.
}

// job is a shot whose mark is wanted.
type job struct {
	basis
	candidates []uint64 // The newest snapshot of the shot, and of each ancestor that has any.
	names      uint64   // How many it holds, once they have been listed.
	mark       *mark    // Guarded by marker.mu.
}

// marker makes the marks in the background, one shot at a time, and only while somebody looks.
type marker struct {
	wake    chan *link
	checked *cache.Cache[contents, error] // Nil for a whole frame, or else images.ErrDamaged.

	mu    sync.Mutex
	jobs  map[basis]*job
	asked time.Time
}

func newMarker() *marker {
	return &marker{wake: make(chan *link, 1), checked: cache.New[contents, error](checkedFramesBytes)}
}

// apply gives the shots those marks that are known, and has the others made.
func (m *marker) apply(ctx context.Context, l *link, shots []*shot) {
	newest, newestWithin := map[string]uint64{}, map[string]uint64{}
	for _, s := range shots {
		newest[s.Path] = s.Snapshots[len(s.Snapshots)-1].Sequence
		for _, p := range upwards(s.Path) {
			newestWithin[p] = max(newestWithin[p], newest[s.Path])
		}
	}
	wanted, above := map[*shot]*job{}, ancestry{}
	for _, s := range shots {
		parent := above.of(ctx, l, path.Dir(s.Path))
		if parent.err != nil {
			s.Mark = &mark{Why: explain(parent.err).text}
			continue
		}
		var candidates []uint64
		for _, p := range upwards(s.Path) {
			candidates = append(candidates, newest[p])
		}
		wanted[s] = &job{basis: basis{s.Dir, s.Path, fmt.Sprint(candidates), parent.ranges}, candidates: candidates}
	}

	m.mu.Lock()
	defer m.mu.Unlock()
	jobs := map[basis]*job{}
	for s, j := range wanted {
		j = cmp.Or(m.jobs[j.basis], j)
		jobs[j.basis], s.Mark = j, j.mark
		if j.mark != nil && j.mark.Verdict == frames.Safe && newestWithin[s.Path] > j.mark.Sequence {
			s.Mark = &mark{Sequence: j.mark.Sequence, Verdict: overtaken, Why: "It is safe to review, but a directory in it has a newer snapshot."}
		}
	}
	m.jobs, m.asked = jobs, time.Now()
	select {
	case m.wake <- l:
	default:
	}
}

// upwards returns a path and those of its ancestors.
func upwards(p string) []string {
	paths := []string{p}
	for ; p != path.Dir(p); p = path.Dir(p) {
		paths = append(paths, path.Dir(p))
	}
	return paths
}

// ancestry has live directories by path, so that one request asks about each only once.
type ancestry map[string]ancestor

type ancestor struct {
	node   client.Node
	ranges string // What it and each directory above it declare.
	err    error
}

func (a ancestry) of(ctx context.Context, l *link, p string) ancestor {
	found, known := a[p]
	if known {
		return found
	}
	var attr client.Attr
	if p == path.Dir(p) {
		attr, found.err = l.Stat(ctx, client.Root, client.Latest)
	} else if found = a.of(ctx, l, path.Dir(p)); found.err == nil {
		attr, found.err = l.Lookup(ctx, client.Place{Dir: found.node, Name: path.Base(p)})
	}
	if found.err == nil {
		var own string
		own, found.err = l.ownRange(ctx, attr.Node) // The attributes have only just been fetched.
		found.node, found.ranges = attr.Node, fmt.Sprintf("%s%q", found.ranges, own)
	}
	a[p] = found
	return found
}

// run works until the context ends. Each round first lists the shots that lack a mark, which finds most of
// those that are not ready. Then it reads the frames of the rest, the smallest shot first.
func (m *marker) run(ctx context.Context) {
	for {
		var l *link
		select {
		case l = <-m.wake:
		case <-ctx.Done():
			return
		}
		m.mu.Lock()
		jobs := slices.SortedFunc(maps.Values(m.jobs), func(a, b *job) int { return cmp.Compare(a.path, b.path) })
		m.mu.Unlock()
		jobs = slices.DeleteFunc(jobs, func(j *job) bool { return !m.isDue(j) || m.check(ctx, l, j, true) })
		slices.SortStableFunc(jobs, func(a, b *job) int { return cmp.Compare(a.names, b.names) })
		for _, j := range jobs {
			if m.isDue(j) {
				m.check(ctx, l, j, false)
			}
		}
	}
}

func (m *marker) isDue(j *job) bool {
	m.mu.Lock()
	defer m.mu.Unlock()
	unknown := j.mark == nil || j.mark.Verdict == "" && time.Since(j.mark.at) > markRetry
	return unknown && m.jobs[j.basis] == j && time.Since(m.asked) < markIdle
}

// check reports whether it has settled the job.
func (m *marker) check(ctx context.Context, l *link, j *job, namesOnly bool) bool {
	ctx, cancel := context.WithTimeout(ctx, markLimit)
	defer cancel()
	made := &mark{}
	report, err := m.survey(ctx, l, j, namesOnly, made)
	if err != nil {
		made.Why = explain(err).text
	} else {
		j.names, made.Verdict = report.Names, report.Verdict
		if namesOnly && report.Verdict != frames.Unfinished && report.Verdict != frames.NoFrames {
			return false
		}
		if faults := report.Faults(); len(faults) > 0 {
			made.Why = faults[0]
		}
		// The survey read the ranges above for itself, and they may have been other than those of the basis.
		parent := ancestry{}.of(ctx, l, path.Dir(j.path))
		if parent.err != nil || parent.ranges != j.ranges {
			return true
		}
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	made.at, j.mark = time.Now(), made
	return true
}

// survey looks at the newest candidate that holds the shot. The shot may be younger than its ancestor's snapshot.
func (m *marker) survey(ctx context.Context, l *link, j *job, namesOnly bool, made *mark) (*frames.Report, error) {
	dir := client.Node{Ino: j.dir}
	holders, err := l.Snapshots(ctx, dir)
	holders = slices.DeleteFunc(holders, func(s client.Snapshot) bool { return !slices.Contains(j.candidates, s.Sequence) })
	if len(holders) == 0 {
		return nil, cmp.Or[error](err, syscall.ENOENT)
	}
	newest := holders[len(holders)-1]
	made.Sequence = newest.Sequence
	tree := pacedTree{newSnapshotTree(ctx, subject{link: l, Snapshot: newest, dir: dir}), m.checked, make(chan struct{}, 1)}
	return frames.Survey(tree, frames.Options{NamesOnly: namesOnly, GoOn: stopAfter(ctx, maxMarked)})
}

// pacedTree asks the cluster at a low rate, and reads no frame that it has checked in another snapshot.
type pacedTree struct {
	*snapshotTree
	checked *cache.Cache[contents, error]
	turn    chan struct{}
}

func (t pacedTree) pause() {
	t.turn <- struct{}{}
	_ = wire.Sleep(t.ctx, markStep) // If the context has ended, the call that follows fails.
	<-t.turn
}

func (t pacedTree) List(dir, after string) ([]frames.Entry, bool, error) {
	t.pause()
	return t.snapshotTree.List(dir, after)
}

func (t pacedTree) Read(p string, check func(io.ReaderAt, int64) error) error {
	piece, isNew := t.checked.Claim(t.files[p])
	if isNew {
		t.pause()
		err := t.snapshotTree.Read(p, check)
		if errors.Is(err, images.ErrDamaged) {
			t.checked.Fill(piece, err, 0, nil)
		} else {
			t.checked.Fill(piece, nil, 0, err)
		}
	}
	<-piece.Done
	return cmp.Or(piece.Err, piece.Data)
}
