package sim

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/realmfs/realmfs/client"
	"github.com/realmfs/realmfs/internal/lab/sim/simnet"
	"github.com/realmfs/realmfs/internal/wire"
)

// TestFaults is the seeded simulation. Renderers change directories of their
// own and append to one journal; supervisors move those directories about, and
// take, read and delete snapshots above them; and faults overlap all of it.
//
//	P1, P2  A snapshot shows, of each renderer, one state between the last that was
//	        confirmed before the request and the last issued before its return.
//	P3      Every later read of a snapshot, with an empty cache, equals the first.
//	P4      Every answer, and the tree at the end, equals the renderer's model.
//	P5      While only clients fail, snapshots are prompt. Writes are lost only by
//	        a client that crashed or was fenced for cause, only from the end of its
//	        log, and never in silence.
//
// When the faults stop, all calls must return and the cluster must become Tidy,
// and once more after everything has been deleted.
func TestFaults(t *testing.T) {
	forSeeds(t, 3, func(t *trial) error { return newFarm(t, nil).run() })
}

// TestLanes is TestFaults with enough renderers on one mount to fill all its lanes.
func TestLanes(t *testing.T) {
	forSeeds(t, 1, func(t *trial) error {
		return newFarm(t, func(f *farm, options *Options) { f.crowded, options.Shards = true, max(options.Shards, 2) }).run()
	})
}

// TestLargeScale is TestFaults with the ways of a large cluster: shards that take events late, and rollbacks that switch gradually.
func TestLargeScale(t *testing.T) {
	forSeeds(t, 1, func(t *trial) error {
		return newFarm(t, func(_ *farm, options *Options) { options.Shards, options.GradualFrom = 10, 1 }).run()
	})
}

// TestIndexElsewhere is TestFaults with each store's index outside its data directory.
func TestIndexElsewhere(t *testing.T) {
	forSeeds(t, 1, func(t *trial) error {
		return newFarm(t, func(_ *farm, options *Options) { options.IndexHome = "/" }).run()
	})
}

func (f *farm) run() error { return f.runPhases(f.build, f.work, f.judge, f.demolish) }

func (f *farm) runPhases(phases ...func(context.Context) error) error {
	ctx, cancel := context.WithTimeout(f.t.Context(), time.Hour)
	defer cancel()
	for _, phase := range phases {
		if err := phase(ctx); err != nil {
			return err
		}
	}
	return nil
}

const (
	journalPath = "/s0/journal"
	// drainLimit bounds each wait after the faults have stopped. It leaves room for
	// a session to be fenced, and for a grace period after that.
	drainLimit = 3 * time.Minute
)

// farm is the cluster of a simulation, and all who use it.
type farm struct {
	*trial
	random *rand.Rand
	// calm is the network between faults. With gentle, it is also the only one,
	// and no server fails.
	calm   simnet.Conditions
	gentle bool
	// With growing, the roster changes. With hasty, it does so at any long fault,
	// which then is the one loss of a meta's data that P4 covers.
	growing, hasty bool
	// With reshelving, stores are drained, removed and added.
	reshelving bool
	// With rebooting, stores are away for over a minute.
	rebooting bool
	// With standingIn, metas are given up for dead, and come back.
	standingIn bool
	// With crowded, there are twice as many renderers, and all share one mount.
	crowded bool

	mounts      []*mount
	renderers   []*renderer
	supervisors []*supervisor
	shared      shared

	// traps holds, by server, what to do in the middle of its next sync.
	traps sync.Map
	// slowDisk is the server whose syncs take long, or nil.
	slowDisk atomic.Pointer[Server]
	stirs    []chan struct{}
}

func newFarm(t *trial, reshape func(*farm, *Options)) *farm {
	random := t.stream()
	f := &farm{trial: t, random: random, gentle: random.IntN(8) == 0}
	f.calm = simnet.Conditions{Delay: 50 * time.Microsecond, Jitter: pick(random, 50*time.Microsecond, time.Millisecond)}
	if !f.gentle {
		f.calm.Loss = pick(random, 0, 0, 0, 0.001)
		f.calm.Duplicate = pick(random, 0, 0.01, 0.05)
		f.calm.Late, f.calm.LateBy = pick(random, 0, 0.002), pick(random, 50*time.Millisecond, time.Second, 40*time.Second)
	}
	t.largeOneIn = pick(random, 25, 100, 1000)
	syncTime := pick(random, 100*time.Microsecond, 4*time.Millisecond)
	options := Options{
		Metas: pick(random, 3, 3, 3, 3, 5), Shards: pick(random, 1, 2, 3, 3), Stores: pick(random, 3, 4, 4, 5),
		CacheBytes: pick[int64](random, 0, 2<<20), DirtyBytes: pick[int64](random, 0, 2<<20),
		KeepLogBytes: pick[uint64](random, 0, 2<<10, 16<<10),
		Reading: func() {
			// Pebble retries a compaction of damaged data without a pause, which must not stop the clock.
			if *seeded && rand.IntN(8) == 0 {
				time.Sleep(rand.N(syncTime))
			}
		},
		Syncing: func(s *Server) {
			if *seeded {
				time.Sleep(rand.N(syncTime))
				if f.slowDisk.Load() == s {
					time.Sleep(rand.N(2 * time.Second))
				}
			}
			if trap, ok := f.traps.LoadAndDelete(s); ok {
				trap.(func())()
			}
		},
	}
	if reshape != nil {
		reshape(f, &options)
	}
	t.note("%d metas, %d shards, %d stores, network %+v, gentle %v", options.Metas, options.Shards, options.Stores, f.calm, f.gentle)
	t.boot(options)
	return f
}

// build makes three shots, and in them the journal, some things to move, and two
// homes for each renderer. The last two renderers share a mount.
func (f *farm) build(ctx context.Context) error {
	for i := range 2 {
		name := fmt.Sprint("supervisor", i)
		f.supervisors = append(f.supervisors, &supervisor{farm: f, name: name, random: f.stream(), client: f.Connect(name)})
	}
	for i := range 3 {
		name := fmt.Sprint("mount", i)
		f.mounts = append(f.mounts, &mount{name: name, client: f.Connect(name)})
		if f.calm.Loss > 0 || f.calm.Late > 0 && f.calm.LateBy > time.Second {
			// A commit that is lost holds up the log, and a release in it, until it is sent again.
			f.mounts[i].hinder(3 * wire.LongPoll)
		}
	}
	if err := f.shared.build(ctx, f.supervisors[0].client.FS()); err != nil {
		return err
	}
	mounts := []int{0, 1, 2, 2}
	if f.crowded {
		mounts = slices.Repeat([]int{2}, 8)
	}
	for i, m := range mounts {
		r := &renderer{worker: newWorker(f.trial, fmt.Sprint("r", i), i), mount: f.mounts[m]}
		r.client = r.mount.client
		f.renderers = append(f.renderers, r)
		for h := range 2 {
			shot, name, fixed := fmt.Sprint("/s", f.random.IntN(3)), fmt.Sprint(r.name, ".", h), f.random.IntN(2) == 0
			if err := r.client.FS().Mkdir(ctx, shot+"/"+name, 0o755); err != nil {
				return err
			}
			if err := r.adopt(ctx, shot+"/"+name, name, fixed); err != nil {
				return err
			}
			f.shared.register(name, shot, !fixed)
		}
	}
	return nil
}

// work runs everyone until the faults have stopped and all calls have returned.
func (f *farm) work(ctx context.Context) error {
	f.Net.SetConditions(f.calm)
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	actors, ctx := errgroup.WithContext(ctx)
	calmed := make(chan struct{})
	hire := func(name string, burst int, act, finish func(context.Context) error) {
		stirred, random := make(chan struct{}, 1), f.stream()
		f.stirs = append(f.stirs, stirred)
		actors.Go(func() error {
			if err := keepBusy(ctx, random, stirred, calmed, burst, act); err != nil {
				return fmt.Errorf("%s: %w", name, errors.Join(err, context.Cause(ctx)))
			}
			if err := finish(ctx); err != nil {
				return fmt.Errorf("%s, finishing: %w", name, errors.Join(err, context.Cause(ctx)))
			}
			return nil
		})
	}
	for _, r := range f.renderers {
		hire(r.name, 12, r.act, r.finish)
	}
	for _, s := range f.supervisors {
		hire(s.name, 3, s.act, func(context.Context) error { return nil })
	}

	newNemesis(f).run(ctx)
	f.note("the faults have stopped")
	f.Net.SetConditions(simnet.Conditions{Delay: f.calm.Delay, Jitter: f.calm.Jitter})
	close(calmed)
	defer time.AfterFunc(drainLimit, func() { cancel(fmt.Errorf("calls still hang %v after the faults stopped", drainLimit)) }).Stop()
	return actors.Wait()
}

// keepBusy acts now and then, and in a burst when stirred. Faults begin and end
// during bursts, so few calls are spent where nothing happens.
func keepBusy(ctx context.Context, random *rand.Rand, stirred, calmed <-chan struct{}, burst int, act func(context.Context) error) error {
	for {
		calls := 1
		select {
		case <-stirred:
			calls += random.IntN(burst)
		case <-time.After(time.Duration(random.Int64N(int64(60 * time.Second / time.Duration(burst))))):
		case <-calmed:
			return nil
		}
		for range calls {
			if err := errors.Join(wire.Sleep(ctx, time.Duration(random.IntN(2000))*time.Microsecond), act(ctx)); err != nil {
				return err
			}
		}
	}
}

func (f *farm) stir() {
	for _, stirred := range f.stirs {
		select {
		case stirred <- struct{}{}:
		default:
		}
	}
}

// judge checks the promises, once repair and trimming have had their chance to break them.
func (f *farm) judge(ctx context.Context) error {
	for _, taken := range f.shared.taken {
		if err := f.checkPrefixes(taken); err != nil {
			return err
		}
	}
	if err := f.awaitTidy(ctx, drainLimit); err != nil {
		return err
	}
	return f.afresh(ctx, func(c *client.Client) error {
		for _, taken := range f.shared.taken {
			if !taken.deleted {
				if _, err := f.readSnapshot(ctx, c, taken); err != nil {
					return err
				}
			}
		}
		live, err := read(ctx, c, client.Root)
		if err != nil {
			return err
		}
		for _, r := range f.renderers {
			r.client = c
			if err := errors.Join(r.compareAll(ctx, c), r.compareJournal(live.journal, r.model)); err != nil {
				return fmt.Errorf("P4: %s at the end: %w", r.name, err)
			}
		}
		return f.shared.checkMoves(live.seen)
	})
}

// demolish deletes everything. The space must be back within a minute.
func (f *farm) demolish(ctx context.Context) error {
	f.note("deleting everything")
	err := f.afresh(ctx, func(c *client.Client) error {
		var empty func(dir string) error
		empty = func(dir string) error {
			snapshots, err := c.FS().ReadDir(ctx, dir+"/.snap")
			for _, s := range snapshots {
				if !strings.HasPrefix(s.Name, "_") {
					err = errors.Join(err, c.FS().Rmdir(ctx, dir+"/.snap/"+s.Name))
				}
			}
			entries, listing := c.FS().ReadDir(ctx, dir+"/")
			for _, entry := range entries {
				if path := dir + "/" + entry.Name; entry.Node.IsDir() {
					err = errors.Join(err, empty(path), c.FS().Rmdir(ctx, path))
				} else {
					err = errors.Join(err, c.FS().Unlink(ctx, path))
				}
			}
			return errors.Join(err, listing)
		}
		return empty("")
	})
	if err != nil {
		return err
	}
	return f.awaitTidy(ctx, time.Minute)
}
