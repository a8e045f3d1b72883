package sim

import (
	"context"
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/realmfs/realmfs/client"
	"github.com/realmfs/realmfs/internal/lab/known"
	"github.com/realmfs/realmfs/internal/realm"
)

// The timeline's crew starts on old disks while it reaches neither the other crew nor any store.
func TestATimelineOnOldDisksCostsNoSnapshotThatItConfirms(t *testing.T) {
	t.Parallel()
	known.Bug(t, "old-timeline-gives-a-sequence-twice", func(t *testing.T) {
		directed(t, twoCrews, func(ctx context.Context, c *Cluster, must func(error)) {
			setUp := func(err error) {
				if err != nil {
					t.Skip(err)
				}
			}
			render := c.Connect("render")
			paths, dirs := map[int]string{}, map[int]client.Node{} // By crew.
			for _, path := range []string{"/a", "/b", "/c", "/d"} {
				setUp(render.FS().Mkdir(ctx, path, 0o755))
				dir, err := render.FS().Resolve(ctx, path)
				setUp(err)
				crew := int(realm.Ino(dir.Ino).Shard()) % 2
				paths[crew], dirs[crew] = path, dir
			}
			time.Sleep(time.Second)
			old := c.backUp(0)
			first, err := c.Connect("lead").CreateSnapshot(ctx, dirs[1], "first", client.SnapshotOptions{})
			setUp(err)
			c.Net.Isolate("render")
			c.Net.Isolate("lead")
			c.Net.Partition(Names(old.crew), Names(slices.Concat(c.Metas[3:], c.Stores)))
			old.startAll()

			limited, cancel := context.WithTimeout(ctx, 20*time.Second)
			defer cancel()
			second, err := c.Connect("supervisor").CreateSnapshot(limited, dirs[0], "second", client.SnapshotOptions{})
			c.Net.Heal()
			if errors.Is(limited.Err(), context.DeadlineExceeded) {
				return // A timeline that waits loses nothing.
			}
			setUp(err)
			_, err = c.awaitRecovery(ctx)
			setUp(err)
			viewer := c.Connect("viewer")
			for crew, was := range []client.Snapshot{second, first} {
				if len(snapshotsOf(ctx, viewer, paths[crew], must)) != 1 {
					t.Errorf("%q, of sequence %d, is gone; the sequences were %d and %d", was.Name, was.Sequence, first.Sequence, second.Sequence)
				}
			}
		})
	})
}
