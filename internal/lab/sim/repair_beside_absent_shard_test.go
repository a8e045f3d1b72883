package sim

import (
	"fmt"
	"testing"
	"time"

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
	inDepot(t, Options{Metas: 6, Seats: 3, Shards: 4, Stores: 3}, func(d *depot) {
		fs, latest := d.Connect("render").FS(), d.Router.Cluster()
		first := roster.CrewOf(latest, realm.Timeline)
		working := map[uint32]bool{}
		for i := range 8 {
			dir := fmt.Sprint("/shot", i)
			d.setUp(fs.Mkdir(d.ctx, dir, 0o777))
			d.setUp(fs.WriteFile(d.ctx, dir+"/frame", randomBytes(byte(i), 1000)))
		}
		for shard := uint32(1); shard <= latest.Shards; shard++ {
			working[shard] = roster.CrewOf(latest, realm.Shard(shard)) == first
		}
		d.setUp(d.awaitHealth(time.Minute))
		held := func() (count int) {
			for _, group := range d.clusterMap().Groups {
				page, err := wire.Inventory.Call(d.ctx, d.Router.Node, "store0:7200", &pb.InventoryRequest{Group: group.Id})
				d.setUp(err)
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
		for _, meta := range d.Metas {
			if crew, _ := roster.Seat(latest, meta.Name); crew != first {
				meta.Kill()
			}
		}
		d.Stores[0].SwapDisk(simdisk.New(DiskCapacity))
		d.Stores[0].Start()
		time.Sleep(20 * time.Minute)
		if now := held(); now < before {
			t.Errorf("shards that are up: %v; after 20 minutes the new disk has %d of their %d versions", working, now, before)
		}
	})
}
