package sim_test

import (
	"context"
	"log/slog"
	"sync"
	"testing"
	"time"

	"github.com/realmfs/realmfs/internal/lab/sim"
	"github.com/realmfs/realmfs/internal/lab/sim/simdisk"
	"github.com/realmfs/realmfs/internal/store"
)

// A store's disk is replaced by a blank one at the same address. Later the old disk is started on
// another machine, as "When data is lost" advises. One of the two may be refused, or get a new id.
func TestAnOldDiskAndItsSuccessorDoNotFight(t *testing.T) {
	t.Parallel()
	inFarm(t, sim.Options{Stores: 4}, func(f *farm) {
		f.setUp(f.Connect("render").FS().WriteFile(f.ctx, "/frame", noise(1, 1000)))
		f.setUp(f.awaitHealth(time.Minute))
		f.Stores[0].Stop()
		old := f.Stores[0].Disk()
		ctx, cancel := context.WithCancel(f.ctx)
		var running sync.WaitGroup
		defer running.Wait()
		defer cancel()
		for _, name := range []string{"store0", "other"} {
			disk := map[string]*simdisk.Disk{"store0": simdisk.New(sim.DiskCapacity), "other": old}[name]
			running.Go(func() {
				_ = store.Run(ctx, store.Config{
					Network: f.Net.Node(name), FS: disk, Dir: "/data", Listen: name + ":7200", Domain: name,
					Metas: sim.Names(f.Metas), Log: slog.New(slog.DiscardHandler),
				})
			})
			time.Sleep(time.Minute)
		}
		incarnations, healthy := map[uint64]bool{}, 0
		for range 120 {
			time.Sleep(time.Second)
			for _, record := range f.clusterMap().Stores {
				incarnations[record.Incarnation] = true
			}
			if f.status().Healthy {
				healthy++
			}
		}
		if len(incarnations) > 10 {
			t.Errorf("in two minutes the two restarted each other %d times, and status said Healthy %d times of 120", len(incarnations)-4, healthy)
		}
	})
}

// startElsewhere runs a store on another machine, until it is stopped.
func (f *farm) startElsewhere(name string, disk *simdisk.Disk) (stop func()) {
	ctx, cancel := context.WithCancel(f.ctx)
	var running sync.WaitGroup
	running.Go(func() {
		_ = store.Run(ctx, store.Config{
			Network: f.Net.Node(name), FS: disk, Dir: "/data", Listen: name + ":7200", Domain: name,
			Metas: sim.Names(f.Metas), Log: slog.New(slog.DiscardHandler),
		})
	})
	return func() { cancel(); running.Wait() }
}

func TestAnOldDiskBringsBackALastCopyBesideItsSuccessor(t *testing.T) {
	t.Parallel()
	inFarm(t, sim.Options{Stores: 3}, func(f *farm) {
		frame := f.loseFrame()
		old := f.Stores[2].Disk()
		f.Stores[2].SwapDisk(simdisk.New(sim.DiskCapacity))
		f.Stores[2].Start()
		time.Sleep(10 * time.Second)
		defer f.startElsewhere("other", old)()
		f.setUp(f.read("/frame", frame, 20*time.Second))
		f.setUp(f.awaitHealth(10 * time.Minute))
		if stores := f.clusterMap().Stores; len(stores) != 4 || stores[3].Address != "other:7200" {
			f.t.Errorf("the old disk should be a fourth store: %v", stores)
		}
	})
}

// The copy cannot be told from a disk that has moved, until the original starts too.
func TestAMovedDiskKeepsItsIdAndASecondCopyGetsAnother(t *testing.T) {
	t.Parallel()
	inFarm(t, sim.Options{Stores: 3}, func(f *farm) {
		f.setUp(f.awaitHealth(time.Minute))
		wantStores := func(count int) {
			f.t.Helper()
			time.Sleep(10 * time.Second)
			f.setUp(f.awaitHealth(10 * time.Minute))
			if stores := f.clusterMap().Stores; len(stores) != count {
				f.t.Errorf("want %d stores, but there are %v", count, stores)
			}
		}
		f.Stores[0].Stop()
		defer f.startElsewhere("other", f.Stores[0].Disk().Copy())()
		wantStores(3)
		f.Stores[0].Start()
		wantStores(4)
	})
}
