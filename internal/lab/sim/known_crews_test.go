//go:build knownbugs

package sim

import (
	"context"
	"testing"
	"time"

	"github.com/realmfs/realmfs/internal/lab/known"
)

func TestSixMetasOutlastARestartBesideADeadOne(t *testing.T) {
	known.Bug(t, "raft-one-dead-one-restarted-waits", func(t *testing.T) {
		directed(t, Options{Metas: 6}, func(ctx context.Context, c *Cluster, must func(error)) {
			fs := c.Connect("render").FS()
			c.Metas[0].Kill()
			c.Metas[1].Stop()
			c.Metas[1].Start()
			limited, cancel := context.WithTimeout(ctx, time.Minute)
			defer cancel()
			must(fs.Mkdir(limited, "/shot", 0o755))
		})
	})
}

func TestANewMountJoinsNoLeftoverThatAloneAnswers(t *testing.T) {
	known.Bug(t, "new-mount-joins-another-cluster", func(t *testing.T) {
		inDepot(t, Options{Stores: 3}, func(d *depot) {
			defer d.replaceByLeftover(d.Metas[0])()
			stopAll(d.Metas[1:])
			if got := d.discover(Names(d.Metas)); got != 0 {
				t.Errorf("a new mount joins cluster %x", got)
			}
		})
	})
}
