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
