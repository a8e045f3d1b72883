package sim

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/realmfs/realmfs/client"
	"github.com/realmfs/realmfs/internal/lab/sim/simnet"
	"github.com/realmfs/realmfs/internal/wire"
)

// relay is a row of tasks that a render manager starts in turn, each once the last has confirmed its change. Leg n
// gives a directory the owner n. Each runner talks to one shard only. One that talked to several would
// carry the newest position to a late shard (R3), and so hide that it is late.
type relay struct {
	runners           []*client.Client
	dirs              []client.Node
	issued, confirmed atomic.Uint32
}

// TestRelay demands that each snapshot and pin is the state at one moment of its request, while shards are late and metas die.
func TestRelay(t *testing.T) {
	forSeeds(t, 2, func(t *trial) error {
		t.boot(Options{Shards: 3, Stores: 3})
		ctx, boss, r := t.t.Context(), t.Connect("supervisor"), &relay{}
		for _, name := range []string{"a", "b", "c"} {
			runner := t.Connect(name)
			if err := runner.FS().Mkdir(ctx, name, 0o755); err != nil {
				return err
			}
			dir, err := runner.FS().Resolve(ctx, name)
			if err != nil {
				return err
			}
			r.runners, r.dirs = append(r.runners, runner), append(r.dirs, dir)
		}
		for range r.runners {
			if err := r.runLeg(ctx); err != nil {
				return err
			}
		}
		t.delayEvents()
		var over atomic.Bool
		var running errgroup.Group
		running.Go(func() (err error) {
			for ; err == nil && !over.Load(); time.Sleep(4 * time.Millisecond) {
				err = r.runLeg(ctx)
			}
			return err
		})
		running.Go(func() error {
			defer over.Store(true)
			return r.supervise(ctx, t, boss)
		})
		return running.Wait()
	})
}

// delayEvents makes half of the timeline's news up to 20 ms late.
func (t *trial) delayEvents() {
	var mu sync.Mutex
	traced, random := t.Net.Hook(), t.stream()
	t.Net.SetHook(func(call simnet.Call) simnet.Fate {
		fate := traced(call)
		mu.Lock()
		defer mu.Unlock()
		if call.Request.Method == wire.Follow.ID && random.IntN(2) == 0 {
			late := make(chan struct{})
			time.AfterFunc(time.Duration(random.Int64N(int64(20*time.Millisecond))), func() { close(late) })
			fate.HoldReply = late
		}
		return fate
	})
}

func (r *relay) runLeg(ctx context.Context) error {
	leg := r.issued.Add(1)
	turn := int(leg) % len(r.runners)
	_, err := r.runners[turn].SetAttr(ctx, r.dirs[turn], client.AttrChange{UID: &leg})
	r.confirmed.Store(leg)
	return err
}

func (r *relay) supervise(ctx context.Context, t *trial, boss *client.Client) error {
	const snapshots = 80
	random := t.stream()
	victim := pick(random, t.Metas...)
	var death sync.WaitGroup
	defer victim.Start()
	defer death.Wait()
	lifetime := time.Duration(random.IntN(400)) * time.Millisecond
	death.Go(func() {
		time.Sleep(lifetime)
		victim.Kill()
	})
	for i := range snapshots {
		time.Sleep(time.Duration(random.IntN(5000)) * time.Microsecond)
		first := r.confirmed.Load()
		sequence, release, err := snapshotOrPin(ctx, boss, i)
		if err == nil {
			err = r.check(ctx, boss, sequence, first, r.issued.Load())
		}
		if err != nil {
			return err
		}
		release()
		t.count("snapshots checked for one point in time", 1)
	}
	return nil
}

func snapshotOrPin(ctx context.Context, boss *client.Client, number int) (sequence uint64, release func(), err error) {
	if number%2 == 0 {
		pinned, release, err := boss.Pin(ctx, client.Root)
		return pinned.Snapshot, release, err
	}
	made, err := boss.CreateSnapshot(ctx, client.Root, fmt.Sprint("s", number), client.SnapshotOptions{})
	return made.Sequence, func() {}, err
}

// check demands that a snapshot shows the state after one of the legs from first to last.
func (r *relay) check(ctx context.Context, boss *client.Client, sequence uint64, first, last uint32) error {
	var legs []uint32
	for _, dir := range r.dirs {
		attr, err := boss.Stat(ctx, client.Node{Snapshot: sequence, Ino: dir.Ino}, client.Latest)
		if err != nil {
			return err
		}
		legs = append(legs, attr.UID)
	}
	switch newest := slices.Max(legs); {
	case newest < first:
		return fmt.Errorf("P1: snapshot %d has the legs %v, though leg %d was confirmed before its request", sequence, legs, first)
	case newest > last:
		return fmt.Errorf("P1: snapshot %d has leg %d, which was issued after its request had returned", sequence, newest)
	case int(newest-slices.Min(legs)) >= len(legs):
		return fmt.Errorf("snapshot %d is no point in time: it has the legs %v, and lacks one in between", sequence, legs)
	}
	return nil
}
