package sim

import (
	"context"
	"fmt"
	"testing"
	"time"

	"github.com/realmfs/realmfs/client"
	"github.com/realmfs/realmfs/internal/lab/known"
	"github.com/realmfs/realmfs/internal/lab/sim/simnet"
)

// The time is simulated, so it is a count of round trips.
func TestADistantReaderWithoutClocksWalksASnapshotInFiveSeconds(t *testing.T) {
	t.Parallel()
	known.Bug(t, "distant-walks-exceed-the-time-limits", func(t *testing.T) {
		const files = 100
		options := Options{Shards: 1, Configure: func(c *client.Config) { c.NoReadLeases = true }}
		directed(t, options, func(ctx context.Context, c *Cluster, must func(error)) {
			writer := c.Connect("writer")
			for i := range files {
				must(writer.FS().WriteFile(ctx, fmt.Sprint(i), nil))
			}
			_, err := writer.CreateSnapshot(ctx, client.Root, "s", client.SnapshotOptions{})
			must(err)
			c.Net.SetConditions(simnet.Conditions{Delay: 35 * time.Millisecond})
			reader, began := c.Connect("reader").FS(), time.Now()
			for i := range files {
				_, err := reader.ReadFile(ctx, fmt.Sprint(".snap/s/", i))
				must(err)
			}
			if took := time.Since(began); took > 5*time.Second {
				t.Errorf("reading %d files took %v", files, took)
			}
		})
	})
}
