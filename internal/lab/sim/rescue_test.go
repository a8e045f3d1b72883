package sim

import (
	"context"
	"errors"
	"slices"
	"sync/atomic"
	"testing"

	"github.com/realmfs/realmfs/client"
	"github.com/realmfs/realmfs/internal/admin"
	"github.com/realmfs/realmfs/internal/lab/sim/simnet"
	"github.com/realmfs/realmfs/internal/wire"
)

// The crews that knew of the deletion go back one after the other.
func TestARecoveryPassesOnThatARescueWasDeleted(t *testing.T) {
	onEitherCrew(t, func(t *testing.T, ctx context.Context, c *Cluster, must func(error), crew int) {
		shot, err := newSpreadShot(ctx, c.Connect("render"), "/shot")
		must(err)
		old := c.backUp(1)
		must(errors.Join(shot.rollBack(ctx, client.RestoreOptions{}), shot.write(ctx, "frame", "later"), old.restore(ctx)))
		recovery, err := c.awaitRecovery(ctx)
		must(errors.Join(err, c.acceptRecovery(ctx)))

		backups := []*backup{c.backUp(crew), c.backUp(1 - crew)}
		fs := c.Connect("operator's mount").FS()
		must(fs.Rmdir(ctx, "/shot/.snap/"+recovery.Stopped[0].Undo))
		for range 600 { // The timeline forgets the event.
			must(errors.Join(fs.Mkdir(ctx, "/scratch", 0o755), fs.Rmdir(ctx, "/scratch")))
		}
		must(Await(ctx, c.Tidy))
		for _, old := range backups {
			must(old.restore(ctx))
			_, err = c.awaitRecovery(ctx)
			must(errors.Join(err, c.acceptRecovery(ctx)))
		}

		viewer := c.Connect("viewer").FS()
		snapshots, err := viewer.ReadDir(ctx, "/shot/.snap")
		must(err)
		for _, snapshot := range snapshots {
			if snapshot.Name != "good" {
				at := "/shot/.snap/" + snapshot.Name
				t.Errorf("%s is there, and its frames give %v and %v", at, holds(ctx, viewer, at+"/frame", "later"), holds(ctx, viewer, at+"/take/frame", "later"))
			}
		}
	})
}

func TestARecoveryThatBeginsAgainNamesTheSnapshotWithTheLaterSaves(t *testing.T) {
	directed(t, twoCrews, func(ctx context.Context, c *Cluster, must func(error)) {
		shot, err := newSpreadShot(ctx, c.Connect("render"), "/shot")
		must(err)
		old := c.backUp(1)
		must(errors.Join(shot.rollBack(ctx, client.RestoreOptions{}), shot.write(ctx, "later", "later")))

		must(c.recoverTwice(ctx, old.restore, 1))
		recovery, err := c.awaitRecovery(ctx)
		must(err)
		viewer := c.Connect("viewer").FS()
		must(shot.isGood(ctx, viewer))
		hasIt := func(job admin.RestoreReport) bool {
			return job.Undo != "" && hasBelow(ctx, viewer, "/shot/.snap/"+job.Undo, "later")
		}
		if !slices.ContainsFunc(recovery.Stopped, hasIt) {
			t.Errorf("status names no snapshot with the later save (is it in any: %v): %+v", hasBelow(ctx, viewer, "/shot/.snap", "later"), recovery.Stopped)
		}
	})
}

// Somebody rolls back to a rescue, for the later saves. Then a crew goes back to before the rescue.
func TestARecoveryRepeatsNoRollbackToTheRemainsOfARescue(t *testing.T) {
	onEitherCrew(t, func(t *testing.T, ctx context.Context, c *Cluster, must func(error), crew int) {
		shot, err := newSpreadShot(ctx, c.Connect("render"), "/shot")
		must(err)
		old := c.backUp(crew)
		must(errors.Join(shot.rollBack(ctx, client.RestoreOptions{}), shot.write(ctx, "later", "later"), old.restore(ctx)))
		recovery, err := c.awaitRecovery(ctx)
		must(err)

		painter := c.Connect("painter")
		must(painter.FS().WriteFile(ctx, "/beside", []byte("beside"))) // So a store has joined the era.
		snapshots, err := painter.Snapshots(ctx, shot.dir)
		must(err)
		rescue := slices.IndexFunc(snapshots, func(s client.Snapshot) bool { return s.Name == recovery.Stopped[0].Undo })
		_, err = painter.Rollback(ctx, client.Place{Dir: shot.dir}, snapshots[rescue], client.RestoreOptions{})
		must(errors.Join(err, old.restore(ctx)))
		recovery, err = c.awaitRecovery(ctx)
		must(err)
		if last := recovery.Stopped[len(recovery.Stopped)-1]; last.Undo != "" {
			t.Errorf("status says that it has been repeated: %+v", last)
		}
		must(shot.isGood(ctx, c.Connect("viewer").FS())) // The first rollback has been.
	})
}

// The recovery begins again once it has renamed the rescue, and has repeated the first rollback. Nobody
// has forced the crew, so a shard of the timeline's own does not know that it has gone back.
func TestARecoveryThatBeginsAgainRepeatsNoRollbackToRemains(t *testing.T) {
	onEitherCrew(t, func(t *testing.T, ctx context.Context, c *Cluster, must func(error), crew int) {
		shot, err := newSpreadShot(ctx, c.Connect("render"), "/shot")
		must(err)
		old := c.backUp(crew)
		must(errors.Join(shot.rollBack(ctx, client.RestoreOptions{}), shot.write(ctx, "later", "later"), old.restore(ctx)))
		recovery, err := c.awaitRecovery(ctx)
		must(err)

		painter := c.Connect("painter")
		must(painter.FS().WriteFile(ctx, "/beside", []byte("beside"))) // So a store has joined the era.
		rescue, err := painter.FindSnapshot(ctx, shot.dir, recovery.Stopped[0].Undo)
		must(err)
		_, err = painter.Rollback(ctx, client.Place{Dir: shot.dir}, rescue, client.RestoreOptions{})
		must(err)
		c.Net.Isolate("render")
		c.Net.Isolate("painter")
		must(c.recoverTwice(ctx, func(context.Context) error { old.startAll(); return nil }, 1-crew))
		recovery, err = c.awaitRecovery(ctx)
		must(errors.Join(err, shot.isGood(ctx, c.Connect("viewer").FS())))
		if !slices.ContainsFunc(recovery.Stopped, func(job admin.RestoreReport) bool { return job.Undo == "" }) {
			t.Errorf("status says that all have been repeated: %+v", recovery.Stopped)
		}
	})
}

// recoverTwice puts old disks back, and forces a crew again just after the recovery has repeated a rollback.
func (c *Cluster) recoverTwice(ctx context.Context, putBack func(context.Context) error, crew int) error {
	// The comparison that follows the repeat gets no answer.
	var edited, repeated atomic.Bool
	c.Net.SetHook(func(call simnet.Call) simnet.Fate {
		if call.Request.Method == wire.Edits.ID {
			edited.Store(true)
		}
		if call.Request.Method != wire.Survey.ID || !edited.Load() {
			return simnet.Fate{}
		}
		repeated.Store(true)
		return simnet.Fate{DropRequest: true}
	})
	defer c.Net.SetHook(nil)
	if err := putBack(ctx); err != nil {
		return err
	}
	err := Await(ctx, func(context.Context) error {
		if !repeated.Load() {
			return errors.New("the rollback has not been repeated")
		}
		return nil
	})
	return errors.Join(err, c.backUp(crew).restore(ctx))
}
