package sim

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/realmfs/realmfs/client"
	"github.com/realmfs/realmfs/internal/snapshot/compare"
)

// byMistake runs a crew on old disks, and then gives it its right ones back.
func (b *backup) byMistake(ctx context.Context, crew int, must func(error)) {
	c := b.cluster
	right := c.backUp(crew)
	b.startAll()
	_, err := c.awaitRecovery(ctx)
	must(err)
	right.startAll()
	_, err = c.awaitRecovery(ctx)
	must(err)
}

// liveTree describes all below a directory, by path. It leaves out an empty lost+found.
func liveTree(ctx context.Context, fs *client.FS, dir string, must func(error)) map[string]string {
	tree := map[string]string{}
	entries, err := fs.ReadDir(ctx, dir+"/")
	must(err)
	for _, entry := range entries {
		path := dir + "/" + entry.Name
		if !entry.Node.IsDir() {
			data, err := fs.ReadFile(ctx, path)
			must(err)
			tree[path] = string(data)
			continue
		}
		maps.Copy(tree, liveTree(ctx, fs, path, must))
		if dir != "" || !strings.HasPrefix(entry.Name, "lost+found.") {
			tree[path] = aDirectory
		}
	}
	return tree
}

func expectTree(ctx context.Context, fs *client.FS, dir string, want map[string]string, must func(error)) {
	if got := liveTree(ctx, fs, dir, must); !maps.Equal(got, want) {
		must(fmt.Errorf("the tree is\n%q, not\n%q", got, want))
	}
}

func TestEveryNameIsBackWithTheRightDisks(t *testing.T) {
	onEitherCrew(t, func(_ *testing.T, ctx context.Context, c *Cluster, must func(error), crew int) {
		shot, err := newSpreadShot(ctx, c.Connect("render"), "/shot")
		must(err)
		fs, sides := shot.render.FS(), []string{"/shot", "/shot/take"}
		for _, here := range sides {
			must(errors.Join(frames(ctx, fs, here+"/f", 4), fs.Mkdir(ctx, here+"/d0", 0o755), fs.Mkdir(ctx, here+"/d1", 0o755)))
		}
		old := c.backUp(crew)
		for i := range 12 {
			show := fmt.Sprint([]string{"", "/shot", "/shot/take"}[i/4], "/show", i)
			must(errors.Join(fs.Mkdir(ctx, show, 0o755), frames(ctx, fs, show+"/f", 1)))
		}
		for i, here := range sides {
			there := sides[1-i]
			must(errors.Join(fs.Rename(ctx, here+"/f0", there+"/moved", 0), fs.Link(ctx, here+"/f1", there+"/linked")))
			must(errors.Join(fs.Rename(ctx, here+"/f2", there+"/frame", 0), fs.Link(ctx, there+"/moved", there+"/twice")))
			must(errors.Join(fs.WriteFile(ctx, here+"/new", []byte(here)), fs.Rename(ctx, here+"/new", there+"/published", 0)))
			must(errors.Join(fs.Rename(ctx, here+"/d0", there+"/e0", 0), fs.Rename(ctx, here+"/d1", there+"/e1", 0)))
		}
		want := liveTree(ctx, fs, "", must)
		for i := range 2 {
			old.byMistake(ctx, crew, must)
			expectTree(ctx, c.Connect(fmt.Sprint("viewer", i)).FS(), "", want, must)
		}
		must(errors.Join(c.acceptRecovery(ctx), Await(ctx, c.Tidy)))
	})
}

func TestAScheduleOnOldDisksDeletesNoSnapshotThatWasKept(t *testing.T) {
	for _, unnoticed := range []time.Duration{0, 20 * time.Second} {
		t.Run(fmt.Sprint("unnoticed=", unnoticed), func(t *testing.T) {
			directed(t, twoCrews, func(ctx context.Context, c *Cluster, must func(error)) {
				render := c.Connect("render")
				shots := []string{"/shot0", "/shot1"} // One on each crew.
				for _, shot := range shots {
					must(errors.Join(render.FS().Mkdir(ctx, shot, 0o755), render.FS().WriteFile(ctx, shot+"/frame", []byte("approved"))))
					dir, err := render.FS().Resolve(ctx, shot)
					must(err)
					_, err = render.AddSchedule(ctx, dir, client.Schedule{Every: 2 * time.Second, Last: 3})
					must(err)
				}
				time.Sleep(7 * time.Second)
				old := c.backUp(0)
				must(errors.Join(render.RemoveSchedule(ctx, 1), render.RemoveSchedule(ctx, 2), render.FS().Mkdir(ctx, "/later", 0o755)))
				time.Sleep(5 * time.Second)
				var kept []string
				for _, shot := range shots {
					for _, snapshot := range snapshotsOf(ctx, render, shot, must) {
						kept = append(kept, shot+"/.snap/"+snapshot.Name+"/frame")
					}
				}
				right := c.backUp(0)
				must(render.Close(ctx))
				others := slices.Concat(c.Metas[3:], c.Stores)
				for _, server := range others {
					server.Kill()
				}
				old.startAll()
				time.Sleep(unnoticed)
				for _, server := range others {
					server.Start()
				}
				_, err := c.awaitRecovery(ctx)
				must(err)
				time.Sleep(15 * time.Second)
				right.startAll()
				_, err = c.awaitRecovery(ctx)
				if must(err); len(kept) < 6 {
					t.Errorf("the schedule has left only %q", kept)
				}
				viewer := c.Connect("viewer").FS()
				for _, frame := range kept {
					must(holds(ctx, viewer, frame, "approved"))
				}
			})
		})
	}
}

func TestAnInodeHasItsEntrysNameAfterARecoveryHasTornARename(t *testing.T) {
	onEitherCrew(t, func(t *testing.T, ctx context.Context, c *Cluster, must func(error), crew int) {
		shot, err := newSpreadShot(ctx, c.Connect("render"), "/shot")
		fs := shot.render.FS()
		must(errors.Join(err, frames(ctx, fs, "/shot/take/f", 2), fs.Rename(ctx, "/shot/take/f0", "/shot/f0", 0), fs.Rename(ctx, "/shot/take/f1", "/shot/f1", 0)))
		old := c.backUp(crew)
		must(errors.Join(fs.Rename(ctx, "/shot/f1", "/shot/f2", 0), fs.Rename(ctx, "/shot/f0", "/shot/f1", 0), fs.Rename(ctx, "/shot/take", "/shot/other", 0)))
		must(old.restore(ctx))
		_, err = c.awaitRecovery(ctx)
		must(errors.Join(err, c.acceptRecovery(ctx)))

		entries, err := c.Connect("viewer").FS().ReadDir(ctx, "/shot")
		if must(err); len(entries) < 3 {
			t.Errorf("the shot has %v", entries)
		}
		for _, entry := range entries {
			inode, err := compare.NewTree(c.Router, 0, 0).Inode(ctx, entry.Node.Ino)
			if must(err); string(inode.Name) != entry.Name {
				t.Errorf("diffs and rollbacks would take %s for %s", entry.Name, inode.Name)
			}
		}
	})
}

func TestFsckPassesRemainsThatAShardHadTrimmed(t *testing.T) {
	directed(t, twoCrews, func(ctx context.Context, c *Cluster, must func(error)) {
		shot, err := newSpreadShot(ctx, c.Connect("render"), "/shot")
		fs := shot.render.FS()
		must(errors.Join(err, fs.Mkdir(ctx, "/.snap/one", 0o755), fs.Mkdir(ctx, "/.snap/two", 0o755), shot.write(ctx, "frame", "later")))
		old := c.backUp(0)
		must(fs.Mkdir(ctx, "/later", 0o755))
		right := c.backUp(0)
		old.startAll()
		_, err = c.awaitRecovery(ctx)
		must(errors.Join(err, c.Connect("janitor").FS().Rmdir(ctx, "/.snap/two")))
		time.Sleep(5 * time.Second)
		right.startAll()
		_, err = c.awaitRecovery(ctx)
		must(errors.Join(err, c.acceptRecovery(ctx))) // That runs fsck.
	})
}
