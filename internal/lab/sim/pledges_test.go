package sim

import (
	"context"
	"errors"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/realmfs/realmfs/internal/admin"
	"github.com/realmfs/realmfs/internal/lab/sim/simnet"
	"github.com/realmfs/realmfs/internal/wire"
)

// TestPledges is TestFaults with metas that restart, also on old disks, while another has been away for long enough that they have pledged.
func TestPledges(t *testing.T) {
	forSeeds(t, 1, func(t *trial) error {
		f := newFarm(t, func(f *farm, options *Options) {
			f.gentle, f.pledging = false, true
			options.Metas = pick(f.random, 3, 3, 6)
		})
		return f.runPhases(f.build, f.work, f.judge, f.fsck, f.demolish)
	})
}

// restartBesideAbsence may let the absent meta work with one other for a while, which that one then forgets.
func (f *fault) restartBesideAbsence(ctx context.Context) {
	crew := slices.Clone(f.Metas[3*f.random.IntN(len(f.Metas)/3):][:3])
	f.random.Shuffle(len(crew), func(i, j int) { crew[i], crew[j] = crew[j], crew[i] })
	absent, victim, keeper := crew[0], crew[1], crew[2]
	pause := func(server *Server, least time.Duration) {
		f.Net.Pause(server.Name)
		f.last(ctx, least+upTo(f.random, 3*time.Second), server.Name)
	}
	pause(absent, 3*time.Second)
	old := pick(f.random, victim.Disk(), f.backups[victim]).Copy()
	old.SetCapacity(DiskCapacity)
	if f.random.IntN(2) == 0 {
		f.Net.Pause(keeper.Name)
		f.Net.Resume(absent.Name)
		pause(keeper, 2*time.Second)
		f.Net.Pause(absent.Name)
		f.Net.Resume(keeper.Name)
	}
	if f.random.IntN(3) == 0 {
		victim.CutPower(f.someLoss())
		victim.Start()
	} else {
		f.destroy(ctx, victim, func() { victim.SwapDisk(old) })
	}
	f.last(ctx, upTo(f.random, 3*time.Second), victim.Name)
	f.Net.Resume(absent.Name)
}

// The timeline is the first crew's, so the second must ask it who has the seats.
func TestEveryCrewRestartsInTurnBesideADeadMeta(t *testing.T) {
	t.Parallel()
	directed(t, Options{Metas: 6, Shards: 1}, func(ctx context.Context, c *Cluster, must func(error)) {
		fs := c.Connect("render").FS()
		old := []*backup{c.backUp(0), c.backUp(1)}
		c.Metas[0].Kill()
		c.Metas[3].Kill()
		for _, k := range []int{1, 4, 2, 5} {
			time.Sleep(10 * time.Second)
			prefix := "/" + c.Metas[k].Name
			must(frames(ctx, fs, prefix, 3))
			c.Metas[k].SwapDisk(old[k/3].disks[k%3])
			c.Metas[k].Start()
			must(holdsFrames(ctx, c.Connect("viewer"+prefix).FS(), prefix, 3))
		}
	})
}

// Meta2 keeps a pledge of meta1, and runs on while it is abandoned. The stores are cut off with it, so they hear of nothing
// by themselves. Once the new era serves, meta1 returns to meta2 on a disk of the ended one.
func TestAPledgeDoesNotOutlastAForcedRecovery(t *testing.T) {
	t.Parallel()
	for _, reached := range []string{"store", "meta2"} {
		inWarehouse(t, Options{Shards: 1}, func(w *warehouse) {
			absent, forced, abandoned := w.Metas[0], w.Metas[1], w.Metas[2]
			absent.Kill()
			time.Sleep(10 * time.Second)
			forced.Kill()
			old := forced.Disk().Copy()
			var mended atomic.Bool
			w.Net.SetHook(func(call simnet.Call) simnet.Fate {
				apart := func(node string) bool { return node == abandoned.Name || strings.HasPrefix(node, "store") }
				passes := mended.Load() && call.Request.Method == wire.VoidPledges.ID && strings.HasPrefix(call.To, reached)
				return simnet.Fate{DropRequest: apart(call.From) != apart(call.To) && !passes}
			})
			absent.Start()
			forced.Start()
			w.await(time.Minute, func(ctx context.Context) error {
				_, err := admin.ForceRecovery(ctx, w.Net.Node("operator"), forced.Name, true)
				return err
			})
			time.Sleep(20 * time.Second)
			w.wantTrouble("or else from a meta node at meta2")
			mended.Store(true)
			w.await(time.Minute, func(context.Context) error {
				if recovery := w.status().Recovery; recovery == nil || !recovery.Over {
					return errors.New("the new era does not serve yet")
				}
				return nil
			})

			absent.Kill()
			forced.SwapDisk(old)
			w.Net.SetHook(nil)
			forced.Start()
			time.Sleep(20 * time.Second)
			w.wantTrouble("is recovering, and awaits an answer from meta0")
		})
	}
}
