package sim

import (
	"context"
	"testing"
	"time"

	"github.com/realmfs/realmfs/internal/lab/known"
)

func TestARestartDuringTheLastPassOfADrainDoesNotStopACrewOfThree(t *testing.T) {
	t.Parallel()
	known.Bug(t, "restart-in-a-drain-stops-a-crew-of-three", func(t *testing.T) {
		directed(t, Options{Metas: 4, Joiners: 1, Shards: 1}, func(ctx context.Context, c *Cluster, must func(error)) {
			fs := c.Connect("render").FS()
			c.Net.Isolate("meta2") // So that the seat waits, with its copy made.
			must(frames(ctx, fs, "/frame", 10))
			time.Sleep(3 * time.Second)
			drained := c.beginDrain(ctx, "meta1")
			time.Sleep(3 * time.Second)
			c.holdUpCopies()
			c.Net.Heal()
			must(c.awaitSeat(ctx, "meta3"))
			c.Metas[0].Kill()
			c.Metas[0].Start()
			limited, cancel := context.WithTimeout(ctx, 20*time.Second)
			defer cancel()
			if err := fs.Mkdir(limited, "/meanwhile", 0o755); err != nil {
				t.Error("with all four metas up:", err)
			}
			c.Net.SetHook(nil)
			must(<-drained)
		})
	})
}
