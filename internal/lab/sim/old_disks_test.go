package sim

import (
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"testing"
	"time"

	"github.com/realmfs/realmfs/client"
	"github.com/realmfs/realmfs/internal/admin"
	"github.com/realmfs/realmfs/internal/lab/sim/simnet"
	"github.com/realmfs/realmfs/internal/wire"
)

// startAll starts the whole crew on its old disks. Its members agree, so nobody has to force it.
func (b *backup) startAll() {
	for i, server := range b.crew {
		server.SwapDisk(b.disks[i].Copy())
	}
	for _, server := range b.crew {
		server.Start()
	}
}

// dropCalls loses every call of some methods, until the next hook is set.
func (c *Cluster) dropCalls(methods ...uint16) {
	c.Net.SetHook(func(call simnet.Call) simnet.Fate {
		return simnet.Fate{DropRequest: slices.Contains(methods, call.Request.Method)}
	})
}

func TestStoresDeleteNothingForMetasOnOldDisks(t *testing.T) {
	for _, storesRestart := range []bool{false, true} {
		t.Run(fmt.Sprint("storesRestart=", storesRestart), func(t *testing.T) {
			directed(t, Options{}, func(ctx context.Context, c *Cluster, must func(error)) {
				fs := c.Connect("render").FS()
				must(frames(ctx, fs, "/old", 5))
				old := c.backUp(0)
				must(frames(ctx, fs, "/new", 5)) // No event of the timeline tells of these.
				time.Sleep(5 * time.Second)
				current := c.backUp(0)
				c.Net.Isolate("render")

				if storesRestart {
					for _, store := range c.Stores {
						store.Kill()
						store.Start()
					}
				}
				old.startAll()
				time.Sleep(2 * time.Minute) // The session is fenced, and every store reconciles.
				if status, err := c.status(ctx); err != nil || status.Healthy {
					t.Errorf("the cluster is healthy on old disks (%v)", err)
				}

				current.startAll()
				time.Sleep(15 * time.Second)
				viewer := c.Connect("viewer").FS()
				must(errors.Join(holdsFrames(ctx, viewer, "/old", 5), holdsFrames(ctx, viewer, "/new", 5), c.acceptRecovery(ctx)))
				must(Await(ctx, c.Tidy))
			})
		})
	}
}

func TestNewEventsDoNotHideThoseThatTheTimelineHasLost(t *testing.T) {
	// The stores are late with their word, or with its confirmation.
	for _, late := range []uint16{wire.Report.ID, wire.Witness.ID} {
		directed(t, Options{Shards: 1}, func(ctx context.Context, c *Cluster, must func(error)) {
			fs := c.Connect("render").FS()
			old := c.backUp(0)
			must(fs.Mkdir(ctx, "/shot", 0o755))
			time.Sleep(5 * time.Second)
			c.Net.Isolate("render")

			c.dropCalls(late)
			old.startAll()
			newcomer := c.Connect("newcomer").FS()
			for i := range 10 {
				must(newcomer.Mkdir(ctx, fmt.Sprint("/new", i), 0o755))
			}
			c.Net.SetHook(nil)
			_, err := c.awaitRecovery(ctx)
			must(err)
		})
	}
}

// Only the client that made the lost file knows of it.
func TestAWriteToALostFileReachesNoOther(t *testing.T) {
	directed(t, Options{}, func(ctx context.Context, c *Cluster, must func(error)) {
		fs, other := c.Connect("render").FS(), c.Connect("other").FS()
		time.Sleep(5 * time.Second)
		old := c.backUp(0)
		c.dropCalls(wire.Report.ID, wire.Notify.ID, wire.Judge.ID)
		must(fs.WriteFile(ctx, "/mine", nil))
		mine, err := fs.Open(ctx, "/mine", os.O_RDWR, 0)
		must(err)
		c.Net.Pause("render")
		old.startAll()
		must(other.WriteFile(ctx, "/theirs", nil))
		c.Net.Resume("render")

		if _, err = mine.WriteAt(ctx, []byte("XX"), 0); err == nil {
			err = mine.Close(ctx)
		}
		if err == nil {
			t.Error("a write to the file that was lost has been confirmed")
		}
		c.Net.SetHook(nil)
		must(holds(ctx, c.Connect("viewer").FS(), "/theirs", ""))
		_, err = c.awaitRecovery(ctx)
		must(err)
	})
}

// Only the timeline knows how far the shard was, and it has been restarted since.
func TestAShardOnOldDisksAppliesNoSnapshotAgain(t *testing.T) {
	directed(t, twoCrews, func(ctx context.Context, c *Cluster, must func(error)) {
		fs := c.Connect("render").FS()
		must(errors.Join(frames(ctx, fs, "/old", 2), fs.Mkdir(ctx, "/.snap/whole", 0o755)))
		old := c.backUp(1)
		c.dropCalls(wire.Notify.ID, wire.Judge.ID)
		must(errors.Join(frames(ctx, fs, "/frame", 4), fs.Mkdir(ctx, "/.snap/review", 0o755)))
		c.Net.Isolate("render")
		for _, server := range c.Metas {
			server.Kill()
		}
		for _, server := range c.Metas[:3] {
			server.Start()
		}
		old.startAll()
		time.Sleep(10 * time.Second)

		viewer := c.Connect("viewer").FS()
		if names, err := viewer.ReadDir(ctx, "/.snap/review"); err == nil {
			t.Errorf("the snapshot held 6 frames, and now holds %d", len(names))
		}
		must(holds(ctx, viewer, "/.snap/whole/old1", "/old1"))
	})
}

func TestAScheduleTradesNoSnapshotForOneThatARecoveryDeletes(t *testing.T) {
	directed(t, twoCrews, func(ctx context.Context, c *Cluster, must func(error)) {
		supervisor := c.Connect("supervisor")
		fs := supervisor.FS()
		must(errors.Join(fs.MkdirAll(ctx, "/shot/take", 0o755), frames(ctx, fs, "/shot/take/", 3)))
		shot, err := fs.Resolve(ctx, "/shot")
		must(err)
		_, err = supervisor.AddSchedule(ctx, shot, client.Schedule{Every: 10 * time.Second, Last: 5})
		must(err)
		time.Sleep(time.Minute)

		// The crew waits for six periods. Two of its members still have their latest disks.
		for _, server := range c.Metas[3:] {
			server.Kill()
		}
		time.Sleep(time.Minute)
		c.Metas[4].Start()
		c.Metas[5].Start()
		must(Await(ctx, func(ctx context.Context) error {
			_, err := admin.ForceRecovery(ctx, c.Net.Node("operator"), c.Metas[4].Name, true)
			return err
		}))
		time.Sleep(3 * time.Second)

		after, err := c.Connect("viewer").FS().ReadDir(ctx, "/shot/.snap")
		if must(err); len(after) < 5 {
			t.Errorf("the schedule keeps the last 5 snapshots, and %d are left", len(after))
		}
	})
}
