package sim

import (
	"context"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/realmfs/realmfs/internal/lab/known"
	"github.com/realmfs/realmfs/internal/lab/sim/simnet"
	"github.com/realmfs/realmfs/internal/store"
)

// cutFromMetas keeps the metas from calling a machine.
func (d *depot) cutFromMetas(name string) {
	d.Net.SetHook(func(call simnet.Call) simnet.Fate {
		return simnet.Fate{DropRequest: slices.Contains(Names(d.Metas), call.From) && call.To == name}
	})
}

func TestAWriteFindsRoomBesideASilentAndAFullStore(t *testing.T) {
	t.Parallel()
	known.Bug(t, "no-space-with-room-free", func(t *testing.T) {
		inDepot(t, Options{Stores: 4}, func(d *depot) {
			fs := d.Connect("render").FS()
			d.setUp(d.awaitHealth(time.Minute))
			d.cutFromMetas("store0")
			time.Sleep(3 * time.Minute)
			d.Stores[1].Disk().SetCapacity(1)
			time.Sleep(time.Minute)
			if err := fs.WriteFile(d.ctx, "/frame", randomBytes(1, 1000)); err != nil {
				t.Errorf("three stores have room, and a write gives %v", err)
			}
		})
	})
}

func TestADiskAndItsCopyDoNotFightWhileTheMetasCanCallNeither(t *testing.T) {
	t.Parallel()
	known.Bug(t, "store-and-its-copy-trade-an-id", func(t *testing.T) {
		inDepot(t, Options{Stores: 3}, func(d *depot) {
			d.setUp(d.awaitHealth(time.Minute))
			d.Stores[1].Kill()
			d.cutFromMetas("store0")
			ctx, cancel := context.WithCancel(d.ctx)
			var running sync.WaitGroup
			defer running.Wait()
			defer cancel()
			disk := d.Stores[0].Disk().Copy()
			running.Go(func() {
				_ = store.Run(ctx, store.Config{
					Network: d.Net.Node("copy"), FS: disk, Dir: "/data", Listen: "copy:7200", Advertise: "store0:7200", Domain: "store0",
					Metas: Names(d.Metas), Log: d.logger("copy"),
				})
			})
			incarnations := map[uint64]bool{}
			for range 300 {
				time.Sleep(time.Second)
				for _, record := range d.clusterMap().Stores {
					incarnations[record.Incarnation] = true
				}
			}
			if len(incarnations) > 10 {
				t.Errorf("in five minutes the two restarted each other %d times", len(incarnations)-3)
			}
		})
	})
}
