//go:build knownbugs

package client_test

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/realmfs/realmfs/internal/lab/known"
	"github.com/realmfs/realmfs/internal/lab/sim"
)

func TestAClientOnAVerySlowLinkLosesNoWriteToARecall(t *testing.T) {
	t.Parallel()
	known.Bug(t, "very-slow-link-is-fenced", func(t *testing.T) {
		synctest.Test(t, func(t *testing.T) {
			ctx, cancel := context.WithTimeout(t.Context(), 4*time.Hour)
			defer cancel()
			cluster := sim.Start(t, sim.Options{Metas: 1, Shards: 1, Stores: 3, DirtyBytes: 64 * mib})
			w := &world{cluster, t, ctx, cluster.Connect("a"), cluster.Connect("b")}
			f := w.open(w.a, "frame", create)
			w.Net.Throttle("a", 8<<10)
			w.ok(second(f.WriteAt(ctx, noise(2, 20*mib), 0)))
			asked := time.Now()
			w.save(w.b, "frame", []byte("b"))
			t.Logf("the next writer waited for %v", time.Since(asked))
			if err := f.Close(ctx); err != nil {
				t.Errorf("the slow client's writes are lost: %v", err)
			}
		})
	})
}
