package sim

import (
	"context"
	"fmt"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/realmfs/realmfs/client"
	"github.com/realmfs/realmfs/internal/realm"
	"github.com/realmfs/realmfs/internal/wire/roster"
)

// The timeline's followers are paused for a moment, so that all requests are there before any is applied.
func TestAStormOfSnapshotsKeepsTheTimelinesLogShort(t *testing.T) {
	const storm = 400
	directed(t, twoCrews, func(ctx context.Context, c *Cluster, must func(error)) {
		node := c.Connect("node")
		_, path := dirsOnBothCrews(ctx, node.FS(), must)
		far, err := node.FS().Resolve(ctx, path)
		must(err)
		time.Sleep(10 * time.Second)
		known := c.Router.Cluster()
		crew := roster.CrewOf(known, realm.Timeline)
		var calls errgroup.Group
		for i, seat := range crew.Seats {
			if i != roster.Preferred(known, crew, realm.Timeline) {
				c.Net.Pause(seat.Address)
				time.AfterFunc(100*time.Millisecond, func() { c.Net.Resume(seat.Address) })
			}
		}
		sequences := make([]uint64, storm)
		for i := range sequences {
			calls.Go(func() error {
				snapshot, err := node.CreateSnapshot(ctx, far, fmt.Sprint(i), client.SnapshotOptions{})
				sequences[i] = snapshot.Sequence
				return err
			})
		}
		time.Sleep(50 * time.Millisecond)
		opened := c.Connect("later").Session() // That is its position.
		must(calls.Wait())
		ahead := 0
		for _, sequence := range sequences {
			if sequence < opened {
				ahead++
			}
		}
		if ahead == 0 || ahead > storm/4 {
			t.Errorf("%d of %d snapshots have come before a later command", ahead, storm)
		}
	})
}
