package sim_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/realmfs/realmfs/internal/lab/sim"
	"github.com/realmfs/realmfs/internal/lab/sim/simdisk"
	"github.com/realmfs/realmfs/internal/realm"
	"github.com/realmfs/realmfs/internal/wire"
	"github.com/realmfs/realmfs/internal/wire/pb"
	"github.com/realmfs/realmfs/internal/wire/roster"
)

// Two crews of three metas. The crew without the timeline is away. A store's disk is replaced
// meanwhile. Files on the other crew's shards are in use, and should get their third copy.
func TestRepairGoesOnForTheShardsThatAreUp(t *testing.T) {
	t.Parallel()
	inFarm(t, sim.Options{Metas: 6, Seats: 3, Shards: 4, Stores: 3}, func(f *farm) {
		fs, latest := f.Connect("render").FS(), f.Router.Cluster()
		first := roster.CrewOf(latest, realm.Timeline)
		working := map[uint32]bool{}
		for i := range 8 {
			dir := fmt.Sprint("/shot", i)
			f.setUp(fs.Mkdir(f.ctx, dir, 0o777))
			f.setUp(fs.WriteFile(f.ctx, dir+"/frame", noise(byte(i), 1000)))
		}
		for shard := uint32(1); shard <= latest.Shards; shard++ {
			working[shard] = roster.CrewOf(latest, realm.Shard(shard)) == first
		}
		f.setUp(f.awaitHealth(time.Minute))
		held := func() (count int) {
			for _, group := range f.clusterMap().Groups {
				page, err := wire.Inventory.Call(f.ctx, f.Router.Node, "store0:7200", &pb.InventoryRequest{Group: group.Id})
				f.setUp(err)
				for _, version := range page.Versions {
					if working[version.Shard] {
						count++
					}
				}
			}
			return count
		}
		before := held()
		if before == 0 {
			t.Fatal("no file is on a shard of the timeline's crew")
		}
		for _, meta := range f.Metas {
			if crew, _ := roster.Seat(latest, meta.Name); crew != first {
				meta.Kill()
			}
		}
		f.Stores[0].SwapDisk(simdisk.New(sim.DiskCapacity))
		f.Stores[0].Start()
		time.Sleep(20 * time.Minute)
		if now := held(); now < before {
			t.Errorf("shards that are up: %v; after 20 minutes the new disk has %d of their %d versions", working, now, before)
		}
	})
}
