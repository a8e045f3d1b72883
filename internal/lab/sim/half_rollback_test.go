package sim

import (
	"context"
	"errors"
	"fmt"
	"syscall"
	"testing"

	"github.com/realmfs/realmfs/client"
)

// A shot lies on two crews. One is forced back to just before a rollback of it.
func TestARecoveryRepeatsAHalfDoneRollback(t *testing.T) {
	for variant := range 4 {
		crew, byName := variant%2, variant >= 2
		t.Run(fmt.Sprint("crew=", crew, ",byName=", byName), func(t *testing.T) {
			directed(t, twoCrews, func(ctx context.Context, c *Cluster, must func(error)) {
				render := c.Connect("render")
				fs := render.FS()
				both := func(name, text string) error {
					return errors.Join(fs.WriteFile(ctx, "/shot/"+name, []byte(text)), fs.WriteFile(ctx, "/shot/take/"+name, []byte(text)))
				}
				must(errors.Join(fs.MkdirAll(ctx, "/shot/take", 0o755), both("frame", "good")))
				shot, err := fs.Resolve(ctx, "/shot")
				must(err)
				good, err := render.CreateSnapshot(ctx, client.Root, "good", client.SnapshotOptions{})
				must(errors.Join(err, both("frame", "bad")))
				saved, place := c.backUp(crew), client.Place{Dir: shot}
				if byName {
					place = client.Place{Dir: client.Root, Name: "shot"}
				}
				_, err = render.Rollback(ctx, place, good, client.RestoreOptions{})
				must(errors.Join(err, both("later", "later"), saved.restore(ctx)))
				recovery, err := c.awaitRecovery(ctx)
				must(err)

				viewer := c.Connect("viewer").FS()
				must(errors.Join(holds(ctx, viewer, "/shot/frame", "good"), holds(ctx, viewer, "/shot/take/frame", "good")))
				// One of the later files was on the crew that survived.
				must(holds(ctx, viewer, []string{"/shot/take/later", "/shot/later"}[crew], "later"))
				// A rollback by name had made new directories, so the repeat found that one without a name.
				if kept := "/.snap/" + recovery.Stopped[0].Undo + "/shot"; !byName && !hasBelow(ctx, viewer, kept, "later") {
					t.Errorf("what was saved after the rollback is not in %s", kept)
				}
				must(c.acceptRecovery(ctx))
				must(Await(ctx, c.Tidy))
			})
		})
	}
}

// The rollback that is torn is an undo, which removes the shot that another had brought back.
func TestARecoveryLeavesNoHalfOfARemovedShot(t *testing.T) {
	for crew := range 2 {
		t.Run(fmt.Sprint("crew=", crew), func(t *testing.T) {
			directed(t, twoCrews, func(ctx context.Context, c *Cluster, must func(error)) {
				render := c.Connect("render")
				fs, place := render.FS(), client.Place{Dir: client.Root, Name: "shot"}
				must(errors.Join(fs.MkdirAll(ctx, "/shot/take", 0o755), fs.WriteFile(ctx, "/beside", []byte("beside"))))
				must(errors.Join(fs.WriteFile(ctx, "/shot/frame", []byte("frame")), fs.WriteFile(ctx, "/shot/take/frame", []byte("frame"))))
				good, err := render.CreateSnapshot(ctx, client.Root, "good", client.SnapshotOptions{})
				must(errors.Join(err, fs.RemoveAll(ctx, "/shot")))
				undo, err := render.Rollback(ctx, place, good, client.RestoreOptions{})
				must(err)
				saved := c.backUp(crew)
				_, err = render.Rollback(ctx, place, undo, client.RestoreOptions{})
				must(errors.Join(err, saved.restore(ctx)))
				_, err = c.awaitRecovery(ctx)
				must(err)

				viewer := c.Connect("viewer").FS()
				if _, err := viewer.Stat(ctx, "/shot"); !errors.Is(err, syscall.ENOENT) {
					t.Errorf("the shot was not removed: %v", err)
				}
				must(errors.Join(holds(ctx, viewer, "/beside", "beside"), holds(ctx, viewer, "/.snap/good/shot/take/frame", "frame")))
				must(c.acceptRecovery(ctx))
				must(Await(ctx, c.Tidy))
			})
		})
	}
}

func TestARecoveryRepeatsNoRollbackThatIsWhole(t *testing.T) {
	directed(t, twoCrews, func(ctx context.Context, c *Cluster, must func(error)) {
		render := c.Connect("render")
		fs := render.FS()
		must(errors.Join(fs.Mkdir(ctx, "/far", 0o755), fs.WriteFile(ctx, "/far/frame", []byte("good")))) // On the first crew.
		far, err := fs.Resolve(ctx, "/far")
		must(err)
		good, err := render.CreateSnapshot(ctx, client.Root, "good", client.SnapshotOptions{})
		must(errors.Join(err, fs.WriteFile(ctx, "/far/frame", []byte("bad"))))
		saved := c.backUp(1)
		_, err = render.Rollback(ctx, client.Place{Dir: far}, good, client.RestoreOptions{})
		must(errors.Join(err, fs.WriteFile(ctx, "/far/frame", []byte("later")), saved.restore(ctx)))
		_, err = c.awaitRecovery(ctx)
		must(errors.Join(err, holds(ctx, fs, "/far/frame", "later")))
	})
}

// hasBelow reports whether some file under a directory has its own name for its contents.
func hasBelow(ctx context.Context, fs *client.FS, dir, name string) bool {
	entries, _ := fs.ReadDir(ctx, dir)
	for _, entry := range entries {
		if hasBelow(ctx, fs, dir+"/"+entry.Name, name) {
			return true
		}
	}
	return holds(ctx, fs, dir+"/"+name, name) == nil
}
