package sim

import (
	"context"
	"testing"
	"time"

	"github.com/realmfs/realmfs/internal/lab/known"
	"github.com/realmfs/realmfs/internal/wire"
)

// Everything crashes right after a save, before any store has heard of its commit.
func TestStoresDeleteNothingForDisksThatAreAMomentOld(t *testing.T) {
	t.Parallel()
	known.Bug(t, "raft-old-disks-make-stores-delete", func(t *testing.T) {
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

			current.startAll()
			time.Sleep(15 * time.Second)
			limited, cancel := context.WithTimeout(ctx, time.Minute)
			defer cancel()
			must(holdsFrames(limited, c.Connect("viewer").FS(), "/new", 1))
		})
	})
}
