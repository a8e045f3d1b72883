package console

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/realmfs/realmfs/client"
	"github.com/realmfs/realmfs/internal/snapshot/frames"
	"github.com/realmfs/realmfs/internal/take"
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
)

// The console's own verdicts.
const (
	// safe and unsafe are those on a shot with takes. What is said of "complete" below holds for safe too.
	safe   frames.Verdict = "safe"
	unsafe frames.Verdict = "unsafe"
	// partlySafe means that the snapshot is that of a safe take, and that a take of other outputs is not safe in it.
	partlySafe frames.Verdict = "partly_safe"
	// outdated replaces "complete" if a directory below has a newer snapshot, which may say otherwise.
	outdated frames.Verdict = "outdated"
	// changed replaces it if the live shot is no longer what the snapshot has.
	changed frames.Verdict = "changed"
	// ambiguous means that another directory had the shot's path in the snapshot.
	ambiguous frames.Verdict = "ambiguous"
	// noSnapshot means that none holds the shot.
	noSnapshot frames.Verdict = "no_snapshot"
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

	compared comparison // The latest, if the verdict is "complete".
}

// checker reaches the verdicts in the background, one shot at a time, and only while somebody looks.
type checker struct {
	wake, wakeComparing chan *link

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
		s.Verdict = checks[b].shown(newestWithin[s.Path], len(bases))
	}
	passUpUnsafe(shots)
	c.checks, c.asked = checks, time.Now()
	for _, wake := range []chan *link{c.wake, c.wakeComparing} {
		select {
		case wake <- l:
		default:
		}
	}
}

// passUpUnsafe keeps a directory from being shown as ready above a shot whose takes are not. Its own snapshot may be older than that shot's.
func passUpUnsafe(shots []*shot) {
	unsafeWithin := map[string]string{}
	for _, s := range shots {
		if s.Verdict != nil && (s.Verdict.Kind == unsafe || s.Verdict.Kind == partlySafe) {
			for _, p := range upwards(s.Path) {
				unsafeWithin[p] = s.Path
			}
		}
	}
	for _, s := range shots {
		if below := unsafeWithin[s.Path]; below != "" && s.Verdict.isReady() {
			s.Verdict = &verdict{s.Verdict.Sequence, unsafe, below + " has takes that are not safe."}
		}
	}
}

// shown returns the verdict for the list, or nil. It is "complete" only if the live shot has lately been found unchanged.
func (k *check) shown(newestWithin uint64, shots int) *verdict {
	if !k.verdict.isReady() {
		return k.verdict
	}
	sequence, last := k.verdict.Sequence, k.compared
	switch {
	case newestWithin > sequence:
		return &verdict{sequence, outdated, "It is ready, but a directory in it has a newer snapshot."}
	case last.sequence != sequence:
		return nil
	case last.err != nil:
		return &verdict{Why: explain(last.err).text}
	case last.differs:
		return &verdict{sequence, changed, "Its newest snapshot is ready, but the shot has been changed or rolled back since."}
	case time.Since(last.at) > comparisonLife*compareEvery(shots):
		return nil
	}
	return k.verdict
}

func (v *verdict) isReady() bool { return v != nil && (v.Kind == frames.Complete || v.Kind == safe) }

func (c *checker) run(ctx context.Context) {
	var comparing sync.WaitGroup
	defer comparing.Wait()
	comparing.Go(func() { c.compareAll(ctx) })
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
	found, names, err := judgeNewest(ctx, l, k.basis, !k.listed)
	var compared comparison
	if err == nil && found.isReady() {
		compared = compareWithLive(ctx, l, k.dir, found.Sequence)
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	switch {
	case err != nil:
		k.verdict, k.due = &verdict{Why: explain(err).text}, time.Now().Add(retryAfter)
	case found == nil:
		k.listed, k.names = true, names
	default:
		k.verdict, k.due, k.compared = found, time.Now().Add(recheckAfter), compared
	}
}

// judgeNewest looks at the newest snapshot that holds a shot. The shot may be younger than its ancestor's.
// With namesOnly it returns no verdict, but the number of names, if the frames have to be read.
func judgeNewest(ctx context.Context, l *link, b basis, namesOnly bool) (_ *verdict, names uint64, _ error) {
	s := subject{link: l, dir: client.Node{Ino: b.dir}}
	holders, err := l.Snapshots(ctx, s.dir)
	if err != nil || len(holders) == 0 {
		return &verdict{Kind: noSnapshot, Why: "No snapshot holds it. Take one to have it checked."}, 0, err
	}
	if plain := slices.DeleteFunc(slices.Clone(holders), func(s client.Snapshot) bool { return s.IsUndo() || s.Remains }); len(plain) > 0 {
		holders = plain
	}
	s.Snapshot = holders[len(holders)-1]
	isAmbiguous, err := l.HasPredecessor(ctx, s.dir, s.Snapshot)
	if err == nil { // The verdict is kept for the path in the basis, so that must be the one which was just judged.
		err = l.checkPath(ctx, s.dir, b.path)
	}
	if err != nil || isAmbiguous {
		return &verdict{s.Sequence, ambiguous, "Another directory had its path in its newest snapshot. Take a new one."}, 0, err
	}
	return judge(ctx, s, namesOnly)
}

// judge is take.Judge, as the command calls it.
func judge(ctx context.Context, s subject, namesOnly bool) (_ *verdict, names uint64, _ error) {
	pace := time.NewTicker(checkStep)
	defer pace.Stop()
	step := func() error {
		<-pace.C
		return ctx.Err()
	}
	subject, err := judged(ctx, s, step)
	if err != nil {
		return nil, 0, err
	}
	wish := take.Wish{Options: frames.Options{NamesOnly: namesOnly, GoOn: upTo(maxChecked, step)}}
	found, err := take.Judge(ctx, subject, wish)
	if err != nil {
		return nil, 0, err
	}
	report := found.Report
	switch isSettled := report.Verdict == frames.Unfinished && !report.LacksOnlyEmptied(); {
	case namesOnly && !isSettled && (found.Review == nil || !found.Review.HasUnsafeTake()):
		return nil, report.Names, nil
	case found.Review == nil:
		return &verdict{s.Sequence, report.Verdict, cmp.Or(slices.Concat(report.Faults(), report.Mixtures(), report.Unchecked)...)}, 0, nil
	case !found.Ready():
		return &verdict{s.Sequence, unsafe, found.Review.FirstFault()}, 0, nil
	case !found.IsTakesOwn:
		return &verdict{Sequence: s.Sequence, Kind: safe}, 0, nil
	}
	// The row stands for the whole shot. The frames of this snapshot's take have just been read.
	wish.Whole, wish.EndsOnly = true, len(found.Review.LeftOut) == 0
	whole, err := take.Judge(ctx, subject, wish)
	switch {
	case err != nil:
		return nil, 0, err
	case whole.Ready():
		return &verdict{Sequence: s.Sequence, Kind: safe}, 0, nil
	case len(found.Review.LeftOut) == 0:
		return &verdict{s.Sequence, unsafe, whole.Review.FirstFault()}, 0, nil
	}
	return &verdict{s.Sequence, partlySafe, fmt.Sprintf("Take %s is safe, but %s", s.OwnName(), whole.Review.FirstFault())}, 0, nil
}
