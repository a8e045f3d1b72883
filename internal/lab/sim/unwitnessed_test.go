package sim

import (
	"context"
	"testing"
	"time"

	"github.com/realmfs/realmfs/internal/admin"
	"github.com/realmfs/realmfs/internal/wire"
)

// Everything crashes right after a save, before any store has heard of its commit.
func TestStoresDeleteNothingForDisksThatAreAMomentOld(t *testing.T) {
	t.Parallel()
	directed(t, Options{}, func(ctx context.Context, c *Cluster, must func(error)) {
		fs := c.Connect("render").FS()
		must(frames(ctx, fs, "/old", 1))
		time.Sleep(5 * time.Second)
		c.dropCalls(wire.Report.ID, wire.Notify.ID, wire.Judge.ID)
		old := c.backUp(0)
		must(frames(ctx, fs, "/new", 1))
		current := c.backUp(0)
		c.Net.Isolate("render")
		for _, store := range c.Stores {
			store.Kill()
		}
		old.startAll()
		c.Net.SetHook(nil)
		for _, store := range c.Stores {
			store.Start()
		}
		time.Sleep(2 * time.Minute)
		status := func() *admin.Report {
			report, err := admin.Status(ctx, c.Net.Node("operator"), admin.Target{Metas: Names(c.Metas)})
			must(err)
			return report
		}
		without := status()
		if without.TrashBytes == 0 {
			t.Error("the status shows no trash")
		}

		current.startAll()
		time.Sleep(15 * time.Second)
		limited, cancel := context.WithTimeout(ctx, time.Minute)
		defer cancel()
		must(holdsFrames(limited, c.Connect("viewer").FS(), "/new", 1))
		must(Await(limited, c.Healthy))
		if with := status(); with.TrashBytes != 0 || with.StoredBytes != 2*without.StoredBytes {
			t.Errorf("%d bytes are stored and %d in the trash, where one frame of two took %d", with.StoredBytes, with.TrashBytes, without.StoredBytes)
		}
	})
}
