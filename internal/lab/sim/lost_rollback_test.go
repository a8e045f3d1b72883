package sim

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/realmfs/realmfs/client"
	"github.com/realmfs/realmfs/internal/credential"
	"github.com/realmfs/realmfs/internal/lab/sim/simnet"
	"github.com/realmfs/realmfs/internal/realm"
	"github.com/realmfs/realmfs/internal/wire"
)

// expectSetAside checks that a path gives ENOENT after a recovery, and that status says where it
// has gone. It returns that place.
func expectSetAside(ctx context.Context, c *Cluster, must func(error), path string) string {
	recovery, err := c.awaitRecovery(ctx)
	must(err)
	status, err := c.status(ctx)
	must(err)
	mark := fmt.Sprint(".half-done-", recovery.Era)
	if _, err := c.Connect("visitor").FS().Stat(ctx, path); !errors.Is(err, syscall.ENOENT) {
		must(errors.Join(fmt.Errorf("%s is half done, and does not give ENOENT", path), err))
	}
	if !slices.ContainsFunc(status.Problems, func(problem string) bool { return strings.Contains(problem, " is half done") }) {
		must(fmt.Errorf("status says %q", status.Problems))
	}
	must(c.acceptRecovery(ctx))
	must(Await(ctx, c.Tidy))
	return path + mark
}

// A shot lies on two crews. One is forced back to before a snapshot of it, and a rollback to that.
func TestNoRecoveryLeavesHalfOfARollbackToALostSnapshot(t *testing.T) {
	for _, target := range []string{"/shot", "/"} {
		t.Run(fmt.Sprint("root=", target == "/"), func(t *testing.T) {
			onEitherCrew(t, func(_ *testing.T, ctx context.Context, c *Cluster, must func(error), crew int) {
				shot := &spreadShot{render: c.Connect("render"), path: "/shot"}
				fs := shot.render.FS()
				must(errors.Join(fs.MkdirAll(ctx, "/shot/take", 0o755), shot.write(ctx, "frame", "first"), fs.Mkdir(ctx, "/.snap/keeps-the-data", 0o755)))
				saved := c.backUp(crew)
				must(shot.write(ctx, "frame", "good"))
				dir, err := fs.Resolve(ctx, target)
				must(err)
				good, err := shot.render.CreateSnapshot(ctx, dir, "good", client.SnapshotOptions{})
				must(errors.Join(err, shot.write(ctx, "frame", "bad")))
				_, err = shot.render.Rollback(ctx, client.Place{Dir: dir}, good, client.RestoreOptions{})
				must(errors.Join(err, saved.restore(ctx)))

				aside := expectSetAside(ctx, c, must, "/shot")
				viewer := c.Connect("viewer").FS()
				one, err1 := viewer.ReadFile(ctx, aside+"/frame")
				other, err2 := viewer.ReadFile(ctx, aside+"/take/frame")
				must(errors.Join(err1, err2, holds(ctx, viewer, "/.snap/keeps-the-data/shot/take/frame", "first")))
				if string(one) != "good" && string(other) != "good" {
					must(fmt.Errorf("the crew that survived has lost its frame: they are %q and %q", one, other))
				}
			})
		})
	}
}

// The repeat would remove a directory that has snapshots.
func TestNoRecoveryLeavesHalfOfARollbackThatItMayNotRepeat(t *testing.T) {
	onEitherCrew(t, func(_ *testing.T, ctx context.Context, c *Cluster, must func(error), crew int) {
		shot, err := newSpreadShot(ctx, c.Connect("render"), "/shot")
		must(err)
		fs := shot.render.FS()
		must(errors.Join(fs.Mkdir(ctx, "/shot/new", 0o755), fs.Mkdir(ctx, "/shot/take/new", 0o755)))
		must(errors.Join(fs.Mkdir(ctx, "/shot/new/.snap/s", 0o755), fs.Mkdir(ctx, "/shot/take/new/.snap/s", 0o755)))
		old := c.backUp(crew)
		must(errors.Join(fs.Rename(ctx, "/shot/new", "/one", 0), fs.Rename(ctx, "/shot/take/new", "/other", 0)))
		must(shot.rollBack(ctx, client.RestoreOptions{}))
		must(errors.Join(fs.Rename(ctx, "/one", "/shot/one", 0), fs.Rename(ctx, "/other", "/shot/take/other", 0), old.restore(ctx)))
		expectSetAside(ctx, c, must, "/shot")
	})
}

func TestNoRecoveryLeavesHalfOfAClone(t *testing.T) {
	directed(t, twoCrews, func(ctx context.Context, c *Cluster, must func(error)) {
		shot, err := newSpreadShot(ctx, c.Connect("render"), "/shot")
		must(err)
		take, err := shot.render.FS().Resolve(ctx, "/shot/take")
		must(err)
		old := c.backUp(int(realm.Ino(take.Ino).Shard()) % 2)
		must(shot.render.Clone(ctx, client.Place{Dir: shot.dir}, shot.good, client.Place{Dir: shot.dir, Name: "clone"}, client.RestoreOptions{}))
		must(old.restore(ctx))
		aside := expectSetAside(ctx, c, must, "/shot/clone")
		must(holds(ctx, c.Connect("viewer").FS(), aside+"/frame", "good"))
	})
}

func TestARecoveryLeavesAWholeCloneInItsPlace(t *testing.T) {
	directed(t, twoCrews, func(ctx context.Context, c *Cluster, must func(error)) {
		shot, err := newSpreadShot(ctx, c.Connect("render"), "/shot")
		must(err)
		take, err := shot.render.FS().Resolve(ctx, "/shot/take")
		must(err)
		old := c.backUp(int(realm.Ino(shot.dir.Ino).Shard()) % 2)
		must(shot.render.Clone(ctx, client.Place{Dir: take}, shot.good, client.Place{Dir: take, Name: "clone"}, client.RestoreOptions{}))
		must(old.restore(ctx))
		_, err = c.awaitRecovery(ctx)
		must(errors.Join(err, holds(ctx, c.Connect("viewer").FS(), "/shot/take/clone/frame", "good")))
	})
}

// The same old disks are put back again just after the shot has been renamed.
func TestWhatIsHalfDoneStaysAsideWhenTheRecoveryBeginsAgain(t *testing.T) {
	onEitherCrew(t, func(_ *testing.T, ctx context.Context, c *Cluster, must func(error), crew int) {
		shot := &spreadShot{render: c.Connect("render"), path: "/shot"}
		fs := shot.render.FS()
		must(errors.Join(fs.MkdirAll(ctx, "/shot/take", 0o755), shot.write(ctx, "frame", "first"), fs.Mkdir(ctx, "/.snap/keeps-the-data", 0o755)))
		old := c.backUp(crew)
		must(shot.write(ctx, "frame", "good"))
		var err error
		shot.dir, err = fs.Resolve(ctx, "/shot")
		must(err)
		shot.good, err = shot.render.CreateSnapshot(ctx, shot.dir, "good", client.SnapshotOptions{})
		must(errors.Join(err, shot.write(ctx, "frame", "bad"), shot.rollBack(ctx, client.RestoreOptions{})))

		// The comparison that follows the renaming gets no answer.
		var looked, renamed atomic.Bool
		c.Net.SetHook(func(call simnet.Call) simnet.Fate {
			if call.Request.Method == wire.Lookup.ID && call.From != "render" {
				looked.Store(true)
			} else if call.Request.Method == wire.Survey.ID && looked.Load() {
				renamed.Store(true)
				return simnet.Fate{DropRequest: true}
			}
			return simnet.Fate{}
		})
		must(old.restore(ctx))
		must(Await(ctx, func(context.Context) error {
			if !renamed.Load() {
				return errors.New("the shot has not been renamed")
			}
			return nil
		}))
		must(old.restore(ctx))
		c.Net.SetHook(nil)
		expectSetAside(ctx, c, must, "/shot")
	})
}

// setAShotAside tears a rollback whose snapshot has been deleted, and returns the shot's new path.
func setAShotAside(ctx context.Context, c *Cluster, must func(error)) (*spreadShot, string) {
	shot, err := newSpreadShot(ctx, c.Connect("render"), "/shot")
	must(err)
	old := c.backUp(1)
	must(errors.Join(shot.rollBack(ctx, client.RestoreOptions{}), shot.render.DeleteSnapshot(ctx, shot.dir, "good"), old.restore(ctx)))
	return shot, expectSetAside(ctx, c, must, "/shot")
}

// A credential names its subtree by inode, so the renaming alone would not keep its mounts away.
func TestACredentialThatIsLimitedToWhatIsHalfDoneIsNotServed(t *testing.T) {
	directed(t, twoCrews, func(ctx context.Context, c *Cluster, must func(error)) {
		shot, aside := setAShotAside(ctx, c, must)
		c.Net.SetHolder("vendor", credential.Holder{Name: "vendor", Serial: 1, Role: credential.Render, Subtrees: []realm.Ino{realm.Ino(shot.dir.Ino)}})
		vendor := c.Connect("vendor")
		if _, err := vendor.List(ctx, shot.dir, "", 0, true); !errors.Is(err, syscall.ESTALE) {
			t.Errorf("a listing gives %v", err)
		}
		must(errors.Join(shot.render.FS().Rename(ctx, aside, "/shot", 0), holds(ctx, vendor.FS(), "/shot/frame", "good")))
	})
}

func TestAUsersOwnNameSetsNothingAside(t *testing.T) {
	directed(t, twoCrews, func(ctx context.Context, c *Cluster, must func(error)) {
		shot, err := newSpreadShot(ctx, c.Connect("render"), "/shot.half-done-20270109")
		must(err)
		c.Net.SetHolder("vendor", credential.Holder{Name: "vendor", Serial: 1, Role: credential.Render, Subtrees: []realm.Ino{realm.Ino(shot.dir.Ino)}})
		must(holds(ctx, c.Connect("vendor").FS(), shot.path+"/frame", "bad"))
	})
}

// The client has held the directory since before the recovery, as a program does its working directory.
func TestAHolderOfWhatIsHalfDoneIsNotServed(t *testing.T) {
	directed(t, twoCrews, func(ctx context.Context, c *Cluster, must func(error)) {
		shot, aside := setAShotAside(ctx, c, must)
		if _, err := shot.render.List(ctx, shot.dir, "", 0, true); !errors.Is(err, syscall.ESTALE) {
			t.Errorf("a listing gives %v", err)
		}
		must(holds(ctx, shot.render.FS(), aside+"/frame", "good"))
	})
}
