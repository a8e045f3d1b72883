package sim

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"syscall"
	"testing"

	"github.com/realmfs/realmfs/client"
	"github.com/realmfs/realmfs/internal/realm"
)

// workOn changes a directory in every way, and returns the check that all of that is still so.
func workOn(ctx context.Context, fs *client.FS, dir string, must func(error)) (check func(*client.FS) error) {
	must(errors.Join(fs.WriteFile(ctx, dir+"/frame", []byte("painted")), fs.WriteFile(ctx, dir+"/new", []byte("new"))))
	must(errors.Join(fs.Rename(ctx, dir+"/notes", dir+"/renamed", 0), fs.Unlink(ctx, dir+"/scrap")))
	return func(fs *client.FS) error {
		err := errors.Join(holds(ctx, fs, dir+"/frame", "painted"), holds(ctx, fs, dir+"/new", "new"), holds(ctx, fs, dir+"/renamed", "notes"))
		for _, name := range []string{"/notes", "/scrap"} {
			if _, failure := fs.Stat(ctx, dir+name); !errors.Is(failure, syscall.ENOENT) {
				err = errors.Join(err, failure, fmt.Errorf("%s%s is back", dir, name))
			}
		}
		return err
	}
}

// newBusyShot is newSpreadShot with the files that workOn needs.
func newBusyShot(ctx context.Context, c *Cluster, must func(error)) *spreadShot {
	shot, err := newSpreadShot(ctx, c.Connect("render"), "/shot")
	must(errors.Join(err, shot.write(ctx, "frame", "good"), shot.write(ctx, "notes", "notes"), shot.write(ctx, "scrap", "scrap")))
	shot.good, err = shot.render.CreateSnapshot(ctx, shot.dir, "busy", client.SnapshotOptions{})
	must(errors.Join(err, shot.write(ctx, "frame", "bad")))
	return shot
}

func TestARepeatedRollbackLeavesLaterWorkInTheLiveTree(t *testing.T) {
	onEitherCrew(t, func(_ *testing.T, ctx context.Context, c *Cluster, must func(error), crew int) {
		shot := newBusyShot(ctx, c, must)
		old := c.backUp(crew)
		must(shot.rollBack(ctx, client.RestoreOptions{}))
		check := workOn(ctx, shot.render.FS(), shot.dirOnCrew(1-crew), must)
		for i := range 2 { // The second time it is the repeat that is torn.
			must(old.restore(ctx))
			_, err := c.awaitRecovery(ctx)
			viewer := c.Connect(fmt.Sprint("viewer", i)).FS()
			must(errors.Join(err, check(viewer), holds(ctx, viewer, shot.dirOnCrew(crew)+"/frame", "good")))
		}
		must(errors.Join(c.acceptRecovery(ctx), Await(ctx, c.Tidy)))
	})
}

// The right disks have the rollback and what followed it, but not the repeat.
func TestOldDisksByMistakeLeaveLaterWorkInTheLiveTree(t *testing.T) {
	onEitherCrew(t, func(_ *testing.T, ctx context.Context, c *Cluster, must func(error), crew int) {
		shot := newBusyShot(ctx, c, must)
		old := c.backUp(crew)
		must(shot.rollBack(ctx, client.RestoreOptions{}))
		one, other := workOn(ctx, shot.render.FS(), "/shot", must), workOn(ctx, shot.render.FS(), "/shot/take", must)
		right := c.backUp(crew)
		must(old.restore(ctx))
		_, err := c.awaitRecovery(ctx)
		must(err)
		right.startAll()
		_, err = c.awaitRecovery(ctx)
		viewer := c.Connect("viewer").FS()
		must(errors.Join(err, one(viewer), other(viewer), c.acceptRecovery(ctx), Await(ctx, c.Tidy)))
	})
}

// The rollback has brought the take back as a copy, which the loss takes. Only a repeat on both crews could bring it back again.
func TestARollbackThatCannotBeRepeatedAroundLaterWorkIsSetAside(t *testing.T) {
	for _, worked := range []bool{true, false} {
		t.Run(fmt.Sprint("worked=", worked), func(t *testing.T) {
			directed(t, twoCrews, func(ctx context.Context, c *Cluster, must func(error)) {
				shot := newBusyShot(ctx, c, must)
				fs := shot.render.FS()
				must(fs.RemoveAll(ctx, "/shot/take"))
				old := c.backUp(1)
				must(shot.rollBack(ctx, client.RestoreOptions{}))
				if !worked {
					must(old.restore(ctx))
					_, err := c.awaitRecovery(ctx)
					must(errors.Join(err, shot.isGood(ctx, c.Connect("viewer").FS())))
					return
				}
				must(errors.Join(fs.WriteFile(ctx, "/shot/frame", []byte("painted")), old.restore(ctx)))
				must(holds(ctx, c.Connect("viewer").FS(), expectSetAside(ctx, c, must, "/shot")+"/frame", "painted"))
			})
		})
	}
}

// Both crews lose the rollback, and work goes on. Then only one of them gets its right disks back.
func TestWorkOnACrewThatWentOnWithoutARollbackIsNotRolledBack(t *testing.T) {
	onEitherCrew(t, func(_ *testing.T, ctx context.Context, c *Cluster, must func(error), crew int) {
		shot := newBusyShot(ctx, c, must)
		first, second := c.backUp(0), c.backUp(1)
		must(shot.rollBack(ctx, client.RestoreOptions{}))
		right := c.backUp(crew)
		for _, meta := range c.Metas {
			meta.Kill()
		}
		must(errors.Join(first.restore(ctx), second.restore(ctx)))
		_, err := c.awaitRecovery(ctx)
		frame := shot.dirOnCrew(1-crew) + "/frame"
		must(errors.Join(err, c.Connect("painter").FS().WriteFile(ctx, frame, []byte("painted"))))
		right.startAll()
		aside := expectSetAside(ctx, c, must, "/shot")
		must(holds(ctx, c.Connect("viewer").FS(), aside+frame[len("/shot"):], "painted"))
	})
}

// workOnACopy has a rollback bring directories back on both crews, and changes one. Then the other crew loses the rollback.
func workOnACopy(ctx context.Context, c *Cluster, must func(error), shotIsLost bool, change func(fs *client.FS, dir string) error) (changed string) {
	shot, err := newSpreadShot(ctx, c.Connect("render"), "/shot")
	must(err)
	fs, dirs, lost := shot.render.FS(), []string{"/shot/a", "/shot/b", "/shot/c", "/shot/d"}, 0
	if (shot.dirOnCrew(0) == "/shot") != shotIsLost {
		lost = 1
	}
	for _, dir := range dirs {
		must(errors.Join(fs.Mkdir(ctx, dir, 0o755), fs.WriteFile(ctx, dir+"/frame", []byte("good"))))
	}
	shot.good, err = shot.render.CreateSnapshot(ctx, shot.dir, "wide", client.SnapshotOptions{})
	for _, dir := range dirs {
		must(errors.Join(err, fs.RemoveAll(ctx, dir)))
	}
	old := c.backUp(lost)
	must(shot.rollBack(ctx, client.RestoreOptions{}))
	kept := slices.DeleteFunc(slices.Clone(dirs), func(dir string) bool {
		node, err := fs.Resolve(ctx, dir)
		must(err)
		return int(realm.Ino(node.Ino).Shard())%2 == lost
	})
	if len(kept) == 0 || len(kept) == len(dirs) {
		must(fmt.Errorf("the crew that stays has the copies %q", kept))
	}
	must(errors.Join(change(fs, kept[0]), old.restore(ctx)))
	return kept[0]
}

func TestALaterChangeToADirectoryThatARollbackHasBroughtBackIsKept(t *testing.T) {
	for _, renamed := range []bool{false, true} {
		t.Run(fmt.Sprint("renamed=", renamed), func(t *testing.T) {
			directed(t, twoCrews, func(ctx context.Context, c *Cluster, must func(error)) {
				workOnACopy(ctx, c, must, false, func(fs *client.FS, dir string) error {
					if renamed {
						return fs.Rename(ctx, dir, dir+".old", 0)
					}
					return fs.SetAttr(ctx, dir, client.AttrChange{Mode: new(uint32(0o700))})
				})
				expectSetAside(ctx, c, must, "/shot")
			})
		})
	}
}

func TestASaveInACopyThatHasLostItsNameKeepsItsPath(t *testing.T) {
	directed(t, twoCrews, func(ctx context.Context, c *Cluster, must func(error)) {
		dir := workOnACopy(ctx, c, must, true, func(fs *client.FS, dir string) error { return fs.WriteFile(ctx, dir+"/frame", []byte("painted")) })
		_, err := c.awaitRecovery(ctx)
		must(errors.Join(err, holds(ctx, c.Connect("viewer").FS(), dir+"/frame", "painted")))
	})
}

func TestTheEarlierOfTwoTornRollbacksIsNotServed(t *testing.T) {
	directed(t, twoCrews, func(ctx context.Context, c *Cluster, must func(error)) {
		shot, err := newSpreadShot(ctx, c.Connect("render"), "/shot")
		must(err)
		fs := shot.render.FS()
		var takes []client.Snapshot
		for _, name := range []string{"one", "two"} {
			must(fs.WriteFile(ctx, "/shot/take/frame", []byte(name)))
			take, err := shot.render.CreateSnapshot(ctx, shot.dir, name, client.SnapshotOptions{})
			must(err)
			takes = append(takes, take)
		}
		must(fs.RemoveAll(ctx, "/shot/take"))
		old := c.backUp(int(realm.Ino(shot.dir.Ino).Shard()) % 2)
		for _, shot.good = range slices.Backward(takes) {
			must(shot.rollBack(ctx, client.RestoreOptions{}))
		}
		old.startAll()
		_, err = c.awaitRecovery(ctx)
		must(err)
		viewer := c.Connect("viewer").FS()
		if _, err := viewer.Resolve(ctx, "/shot"); !errors.Is(err, syscall.ENOENT) { // It may be set aside.
			must(holds(ctx, viewer, "/shot/take/frame", "one"))
		}
	})
}
