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
