package sim

import (
	"context"
	"testing"
	"time"

	"github.com/realmfs/realmfs/internal/lab/sim/simdisk"
)

func TestSixMetasOutlastARestartBesideADeadOne(t *testing.T) {
	t.Parallel()
	directed(t, Options{Metas: 6, DefaultSeats: true}, func(ctx context.Context, c *Cluster, must func(error)) {
		fs := c.Connect("render").FS()
		c.Metas[0].Kill()
		c.Metas[1].Stop()
		c.Metas[1].Start()
		limited, cancel := context.WithTimeout(ctx, time.Minute)
		defer cancel()
		must(fs.Mkdir(limited, "/shot", 0o755))
	})
}

// Earlier releases made crews of three without being told to.
func TestAClusterKeepsItsCrewsOfThreeUnderTheDefaultOfFive(t *testing.T) {
	t.Parallel()
	directed(t, Options{Metas: 10, Shards: 2}, func(ctx context.Context, c *Cluster, must func(error)) {
		must(c.Connect("render").FS().WriteFile(ctx, "/frame", []byte("pixels")))
		stopAll(c.Metas)
		c.options.DefaultSeats = true
		startAll(c.Metas)
		must(Await(ctx, c.Healthy))
		for _, m := range []int{0, 3, 5, 6, 9} {
			c.Metas[m].SwapDisk(simdisk.New(DiskCapacity))
			c.Metas[m].Start()
			must(Await(ctx, c.Healthy))
		}
		latest, err := c.Router.Refresh(ctx)
		if must(err); len(latest.Crews) != 3 || latest.Tenures != 9 {
			t.Errorf("the crews are %v", latest.Crews)
		}
		_, err = c.Connect("reviewer").FS().ReadFile(ctx, "/frame")
		must(err)
	})
}

func TestARestartDuringTheLastPassOfADrainNeedsNoOperator(t *testing.T) {
	t.Parallel()
	for _, seats := range []int{3, 5} {
		directed(t, Options{Metas: seats + 1, Joiners: 1, Shards: 1}, func(ctx context.Context, c *Cluster, must func(error)) {
			fs := c.Connect("render").FS()
			for _, meta := range c.Metas[seats/2+1 : seats] { // So that the seat waits, with its copy made.
				c.Net.Isolate(meta.Name)
			}
			must(frames(ctx, fs, "/frame", 10))
			time.Sleep(3 * time.Second)
			drained := c.beginDrain(ctx, "meta1")
			time.Sleep(3 * time.Second)
			c.holdUpCopies()
			c.Net.Heal()
			must(c.awaitSeat(ctx, c.Metas[seats].Name))
			c.Metas[0].Kill()
			c.Metas[0].Start()
			if time.Sleep(10 * time.Second); seats == 5 {
				limited, cancel := context.WithTimeout(ctx, 10*time.Second)
				defer cancel()
				must(fs.Mkdir(limited, "/meanwhile", 0o755))
			}
			c.Net.SetHook(nil)
			must(<-drained)
			must(holdsFrames(ctx, fs, "/frame", 10))
		})
	}
}
