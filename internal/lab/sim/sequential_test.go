package sim

import (
	"context"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/realmfs/realmfs/client"
	"github.com/realmfs/realmfs/internal/lab/sim/simnet"
)

// TestModel has three clients take turns at random calls on the whole tree, with
// files left open and dirty, and compares every answer, the live tree and every
// snapshot with the model. Nothing fails, but messages are repeated and reordered.
func TestModel(t *testing.T) { runModel(t, 2, (*worker).planAny) }

// TestRestores is TestModel with a rollback, a clone or a diff every few calls.
func TestRestores(t *testing.T) { runModel(t, 1, (*worker).planForRestores) }

func runModel(t *testing.T, seeds uint64, plan func(*worker) call) {
	const rounds, callsPerRound = 3, 100
	forSeeds(t, seeds, func(t *trial) error {
		ctx, cancel := context.WithTimeout(t.t.Context(), 10*time.Minute)
		defer cancel()
		random := t.stream()
		t.largeOneIn = pick(random, 8, 30, 100)
		t.boot(Options{Shards: pick(random, 1, 3, 4), Stores: 3, CacheBytes: pick[int64](random, 0, 2<<20), DirtyBytes: pick[int64](random, 0, 2<<20)})
		t.Net.SetConditions(simnet.Conditions{Delay: 50 * time.Microsecond, Jitter: 500 * time.Microsecond, Duplicate: 0.03})

		w := newWorker(t, "worker", 0)
		for i := range 3 {
			w.clients = append(w.clients, t.Connect(fmt.Sprint("mount", i)))
		}
		w.client = w.clients[0]
		err := w.adopt(ctx, "/", "", true)
		for round := 0; round < rounds && err == nil; round++ {
			if err = w.wander(ctx, callsPerRound, plan); err == nil {
				err = w.checkpoint(ctx)
			}
		}
		if err != nil {
			return err
		}
		return w.dismantle(ctx)
	})
}

func (w *worker) wander(ctx context.Context, calls int, plan func(*worker) call) error {
	for range calls {
		if w.oneIn(3) {
			turn := w.random.IntN(len(w.clients))
			w.note("now on mount%d", turn)
			w.client = w.clients[turn]
		}
		if w.oneIn(20) {
			time.Sleep(pick(w.random, 5*time.Millisecond, 100*time.Millisecond, 3*time.Second))
		}
		if err := w.step(ctx, plan); err != nil {
			return err
		}
		if w.oneIn(40) {
			if err := w.step(ctx, (*worker).planLook); err != nil {
				return err
			}
		}
	}
	return w.closeAll(ctx)
}

// planLook compares the live tree as a client with a cache and dirty files sees it.
func (w *worker) planLook() call {
	return call{text: "look at everything", do: func(ctx context.Context) error {
		if err := w.syncOthers(ctx); err != nil {
			return err
		}
		images, err := w.readHomes(ctx, w.client)
		if err != nil {
			return err
		}
		return w.compareHomes(images, w.model)
	}}
}

// checkpoint lets trimming finish, and then looks for what it should have left.
func (w *worker) checkpoint(ctx context.Context) error {
	if err := w.awaitTidy(ctx, time.Minute); err != nil {
		return err
	}
	return w.afresh(ctx, func(c *client.Client) error { return w.compareAll(ctx, c) })
}

// dismantle deletes the files, which leaves the snapshots whole, then the
// snapshots in any order, and then the directories. Nothing may remain.
func (w *worker) dismantle(ctx context.Context) error {
	removeAll := func(dirs bool) error {
		for _, s := range slices.Backward(w.spots(func(n *node) bool { return n.isDir() == dirs })) {
			if s.path != "" {
				if err := w.step(ctx, func(w *worker) call { return w.removal(s, dirs) }); err != nil {
					return err
				}
			}
		}
		return nil
	}
	err := removeAll(false)
	for half := len(w.model.snapshots) / 2; len(w.model.snapshots) > 0 && err == nil; {
		if err = w.step(ctx, (*worker).planDeleteSnapshot); err == nil && len(w.model.snapshots) == half {
			half, err = -1, w.checkpoint(ctx)
		}
	}
	if err == nil {
		err = removeAll(true)
	}
	if err != nil {
		return err
	}
	return w.checkpoint(ctx)
}
