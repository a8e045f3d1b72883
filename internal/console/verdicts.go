package console

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"syscall"
	"time"

	"github.com/realmfs/realmfs/client"
	"github.com/realmfs/realmfs/internal/snapshot/frames"
)

const (
	// checkStep is the least time between two listings or frames that the checker reads.
	checkStep = 4 * time.Millisecond
	// maxChecked keeps one huge tree from holding up the verdicts on the others.
	maxChecked = 20_000
	checkLimit = 3 * time.Minute
	// checkIdle is how long the work goes on after the last page has stopped asking.
	checkIdle = 30 * time.Second
	// retryAfter is how long a failure is shown before the shot is checked again.
	retryAfter = 20 * time.Second
	// recheckAfter is the same for a verdict. It bounds the life of one whose basis has missed a change.
	recheckAfter = 15 * time.Minute

	// outdated replaces the verdict "safe" if a directory below has a newer snapshot, which may say otherwise.
	outdated frames.Verdict = "outdated"
)

// verdict is that on the newest snapshot that holds a shot, which may be an ancestor's.
type verdict struct {
	Sequence uint64         `json:"sequence"`
	Kind     frames.Verdict `json:"kind,omitempty"` // Empty if the check failed.
	Why      string         `json:"why,omitempty"`  // The first fault, or the failure.
}

// check is the work for one verdict. checker.mu guards all but its basis.
type check struct {
	basis
	listed  bool // Its names have shown no fault, so its frames are to be read next.
	names   uint64
	verdict *verdict
	due     time.Time
}

// checker reaches the verdicts in the background, one shot at a time, and only while somebody looks.
type checker struct {
	wake chan *link

	mu     sync.Mutex
	checks map[basis]*check
	asked  time.Time
}

// apply gives the shots those verdicts that are known, and has the others reached.
func (c *checker) apply(l *link, shots []*shot, bases map[*shot]basis) {
	newestWithin := map[string]uint64{}
	for _, s := range shots {
		var newest uint64
		for _, own := range s.Snapshots {
			if !own.Undo {
				newest = own.Sequence
			}
		}
		for _, p := range upwards(s.Path) {
			newestWithin[p] = max(newestWithin[p], newest)
		}
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	checks := map[basis]*check{}
	for s, b := range bases {
		checks[b] = cmp.Or(c.checks[b], &check{basis: b})
		if s.Verdict = checks[b].verdict; s.Verdict != nil && s.Verdict.Kind == frames.Safe && newestWithin[s.Path] > s.Verdict.Sequence {
			s.Verdict = &verdict{s.Verdict.Sequence, outdated, "It is safe to review, but a directory in it has a newer snapshot."}
		}
	}
	c.checks, c.asked = checks, time.Now()
	select {
	case c.wake <- l:
	default:
	}
}

func (c *checker) run(ctx context.Context) {
	for {
		select {
		case <-ctx.Done():
			return
		case l := <-c.wake:
			for next := c.next(); next != nil && ctx.Err() == nil; next = c.next() {
				c.advance(ctx, l, next)
			}
		}
	}
}

// next returns the most urgent check, or nil. All new shots are listed first, which finds most of
// those that are not ready. Then the frames of the rest are read, the smallest shot first.
func (c *checker) next() (best *check) {
	c.mu.Lock()
	defer c.mu.Unlock()
	now := time.Now()
	if now.Sub(c.asked) > checkIdle {
		return nil
	}
	for _, k := range c.checks {
		if k.due.Before(now) && (best == nil || cmp.Or(k.due.Compare(best.due), cmp.Compare(k.names, best.names)) < 0) {
			best = k
		}
	}
	return best
}

// advance lists a shot, or reads its frames.
func (c *checker) advance(ctx context.Context, l *link, k *check) {
	ctx, cancel := context.WithTimeout(ctx, checkLimit)
	defer cancel()
	sequence, report, err := surveyNewest(ctx, l, k.basis, !k.listed)
	c.mu.Lock()
	defer c.mu.Unlock()
	switch {
	case err != nil:
		k.verdict, k.due = &verdict{Why: explain(err).text}, time.Now().Add(retryAfter)
	case !k.listed && (report.Verdict != frames.Unfinished || report.LacksOnlyEmptied()):
		k.listed, k.names = true, report.Names
	default:
		why := slices.Concat(report.Faults(), report.Mixtures(), report.Unchecked, []string{""})[0]
		k.verdict, k.due = &verdict{sequence, report.Verdict, why}, time.Now().Add(recheckAfter)
	}
}

// surveyNewest looks at the newest snapshot that holds a shot. The shot may be younger than its ancestor's.
func surveyNewest(ctx context.Context, l *link, b basis, namesOnly bool) (sequence uint64, _ *frames.Report, _ error) {
	dir := client.Node{Ino: b.dir}
	holders, err := l.Snapshots(ctx, dir)
	if err != nil || len(holders) == 0 {
		return 0, nil, cmp.Or[error](err, syscall.ENOENT)
	}
	if plain := slices.DeleteFunc(slices.Clone(holders), func(s client.Snapshot) bool { return s.IsUndo() || s.Remains }); len(plain) > 0 {
		holders = plain
	}
	newest, pace := holders[len(holders)-1], time.NewTicker(checkStep)
	defer pace.Stop()
	goOn := func(names uint64) error {
		if <-pace.C; names > maxChecked {
			return frames.ErrEnough
		}
		return ctx.Err()
	}
	report, err := frames.Survey(newSnapshotTree(ctx, subject{link: l, Snapshot: newest, dir: dir}), frames.Options{NamesOnly: namesOnly, GoOn: goOn})
	return newest.Sequence, report, err
}
