//go:build knownbugs

package client_test

import (
	"context"
	"os"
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
			ctx, cancel := context.WithTimeout(t.Context(), 2*time.Hour)
			defer cancel()
			cluster := sim.Start(t, sim.Options{Metas: 1, Shards: 1, Stores: 3})
			w := &world{cluster, t, ctx, cluster.Connect("a"), cluster.Connect("b")}
			w.Net.Throttle("a", 8<<10)
			w.save(w.a, "frame", noise(1, mib/4))
			f := w.open(w.a, "frame", os.O_RDWR)
			for i := range 20 {
				w.ok(second(f.WriteAt(ctx, noise(2, mib), int64(i)*mib)))
			}
			w.save(w.b, "frame", []byte("b"))
			if err := f.Close(ctx); err != nil {
				t.Errorf("the slow client's writes are lost: %v", err)
			}
		})
	})
}
