package sim

import (
	"context"
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/realmfs/realmfs/internal/admin"
	"github.com/realmfs/realmfs/internal/lab/sim/simdisk"
	"github.com/realmfs/realmfs/internal/lab/sim/simnet"
)

// upsetBesideALostMeta has meta0 lose its disk, with a spare up. Ten seconds later the other two are disturbed,
// but keep their disks, and meta0's machine comes back.
func upsetBesideALostMeta(t *testing.T, loss, upset string) {
	directed(t, Options{Metas: 4, Joiners: 1, ReplaceAfter: time.Minute, HandOverLimit: 2 * time.Second}, func(ctx context.Context, c *Cluster, must func(error)) {
		disk := c.Metas[0].Disk().Copy()
		if loss != "back old" {
			disk = simdisk.New(DiskCapacity)
		}
		fs := c.Connect("render").FS()
		must(frames(ctx, fs, "/before", 10))
		c.Metas[0].SwapDisk(disk)
		time.Sleep(10 * time.Second)
		must(frames(ctx, fs, "/after", 10))
		if upset == "power cut" {
			c.Metas[1].CutPower(1)
			c.Metas[2].CutPower(1)
		} else {
			c.Metas[1].Stop()
		}
		c.Metas[1].Start()
		c.Metas[2].Start()
		c.Metas[0].Start()

		limited, cancel := context.WithTimeout(ctx, 4*time.Minute)
		defer cancel()
		if err := frames(limited, fs, "/new", 1); err != nil {
			t.Error("two metas and a spare are up, and nothing could be saved for four minutes")
			return
		}
		viewer := c.Connect("viewer").FS()
		must(holdsFrames(ctx, viewer, "/before", 10))
		must(holdsFrames(ctx, viewer, "/after", 10))
	})
}

func TestNoOperatorIsNeededIfALostMetaComesBack(t *testing.T) {
	t.Parallel()
	for _, loss := range []string{"back empty", "back old"} {
		for _, upset := range []string{"one restarts cleanly", "power cut"} {
			t.Run(loss+", "+upset, func(t *testing.T) { upsetBesideALostMeta(t, loss, upset) })
		}
	}
}

// A meta that restarts cannot tell its disk from an old copy, so it must wait. An operator who can tell starts an empty third.
func TestARestartBesideALostMetaWaitsForAnEmptyOne(t *testing.T) {
	t.Parallel()
	for restarted := 1; restarted <= 2; restarted++ {
		inWarehouse(t, Options{Shards: 1}, func(w *warehouse) {
			w.Metas[0].SwapDisk(simdisk.New(DiskCapacity))
			time.Sleep(10 * time.Second)
			w.must(frames(w.ctx, w.fs, "/after", 10))
			for _, server := range w.Metas[1:][:restarted] {
				server.CutPower(1)
				server.Start()
			}
			time.Sleep(time.Minute)
			w.wantTrouble("there is no leader of the timeline")
			w.wantTrouble("start an empty meta node at meta0")
			w.Metas[0].Start()
			w.await(time.Minute, w.healthy)
			w.must(holdsFrames(w.ctx, w.Connect("viewer").FS(), "/after", 10))
			w.must(frames(w.ctx, w.fs, "/later", 1))
			if recovery := w.status().Recovery; recovery != nil {
				t.Errorf("that has ended every session: %+v", recovery)
			}
		})
	}
}

// Meta0 is dead, and meta1 and meta2 work with three new stores. Those stores and meta2 are cut off and keep running, while
// an operator forces meta0 and meta1 on disks that know none of the new stores. Later meta1 returns to meta2 on the disk that it had.
// The five see exactly what they would after a plain restart of meta1, so no rule may let them serve.
func TestARestartBesideALostMetaLooksLikeAnUndoneRecovery(t *testing.T) {
	t.Parallel()
	inWarehouse(t, Options{Shards: 1, Stores: 3}, func(w *warehouse) {
		setApart := func(names ...string) {
			w.Net.SetHook(func(call simnet.Call) simnet.Fate {
				return simnet.Fate{DropRequest: slices.Contains(names, call.From) != slices.Contains(names, call.To)}
			})
		}
		early, firstStores := w.backUp(0), w.Stores
		for range 3 {
			w.addStore()
		}
		time.Sleep(10 * time.Second)
		for _, server := range append([]*Server{w.Metas[0]}, firstStores...) {
			server.Kill()
		}
		time.Sleep(20 * time.Second)
		w.Metas[1].Kill()
		latest := w.Metas[1].Disk().Copy()

		abandoned := []string{"meta2", "store3", "store4", "store5"}
		setApart(abandoned...)
		w.Metas[0].SwapDisk(early.disks[0])
		w.Metas[1].SwapDisk(early.disks[1])
		for _, server := range append([]*Server{w.Metas[0], w.Metas[1]}, firstStores...) {
			server.Start()
		}
		w.await(time.Minute, func(ctx context.Context) error {
			_, err := admin.ForceRecovery(ctx, w.Net.Node("operator"), "meta1", true)
			return err
		})
		_, err := w.awaitRecovery(w.ctx)
		w.must(err)
		w.must(w.Connect("saver").FS().Mkdir(w.ctx, "/confirmed", 0o755))

		w.Metas[1].SwapDisk(latest)
		setApart(append(abandoned, "meta1", "viewer", "operator")...)
		w.Metas[1].Start()
		limited, cancel := context.WithTimeout(w.ctx, 30*time.Second)
		defer cancel()
		if viewer, err := w.Dial(limited, "viewer"); err == nil {
			_, err := viewer.FS().Stat(limited, "/confirmed")
			t.Fatalf("the ended era is served, and a confirmed directory gives: %v", err)
		} else if !errors.Is(limited.Err(), context.DeadlineExceeded) {
			t.Fatal(err)
		}
		w.wantTrouble("is recovering, and awaits an answer from meta0")
		w.Net.SetHook(nil)
	})
}
