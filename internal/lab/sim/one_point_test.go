package sim

import (
	"context"
	"errors"
	"testing"
	"time"

	"github.com/realmfs/realmfs/client"
	"github.com/realmfs/realmfs/internal/lab/known"
)

// A render manager starts the second task once the first has saved. The second's crew has not heard of the snapshot yet.
func TestASnapshotHasNoResultWithoutTheFrameThatWasConfirmedBeforeIt(t *testing.T) {
	known.Bug(t, "snapshot-is-not-one-point-in-time", func(t *testing.T) {
		directed(t, twoCrews, func(ctx context.Context, c *Cluster, must func(error)) {
			shot, err := newSpreadShot(ctx, c.Connect("supervisor"), "/shot")
			must(err)
			first, second := c.Connect("first").FS(), c.Connect("second")
			frame, result := shot.dirOnCrew(0)+"/first", shot.dirOnCrew(1)+"/second"
			dir, err := second.FS().Resolve(ctx, shot.dirOnCrew(1))
			must(err)
			for _, near := range Names(c.Metas[:3]) {
				for _, far := range append(Names(c.Metas[3:]), "second") {
					c.Net.Cut(near, far)
				}
			}
			taken := make(chan error, 1)
			go func() {
				_, err := shot.render.CreateSnapshot(ctx, client.Root, "hourly", client.SnapshotOptions{})
				taken <- err
			}()
			time.Sleep(time.Second)
			limited, cancel := context.WithTimeout(ctx, 5*time.Second)
			defer cancel()
			if first.WriteFile(limited, frame, nil) == nil {
				_ = second.Rename(limited, client.Place{Dir: dir, Name: "frame"}, client.Place{Dir: dir, Name: "second"}, 0) // It may have to wait.
			}
			c.Net.Heal()
			must(<-taken)
			_, ofFrame := first.Stat(ctx, "/.snap/hourly"+frame)
			if _, ofResult := first.Stat(ctx, "/.snap/hourly"+result); ofResult == nil && ofFrame != nil {
				must(errors.Join(errors.New("the snapshot has only the later of two confirmed changes"), ofFrame))
			}
		})
	})
}
