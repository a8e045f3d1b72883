package schedule

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"slices"
	"sync"
	"syscall"
	"time"

	"github.com/realmfs/realmfs/internal/realm"
	"github.com/realmfs/realmfs/internal/wire"
	"github.com/realmfs/realmfs/internal/wire/pb"
)

const (
	// patience is how long a round waits for one shard, before it goes on to
	// directories elsewhere.
	patience = 5 * time.Second
	// retryAfter spaces out the rounds of a slot in which something failed.
	retryAfter = 5 * time.Second
	// maxExpired bounds one command. The rest expire in later slots.
	maxExpired = 256
)

// Timeline is what a Clock needs of the leader that it runs on.
type Timeline interface {
	// Realm returns a directory's own snapshots, and the shards that may hold
	// something below it: none if it has been removed.
	Realm(dir uint64) ([]*pb.Snapshot, *pb.Milestone)
	// Applied reports whether every shard that has a part in a snapshot has applied it. It
	// waits for that until the context ends.
	Applied(context.Context, *pb.Snapshot) bool
	Do(context.Context, *pb.Chore) error
}

// Clock runs schedules for as long as one leadership lasts.
type Clock struct {
	router   *wire.Router
	timeline Timeline
	log      *slog.Logger
	rounds   sync.WaitGroup

	mu      sync.Mutex
	due     map[uint64]time.Time // By id.
	running map[uint64]bool
}

// NewClock returns a clock for which every schedule is due.
func NewClock(router *wire.Router, timeline Timeline, log *slog.Logger) *Clock {
	return &Clock{router: router, timeline: timeline, log: log, due: map[uint64]time.Time{}, running: map[uint64]bool{}}
}

// Wait returns once the rounds have ended, as they do with their context.
func (c *Clock) Wait() { c.rounds.Wait() }

// Tick starts a round of each schedule that is due.
func (c *Clock) Tick(ctx context.Context, schedules []*pb.Schedule) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if len(c.due) > len(schedules) {
		maps.DeleteFunc(c.due, func(id uint64, _ time.Time) bool {
			return !slices.ContainsFunc(schedules, func(s *pb.Schedule) bool { return s.Id == id })
		})
	}
	for _, s := range schedules {
		// It is more than a slot away only if the clock has been set back.
		if wait := time.Until(c.due[s.Id]); !c.running[s.Id] && (wait <= 0 || wait > time.Duration(s.EveryNanoseconds)) {
			c.running[s.Id] = true
			c.rounds.Go(func() { c.run(ctx, s) })
		}
	}
}

func (c *Clock) run(ctx context.Context, s *pb.Schedule) {
	every := time.Duration(s.EveryNanoseconds)
	r := &round{Clock: c, schedule: s, slot: time.Now().Truncate(every), silent: map[realm.Shard]error{}}
	next := r.slot.Add(every)
	r.visit(ctx, s.Dir, parts(s))
	if r.revisit(ctx, min(patience, time.Until(next))); r.failure != nil && ctx.Err() == nil {
		c.log.Warn("a schedule will try some directories again", "schedule", s.Name, "error", r.failure)
		next = time.Now().Add(min(retryAfter, time.Until(next)))
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	c.due[s.Id] = next
	delete(c.running, s.Id)
}

// round is one pass over a schedule's directories. It takes one at a time, so that
// a thousand shots are not a burst for the timeline.
type round struct {
	*Clock
	schedule *pb.Schedule
	slot     time.Time
	silent   map[realm.Shard]error
	failure  error // The first.
	later    []turn
}

// turn is a directory's place in a round.
type turn struct {
	dir   uint64
	taken bool         // This round has taken a snapshot of it.
	after *pb.Snapshot // If set, the shards must apply this first.
}

// ask gives each shard one chance in a round to keep it waiting.
func ask[Q, R any](ctx context.Context, r *round, method wire.Method[Q, R], shard realm.Shard, request *Q) (*R, error) {
	if err := r.silent[shard]; err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	reply, err := method.Ask(ctx, r.router, shard, request)
	if err != nil && ctx.Err() != nil {
		r.silent[shard] = err
	}
	return reply, err
}

// visit tends the directories below one that match the rest of the pattern. It follows
// no symbolic link, which could lead out of the owner's tree.
func (r *round) visit(ctx context.Context, dir uint64, pattern []string) {
	if len(pattern) == 0 {
		r.failure = cmp.Or(r.failure, r.tend(ctx, turn{dir: dir}))
		return
	}
	shard := realm.Ino(dir).Shard()
	request := &pb.ListRequest{Header: &pb.Header{Shard: uint32(shard)}, Dir: dir}
	for ctx.Err() == nil {
		page, err := ask(ctx, r, wire.List, shard, request)
		if err != nil && !errors.Is(err, syscall.ESTALE) {
			r.failure = cmp.Or(r.failure, err)
		}
		for _, entry := range page.GetEntries() {
			if Matches(pattern[0], string(entry.Name)) && realm.Ino(entry.Ino).IsDir() {
				r.visit(ctx, entry.Ino, pattern[1:])
			}
			request.After = entry.Name
		}
		if !page.GetMore() {
			return
		}
	}
}

// revisit comes after all directories have had their turn, so that none waits for the shards of another.
func (r *round) revisit(ctx context.Context, wait time.Duration) {
	limited, cancel := context.WithTimeout(ctx, wait)
	defer cancel()
	for ; len(r.later) > 0 && ctx.Err() == nil; r.later = r.later[1:] {
		if t := r.later[0]; t.after == nil || r.timeline.Applied(limited, t.after) {
			r.failure = cmp.Or(r.failure, r.tend(ctx, t))
		} else {
			r.failure = cmp.Or(r.failure, fmt.Errorf("some shard has yet to apply the snapshot %s", t.after.Name))
		}
	}
}

// tend does nothing while a shard with a part of the directory has yet to apply its newest snapshot. A recovery
// would not keep that one whole, so it can take no other's place, and nor could any later one.
// While only a shard that has left is behind, snapshots are taken, but none expires.
func (r *round) tend(ctx context.Context, t turn) error {
	s := r.schedule
	taken, spread := r.timeline.Realm(t.dir)
	if len(spread.Shards) == 0 {
		return nil
	}
	taken = slices.DeleteFunc(taken, func(snapshot *pb.Snapshot) bool { return snapshot.Schedule != s.Id })
	slices.SortFunc(taken, func(a, b *pb.Snapshot) int { return cmp.Compare(a.Sequence, b.Sequence) })
	chore, wanted := &pb.Chore{Schedule: s.Id, Dir: t.dir}, !t.taken
	unwanted := expired(s, taken)
	if len(taken) > 0 {
		newest := taken[len(taken)-1]
		hasLeft := func(shard uint32) bool { return !slices.Contains(spread.Shards, shard) }
		awaited := &pb.Snapshot{Name: newest.Name, Sequence: newest.Sequence, Shards: slices.DeleteFunc(slices.Clone(newest.Shards), hasLeft)}
		if t.taken { // Only the expiry is left.
			awaited = newest
		}
		if !r.isApplied(ctx, awaited) {
			r.later = append(r.later, turn{t.dir, t.taken, awaited})
			return nil
		}
		if !r.isApplied(ctx, newest) {
			unwanted = nil
		}
		chore.Successor, chore.SuccessorName = newest.Sequence, newest.Name
		wanted = wanted && r.isStale(ctx, newest, spread)
	}
	if wanted {
		chore.Take = []byte(s.Name + time.Now().UTC().Format("-2006-01-02-150405"))
	}
	for _, snapshot := range unwanted[:min(len(unwanted), maxExpired)] {
		chore.Expire = append(chore.Expire, snapshot.Name)
	}
	if !wanted && len(unwanted) == 0 {
		return nil
	}
	err := r.timeline.Do(ctx, chore)
	if wanted && err == nil {
		r.later = append(r.later, turn{dir: t.dir, taken: true})
	}
	return err
}

// isApplied does not wait.
func (r *round) isApplied(ctx context.Context, snapshot *pb.Snapshot) bool {
	ctx, cancel := context.WithCancel(ctx)
	cancel()
	return r.timeline.Applied(ctx, snapshot)
}

// isStale reports whether a directory's newest snapshot is due for a successor.
func (r *round) isStale(ctx context.Context, newest *pb.Snapshot, spread *pb.Milestone) bool {
	// One from well ahead was dated by a wrong clock, and must not stop the schedule until then.
	s, age := r.schedule, r.slot.UnixNano()-newest.Created
	return (age > 0 || -age > 2*s.EveryNanoseconds) && (!s.SkipUnchanged || !r.unchanged(ctx, newest, spread))
}

// unchanged is true only if every shard says so. Any change below a directory
// rewrites an inode that was there: a file's, or that of a directory which gains a name.
func (r *round) unchanged(ctx context.Context, since *pb.Snapshot, spread *pb.Milestone) bool {
	for _, shard := range spread.Shards {
		request := &pb.ChangesRequest{Header: &pb.Header{Shard: shard, Position: spread.Position}, Dir: since.Dir, From: since.Sequence}
		for more := true; more; more = len(request.Resume) > 0 {
			page, err := ask(ctx, r, wire.ChangedInodes, realm.Shard(shard), request)
			if err != nil || len(page.Pairs) > 0 {
				return false
			}
			request.Resume = page.Resume
		}
	}
	return true
}
