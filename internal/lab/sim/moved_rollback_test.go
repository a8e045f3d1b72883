package sim

import (
	"context"
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/realmfs/realmfs/client"
	"github.com/realmfs/realmfs/internal/realm"
	"github.com/realmfs/realmfs/internal/wire"
)

// onThreeCrews has one shard on each crew. Directories are dealt out to them in turn, so
// the first few that are made decide where a shot lies.
func onThreeCrews(t *testing.T, before int, play func(ctx context.Context, c *Cluster, must func(error), render *client.Client)) {
	directed(t, Options{Metas: 9, Shards: 3}, func(ctx context.Context, c *Cluster, must func(error)) {
		render := c.Connect("render")
		for i := range before {
			must(render.FS().Mkdir(ctx, fmt.Sprint("/other", i), 0o755))
		}
		play(ctx, c, must, render)
	})
}

// showWithShot returns /show, a snapshot of the root in which its shot is good, and the crew of the shot's take.
func showWithShot(ctx context.Context, render *client.Client, must func(error)) (show client.Node, good client.Snapshot, crew int) {
	shot, fs := &spreadShot{render: render, path: "/show/shot"}, render.FS()
	must(errors.Join(fs.MkdirAll(ctx, "/show/shot/take", 0o755), shot.write(ctx, "frame", "good")))
	good, err1 := render.CreateSnapshot(ctx, client.Root, "good", client.SnapshotOptions{})
	show, err2 := fs.Resolve(ctx, "/show")
	take, err3 := fs.Resolve(ctx, "/show/shot/take")
	must(errors.Join(err1, err2, err3, shot.write(ctx, "frame", "bad")))
	return show, good, int(realm.Ino(take.Ino).Shard()) % 3
}

// The loss cuts the take off the shot, so the tree no longer shows that the shot lay on its shard.
func TestARecoveryRepeatsARollbackByNameWhicheverCrewLosesIt(t *testing.T) {
	for _, scene := range []struct{ before, crew int }{{0, 0}, {2, 1}} {
		t.Run(fmt.Sprint("crew=", scene.crew), func(t *testing.T) {
			onThreeCrews(t, scene.before, func(ctx context.Context, c *Cluster, must func(error), render *client.Client) {
				shot := &spreadShot{render: render, path: "/shot"}
				must(errors.Join(render.FS().MkdirAll(ctx, "/shot/take", 0o755), shot.write(ctx, "frame", "good")))
				good, err := render.CreateSnapshot(ctx, client.Root, "good", client.SnapshotOptions{})
				must(errors.Join(err, shot.write(ctx, "frame", "bad")))
				old := c.backUp(scene.crew)
				_, err = render.Rollback(ctx, client.Place{Dir: client.Root, Name: "shot"}, good, client.RestoreOptions{})
				must(errors.Join(err, old.restore(ctx)))
				_, err = c.awaitRecovery(ctx)
				must(errors.Join(err, shot.isGood(ctx, c.Connect("viewer").FS())))
			})
		})
	}
}

// The shot is moved to /final after the restore. Then the crew of its take goes back to before both.
func TestARecoverySetsAsideWhatWasMovedOutOfAHalfDoneRestore(t *testing.T) {
	scenes := map[string]func(context.Context, *client.Client, client.Node, client.Snapshot) error{
		"rollback": func(ctx context.Context, render *client.Client, show client.Node, good client.Snapshot) error {
			_, err := render.Rollback(ctx, client.Place{Dir: show}, good, client.RestoreOptions{})
			return errors.Join(err, render.FS().Rename(ctx, "/show/shot", "/final", 0))
		},
		"rollback by name": func(ctx context.Context, render *client.Client, show client.Node, good client.Snapshot) error {
			_, err := render.Rollback(ctx, client.Place{Dir: show, Name: "shot"}, good, client.RestoreOptions{})
			return errors.Join(err, render.FS().Rename(ctx, "/show/shot", "/final", 0))
		},
		"clone": func(ctx context.Context, render *client.Client, show client.Node, good client.Snapshot) error {
			err := render.Clone(ctx, client.Place{Dir: show}, good, client.Place{Dir: client.Root, Name: "clone"}, client.RestoreOptions{})
			return errors.Join(err, render.FS().Rename(ctx, "/clone/shot", "/final", 0))
		},
	}
	for name, restoreAndMove := range scenes {
		t.Run(name, func(t *testing.T) {
			onThreeCrews(t, 2, func(ctx context.Context, c *Cluster, must func(error), render *client.Client) {
				show, good, crew := showWithShot(ctx, render, must)
				old := c.backUp(crew)
				must(errors.Join(restoreAndMove(ctx, render, show, good), old.restore(ctx)))
				aside := expectSetAside(ctx, c, must, "/final")
				must(holds(ctx, c.Connect("viewer").FS(), aside+"/frame", "good"))
			})
		})
	}
}

// The crew that goes back has the show, but no part of the shot.
func TestARecoveryLeavesAloneWhatWasMovedOutWhole(t *testing.T) {
	onThreeCrews(t, 0, func(ctx context.Context, c *Cluster, must func(error), render *client.Client) {
		show, good, _ := showWithShot(ctx, render, must)
		old := c.backUp(int(realm.Ino(show.Ino).Shard()) % 3)
		_, err := render.Rollback(ctx, client.Place{Dir: show}, good, client.RestoreOptions{})
		must(errors.Join(err, render.FS().Rename(ctx, "/show/shot", "/final", 0), old.restore(ctx)))
		recovery, err := c.awaitRecovery(ctx)
		must(errors.Join(err, (&spreadShot{path: "/final"}).isGood(ctx, c.Connect("viewer").FS())))
		if recovery.StoppedRestores != 1 {
			t.Errorf("status lists %+v", recovery.Stopped)
		}
	})
}

// Both crews of the shot lose the second rollback, which alone is traced. Only one loses the first.
func TestARecoverySetsAsideWhatWasMovedOutOfAnEarlierHalfDoneRollback(t *testing.T) {
	onThreeCrews(t, 2, func(ctx context.Context, c *Cluster, must func(error), render *client.Client) {
		show, good, crew := showWithShot(ctx, render, must)
		shot, err := render.FS().Resolve(ctx, "/show/shot")
		must(err)
		older := c.backUp(crew)
		_, err = render.Rollback(ctx, client.Place{Dir: show}, good, client.RestoreOptions{})
		must(err)
		old := c.backUp(int(realm.Ino(shot.Ino).Shard()) % 3)
		_, err = render.Rollback(ctx, client.Place{Dir: show}, good, client.RestoreOptions{})
		must(errors.Join(err, render.FS().Rename(ctx, "/show/shot", "/final", 0)))
		c.dropCalls(wire.Standing.ID) // One recovery is to deal with both.
		must(errors.Join(old.restore(ctx), older.restore(ctx)))
		c.Net.SetHook(nil)
		expectSetAside(ctx, c, must, "/final")
	})
}

// The shot lies on one crew, which goes back into the middle of the first of two rollbacks. Only the second is traced.
func TestARecoverySetsAsideWhatWasMovedOutOfARollbackThatItsOnlyCrewWentBackInto(t *testing.T) {
	for name, midway := range map[string]bool{"into the first": true, "control: to before both": false} {
		t.Run(name, func(t *testing.T) {
			onThreeCrews(t, 2, func(ctx context.Context, c *Cluster, must func(error), render *client.Client) {
				fs := render.FS()
				must(errors.Join(fs.MkdirAll(ctx, "/show/shot", 0o755), frames(ctx, fs, "/show/shot/", 3)))
				good, err1 := render.CreateSnapshot(ctx, client.Root, "good", client.SnapshotOptions{})
				show, err2 := fs.Resolve(ctx, "/show")
				shot, err3 := fs.Resolve(ctx, "/show/shot")
				must(errors.Join(err1, err2, err3, fs.WriteFile(ctx, "/show/shot/0", []byte("bad")), fs.WriteFile(ctx, "/show/shot/1", []byte("bad"))))
				rollBack := func() error {
					_, err := render.Rollback(ctx, client.Place{Dir: show}, good, client.RestoreOptions{})
					return err
				}
				crew := int(realm.Ino(shot.Ino).Shard()) % 3
				old := c.backUp(crew)
				if torn := backUpMidway(c, must, crew, rollBack); midway {
					old = torn
				}
				must(errors.Join(rollBack(), fs.Rename(ctx, "/show/shot", "/final", 0), old.restore(ctx)))
				if midway {
					expectSetAside(ctx, c, must, "/final")
					return
				}
				_, err := c.awaitRecovery(ctx)
				must(errors.Join(err, holds(ctx, c.Connect("viewer").FS(), "/final/0", "bad")))
			})
		})
	}
}

// As above, but what the shot's only crew goes back into is the making of the shot, by a clone or by a rollback.
func TestARecoverySetsAsideACopyThatWasMovedOutOfALaterRollback(t *testing.T) {
	t.Parallel()
	for _, clone := range []bool{true, false} {
		t.Run(fmt.Sprint("clone=", clone), func(t *testing.T) {
			onThreeCrews(t, 2, func(ctx context.Context, c *Cluster, must func(error), render *client.Client) {
				fs := render.FS()
				must(errors.Join(fs.MkdirAll(ctx, "/show/shot", 0o755), frames(ctx, fs, "/show/shot/", 100)))
				first, err1 := render.CreateSnapshot(ctx, client.Root, "first", client.SnapshotOptions{})
				show, err2 := fs.Resolve(ctx, "/show")
				shot, err3 := fs.Resolve(ctx, "/show/shot")
				must(errors.Join(err1, err2, err3, fs.Rename(ctx, "/show/shot", "/old", 0)))
				top := "/show"
				torn := backUpMidway(c, must, int(realm.Ino(shot.Ino).Shard())%3, func() error {
					if clone {
						top = "/copy"
						return render.Clone(ctx, client.Place{Dir: show}, first, client.Place{Dir: client.Root, Name: "copy"}, client.RestoreOptions{})
					}
					_, err := render.Rollback(ctx, client.Place{Dir: show}, first, client.RestoreOptions{})
					return err
				})
				second, err1 := render.CreateSnapshot(ctx, client.Root, "second", client.SnapshotOptions{})
				dir, err2 := fs.Resolve(ctx, top)
				_, err3 = render.Rollback(ctx, client.Place{Dir: dir}, second, client.RestoreOptions{})
				must(errors.Join(err1, err2, err3, fs.Rename(ctx, top+"/shot", "/final", 0)))
				// The timeline forgets its old events, so the crew does not hear that the names were switched.
				for i := range 1100 {
					must(fs.Mkdir(ctx, fmt.Sprint("/other0/", i), 0o755))
				}
				time.Sleep(5 * time.Second)
				must(torn.restore(ctx))
				expectSetAside(ctx, c, must, "/final")
			})
		})
	}
}
