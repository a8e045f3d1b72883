package sim

import (
	"context"
	"errors"
	"testing"
	"time"

	"github.com/realmfs/realmfs/client"
)

// loseAndAccept puts a crew back on old disks, and returns once the cluster is in order again.
func loseAndAccept(ctx context.Context, c *Cluster, must func(error), old *backup) {
	must(old.restore(ctx))
	_, err := c.awaitRecovery(ctx)
	must(errors.Join(err, c.acceptRecovery(ctx), Await(ctx, c.Tidy)))
}

// The first loss takes the show's crew, and the rollback is repeated. The second takes the crew of the take.
func TestASecondLossSetsAsideWhatWasMovedOutOfARepeatedRollback(t *testing.T) {
	onThreeCrews(t, 1, func(ctx context.Context, c *Cluster, must func(error), render *client.Client) {
		show, good, crew := showWithShot(ctx, render, must)
		must(render.FS().Mkdir(ctx, "/.snap/keeps-the-data", 0o755))
		first, second := c.backUp(0), c.backUp(crew)
		_, err := render.Rollback(ctx, client.Place{Dir: show}, good, client.RestoreOptions{})
		must(errors.Join(err, render.FS().Rename(ctx, "/show/shot", "/final", 0)))
		loseAndAccept(ctx, c, must, first)
		must(errors.Join((&spreadShot{path: "/final"}).isGood(ctx, c.Connect("viewer").FS()), second.restore(ctx)))
		aside, viewer := expectSetAside(ctx, c, must, "/final"), c.Connect("checker").FS()
		must(errors.Join(holds(ctx, viewer, aside+"/frame", "good"), holds(ctx, viewer, aside+"/take/frame", "bad")))
	})
}

// The first loss takes the timeline's crew, which has no part of the show, so the rollback stays whole.
// Only then is the shot moved to /final. The second loss takes the crew of the take.
func TestASecondLossSetsAsideWhatWasMovedOutOfARollbackThatTheTimelineForgot(t *testing.T) {
	for name, moves := range map[string]struct{ early, late string }{
		"from the target":          {"/show/renamed", "/show/renamed/shot"},
		"from what had left early": {"/left", "/left/shot"},
	} {
		t.Run(name, func(t *testing.T) {
			onThreeCrews(t, 0, func(ctx context.Context, c *Cluster, must func(error), render *client.Client) {
				// These are dealt out to the crews 2, 0 and 1 in turn, so only the take and the show lie on crew 2.
				fs, shot := render.FS(), &spreadShot{render: render, path: "/show/scene/shot"}
				for _, path := range []string{"/show", "/a", "/show/scene", "/b", "/c", "/shot", "/shot/take"} {
					must(fs.Mkdir(ctx, path, 0o755))
				}
				must(errors.Join(fs.Rename(ctx, "/shot", shot.path, 0), shot.write(ctx, "frame", "good")))
				show, err1 := fs.Resolve(ctx, "/show")
				good, err2 := render.CreateSnapshot(ctx, show, "good", client.SnapshotOptions{})
				must(errors.Join(err1, err2, shot.write(ctx, "frame", "bad"), fs.Mkdir(ctx, "/.snap/keeps-the-data", 0o755)))
				first, second := c.backUp(0), c.backUp(2)
				_, err := render.Rollback(ctx, client.Place{Dir: show}, good, client.RestoreOptions{})
				must(errors.Join(err, fs.Rename(ctx, "/show/scene", moves.early, 0)))
				loseAndAccept(ctx, c, must, first)

				fs = c.Connect("editor").FS()
				must(errors.Join(fs.Rename(ctx, moves.late, "/final", 0), second.restore(ctx)))
				aside, viewer := expectSetAside(ctx, c, must, "/final"), c.Connect("viewer").FS()
				must(errors.Join(holds(ctx, viewer, aside+"/frame", "good"), holds(ctx, viewer, aside+"/take/frame", "bad")))
			})
		})
	}
}

// The show lies on one crew when it is rolled back. Each of the others then goes back to before that, and
// the first of them gets a part of the show in between. It will never have the rollback's trace.
func TestASecondLossLeavesAloneARollbackThatIsWhole(t *testing.T) {
	for name, path := range map[string]string{"in the target": "/show/shot", "moved out": "/final"} {
		t.Run(name, func(t *testing.T) {
			onThreeCrews(t, 0, func(ctx context.Context, c *Cluster, must func(error), render *client.Client) {
				fs := render.FS()
				for _, path := range []string{"/show", "/a", "/b", "/show/shot", "/c"} { // They go to the crews 2, 0 and 1 in turn.
					must(fs.Mkdir(ctx, path, 0o755))
				}
				good, err1 := render.CreateSnapshot(ctx, client.Root, "good", client.SnapshotOptions{})
				show, err2 := fs.Resolve(ctx, "/show")
				must(errors.Join(err1, err2))
				first, second := c.backUp(1), c.backUp(0)
				_, err := render.Rollback(ctx, client.Place{Dir: show}, good, client.RestoreOptions{})
				must(err)
				for range 600 { // The timeline forgets the events.
					must(errors.Join(fs.Mkdir(ctx, "/a/.snap/s", 0o755), fs.Rmdir(ctx, "/a/.snap/s")))
				}
				must(Await(ctx, c.Tidy))
				time.Sleep(5 * time.Second)
				loseAndAccept(ctx, c, must, first)

				fs = c.Connect("editor").FS()
				must(errors.Join(fs.Mkdir(ctx, "/show/shot/take", 0o755), fs.WriteFile(ctx, "/show/shot/take/frame", []byte("later"))))
				must(fs.Rename(ctx, "/show/shot", path, 0))
				loseAndAccept(ctx, c, must, second)
				must(holds(ctx, c.Connect("viewer").FS(), path+"/take/frame", "later"))
			})
		})
	}
}
