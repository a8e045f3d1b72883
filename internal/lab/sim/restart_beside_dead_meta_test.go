package sim

import (
	"context"
	"testing"
	"time"

	"github.com/realmfs/realmfs/internal/lab/sim/simdisk"
)

// upsetBesideALostMeta has meta0 lose its disk, with a spare up. Ten seconds later the other two are disturbed,
// but keep their disks. The cases in which meta0's machine comes back are the control.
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
		if loss != "gone" {
			c.Metas[0].Start()
		}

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

func TestRestartBesideALostMetaNeedsNoOperator(t *testing.T) {
	t.Parallel()
	upsetBesideALostMeta(t, "gone", "one restarts cleanly")
}

// Two metas that both restart cannot tell their disks from old copies, so they must wait. An operator who can tell starts an empty third.
func TestAfterAPowerCutBesideALostMetaStatusAdvisesAnEmptyOne(t *testing.T) {
	t.Parallel()
	inWarehouse(t, Options{Shards: 1}, func(w *warehouse) {
		w.Metas[0].SwapDisk(simdisk.New(DiskCapacity))
		time.Sleep(10 * time.Second)
		w.must(frames(w.ctx, w.fs, "/after", 10))
		w.Metas[1].CutPower(1)
		w.Metas[2].CutPower(1)
		w.Metas[1].Start()
		w.Metas[2].Start()
		time.Sleep(30 * time.Second)
		w.wantTrouble("there is no leader of the timeline")
		w.wantTrouble("start an empty meta node at meta0")
		w.Metas[0].Start()
		w.await(time.Minute, w.healthy)
		w.must(holdsFrames(w.ctx, w.Connect("viewer").FS(), "/after", 10))
		if recovery := w.status().Recovery; recovery != nil {
			t.Errorf("that has ended every session: %+v", recovery)
		}
	})
}
