//go:build knownbugs

package sim_test

import (
	"context"
	"log/slog"
	"sync"
	"testing"
	"time"

	"github.com/realmfs/realmfs/internal/lab/known"
	"github.com/realmfs/realmfs/internal/lab/sim"
	"github.com/realmfs/realmfs/internal/store"
)

// The disk of one of three stores dies. The disk of another ends up in its place, as when bays or
// mount points are mixed up. Two disks are left, so nothing has three copies.
func TestFsckIsNotCleanWithTwoDisks(t *testing.T) {
	t.Parallel()
	known.Bug(t, "store-fsck-counts-one-disk-twice", func(t *testing.T) {
		inFarm(t, sim.Options{Stores: 3}, func(f *farm) {
			f.setUp(f.Connect("render").FS().WriteFile(f.ctx, "/frame", noise(1, 1000)))
			f.setUp(f.awaitHealth(time.Minute))
			f.Stores[0].Stop()
			f.Stores[1].Kill()
			ctx, cancel := context.WithCancel(f.ctx)
			var running sync.WaitGroup
			defer running.Wait()
			defer cancel()
			running.Go(func() {
				_ = store.Run(ctx, store.Config{
					Network: f.Net.Node("store1"), FS: f.Stores[0].Disk(), Dir: "/data", Listen: "store1:7200", Domain: "store1",
					Metas: sim.Names(f.Metas), Log: slog.New(slog.DiscardHandler),
				})
			})
			time.Sleep(3 * time.Minute)
			if report := f.fsck(); report.Clean {
				t.Errorf("with two disks, fsck is clean and counts %d copies of %d version; status says %q", report.Copies, report.Versions, f.status().Problems)
			}
		})
	})
}
