package client_test

import (
	"context"
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/realmfs/realmfs/client"
	"github.com/realmfs/realmfs/internal/lab/sim"
)

// A renderer has many passes open, and writes more than its link carries in the half hour for which a recall waits.
func TestASlowLinkTakesNoMoreWritesThanItCanSendBeforeAFence(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithTimeout(t.Context(), 4*time.Hour)
		defer cancel()
		cluster := sim.Start(t, sim.Options{Metas: 1, Shards: 1, Stores: 3, DirtyBytes: 64 * mib})
		w := &world{cluster, t, ctx, cluster.Connect("a"), cluster.Connect("b")}
		passes := make([]*client.File, 60)
		for i := range passes {
			passes[i] = w.open(w.a, fmt.Sprint("pass", i), create)
		}
		w.Net.Throttle("a", 32<<10)
		writing, stop := context.WithCancel(ctx)
		time.AfterFunc(10*time.Second, stop)
		accepted := 0
		for ; accepted < len(passes) && second(passes[accepted].WriteAt(writing, noise(2, mib), 0)) == nil; accepted++ {
		}
		asked := time.Now()
		w.save(w.b, "pass0", []byte("b"))
		t.Logf("the next writer waited for %v, behind %d MiB", time.Since(asked), accepted)
		for _, f := range passes[:accepted] {
			w.ok(f.Close(ctx))
		}
	})
}
