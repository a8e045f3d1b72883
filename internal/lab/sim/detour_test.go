package sim

import (
	"context"
	"sync/atomic"
	"testing"
	"time"

	"github.com/realmfs/realmfs/internal/lab/sim/simnet"
	"github.com/realmfs/realmfs/internal/realm"
	"github.com/realmfs/realmfs/internal/wire"
)

// Dead stores refuse at once, so rounds follow each other quickly. With a detour
// after each, every client would connect to every store before the map tells of the deaths.
func TestAReaderWhoseGroupHasJustDiedTriesFewOtherStores(t *testing.T) {
	directed(t, Options{Shards: 1, Stores: 5}, func(ctx context.Context, c *Cluster, _ func(error)) {
		job := newHotJob(ctx, t, c, 1, 1, 4<<10)
		var detours atomic.Int32
		c.Net.SetHook(func(call simnet.Call) simnet.Fate {
			if _, ok := isProxyRead(call); ok {
				detours.Add(1)
			}
			return simnet.Fate{}
		})
		for _, store := range c.Stores {
			store.Kill()
		}
		soon, cancel := context.WithTimeout(ctx, 3*time.Second)
		defer cancel()
		if _, err := job.readers[0].FS().ReadFile(soon, "0"); err == nil || detours.Load() > 4 {
			t.Errorf("the read ended with %v, after asking %d proxies", err, detours.Load())
		}
	})
}

func TestADetourWaitsForBytesOnASlowLink(t *testing.T) {
	directed(t, Options{Shards: 1, Stores: 3}, func(ctx context.Context, c *Cluster, _ func(error)) {
		job := newHotJob(ctx, t, c, 1, 1, realm.ObjectSize)
		c.Net.SetHook(func(call simnet.Call) simnet.Fate {
			_, ok := isProxyRead(call)
			return simnet.Fate{DropRequest: call.From == "render0" && call.Request.Method == wire.Read.ID && !ok}
		})
		c.Net.Throttle("render0", realm.ObjectSize/4)
		soon, cancel := context.WithTimeout(ctx, time.Minute)
		defer cancel()
		job.run(soon)
	})
}
