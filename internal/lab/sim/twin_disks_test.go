package sim

import (
	"context"
	"log/slog"
	"sync"
	"testing"
	"time"

	"github.com/realmfs/realmfs/internal/lab/sim/simdisk"
	"github.com/realmfs/realmfs/internal/store"
)

// A store's disk is replaced by a blank one at the same address. Later the old disk is started on
// another machine, as "When data is lost" advises. One of the two may be refused, or get a new id.
func TestAnOldDiskAndItsSuccessorDoNotFight(t *testing.T) {
	t.Parallel()
	inDepot(t, Options{Stores: 4}, func(d *depot) {
		d.setUp(d.Connect("render").FS().WriteFile(d.ctx, "/frame", randomBytes(1, 1000)))
		d.setUp(d.awaitHealth(time.Minute))
		d.Stores[0].Stop()
		old := d.Stores[0].Disk()
		ctx, cancel := context.WithCancel(d.ctx)
		var running sync.WaitGroup
		defer running.Wait()
		defer cancel()
		for _, name := range []string{"store0", "other"} {
			disk := map[string]*simdisk.Disk{"store0": simdisk.New(DiskCapacity), "other": old}[name]
			running.Go(func() {
				_ = store.Run(ctx, store.Config{
					Network: d.Net.Node(name), FS: disk, Dir: "/data", Listen: name + ":7200", Domain: name,
					Metas: Names(d.Metas), Log: slog.New(slog.DiscardHandler),
				})
			})
			time.Sleep(time.Minute)
		}
		incarnations, healthy := map[uint64]bool{}, 0
		for range 120 {
			time.Sleep(time.Second)
			for _, record := range d.clusterMap().Stores {
				incarnations[record.Incarnation] = true
			}
			if d.status().Healthy {
				healthy++
			}
		}
		if len(incarnations) > 10 {
			t.Errorf("in two minutes the two restarted each other %d times, and status said Healthy %d times of 120", len(incarnations)-4, healthy)
		}
	})
}

// startElsewhere runs a store on another machine, until it is stopped.
func (d *depot) startElsewhere(name string, disk *simdisk.Disk) (stop func()) {
	ctx, cancel := context.WithCancel(d.ctx)
	var running sync.WaitGroup
	running.Go(func() {
		_ = store.Run(ctx, store.Config{
			Network: d.Net.Node(name), FS: disk, Dir: "/data", Listen: name + ":7200", Domain: name,
			Metas: Names(d.Metas), Log: slog.New(slog.DiscardHandler),
		})
	})
	return func() { cancel(); running.Wait() }
}

func TestAnOldDiskBringsBackALastCopyBesideItsSuccessor(t *testing.T) {
	t.Parallel()
	inDepot(t, Options{Stores: 3}, func(d *depot) {
		frame := d.loseFrame()
		old := d.Stores[2].Disk()
		d.Stores[2].SwapDisk(simdisk.New(DiskCapacity))
		d.Stores[2].Start()
		time.Sleep(10 * time.Second)
		defer d.startElsewhere("other", old)()
		d.setUp(d.read("/frame", frame, 20*time.Second))
		d.setUp(d.awaitHealth(10 * time.Minute))
		if stores := d.clusterMap().Stores; len(stores) != 4 || stores[3].Address != "other:7200" {
			d.t.Errorf("the old disk should be a fourth store: %v", stores)
		}
	})
}

// The copy cannot be told from a disk that has moved, until the original starts too.
func TestAMovedDiskKeepsItsIdAndASecondCopyGetsAnother(t *testing.T) {
	t.Parallel()
	inDepot(t, Options{Stores: 3}, func(d *depot) {
		d.setUp(d.awaitHealth(time.Minute))
		wantStores := func(count int) {
			d.t.Helper()
			time.Sleep(10 * time.Second)
			d.setUp(d.awaitHealth(10 * time.Minute))
			if stores := d.clusterMap().Stores; len(stores) != count {
				d.t.Errorf("want %d stores, but there are %v", count, stores)
			}
		}
		d.Stores[0].Stop()
		defer d.startElsewhere("other", d.Stores[0].Disk().Copy())()
		wantStores(3)
		d.Stores[0].Start()
		wantStores(4)
	})
}
