package sim

import (
	"context"
	"sync/atomic"
	"testing"
	"time"

	"github.com/realmfs/realmfs/internal/admin"
	"github.com/realmfs/realmfs/internal/lab/sim/simdisk"
	"github.com/realmfs/realmfs/internal/lab/sim/simnet"
	"github.com/realmfs/realmfs/internal/level"
	"github.com/realmfs/realmfs/internal/meta/kv"
	"github.com/realmfs/realmfs/internal/store"
	"github.com/realmfs/realmfs/internal/wire"
	"github.com/realmfs/realmfs/internal/wire/pb"
)

func TestAStoreThatStartsAgainByItselfKnowsTheNewMetas(t *testing.T) {
	t.Parallel()
	directed(t, Options{Metas: 4, Joiners: 1, Shards: 1}, func(ctx context.Context, c *Cluster, must func(error)) {
		late, given := c.Stores[3], c.Metas[0]
		late.Kill()
		late.run = func(ctx context.Context, name string, network wire.Network, disk *simdisk.Disk) error {
			return store.Run(ctx, store.Config{Network: network, FS: disk, Dir: "/data", Listen: name + ":7200", Domain: name, Metas: []string{given.Name}, Log: c.logger(name)})
		}
		late.Start()
		must(Await(ctx, c.Healthy))
		must(admin.DrainMeta(ctx, c.Net.Node("operator"), Names(c.Metas), given.Name, false))
		given.Kill()

		// It is away for so long that it must join again.
		var joins atomic.Int32
		c.Net.SetHook(func(call simnet.Call) simnet.Fate {
			if call.From == late.Name && call.Request.Method == wire.Join.ID {
				joins.Add(1)
			}
			return simnet.Fate{}
		})
		c.Net.Partition([]string{late.Name}, Names(c.Metas))
		time.Sleep(90 * time.Second)
		c.Net.Heal()
		for joins.Load() == 0 {
			must(wire.Sleep(ctx, time.Second))
		}
	})
}

func TestAStoreOutwaitsMetasThatAreBelowItsLevel(t *testing.T) {
	t.Parallel()
	directed(t, Options{Shards: 1}, func(ctx context.Context, c *Cluster, must func(error)) {
		var joins atomic.Int32
		c.Net.SetHook(func(call simnet.Call) (fate simnet.Fate) {
			if call.Request.Method == wire.Join.ID {
				joins.Add(1)
				request := kv.Decode[pb.JoinRequest](call.Request.Message)
				request.Era++
				request.Note = &pb.StoreNote{Cluster: c.Router.Cluster().Id, Levels: &pb.Levels{Servers: int32(level.Highest + 1)}}
				fate.Message = kv.Encode(nil, request)
			}
			return fate
		})
		c.Stores[0].Kill()
		c.Stores[0].Start() // The test fails if it stops by itself.
		for joins.Load() < 10 {
			must(wire.Sleep(ctx, time.Second))
		}
		c.Net.SetHook(nil)
		must(Await(ctx, c.Healthy))
	})
}
