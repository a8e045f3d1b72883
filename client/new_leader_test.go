package client_test

import (
	"testing"
	"time"

	"github.com/realmfs/realmfs/internal/lab/sim"
	"github.com/realmfs/realmfs/internal/lab/sim/simnet"
	"github.com/realmfs/realmfs/internal/wire"
)

func TestR17ANewLeaderHoldsNoChangeOnceTheHoldersKnowIt(t *testing.T) {
	for _, killed := range []bool{false, true} {
		runWith(t, sim.Options{Shards: 1, HandOverLimit: time.Second}, func(w *world) {
			w.assets("assets", 1)
			leader := w.leaderOf(1)
			w.misses(w.a, "assets/new")
			w.within(wire.LeaseTerm/4, func() {
				if killed {
					w.Net.Kill(leader.Name, simnet.Refusing)
				} else {
					leader.Stop()
				}
				w.ok(w.b.FS().Symlink(w.ctx, "target", "assets/new"))
			})
			w.stat(w.a, "assets/new")
		})
	}
}
