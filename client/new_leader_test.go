package client_test

import (
	"testing"
	"time"

	"github.com/realmfs/realmfs/internal/lab/sim"
	"github.com/realmfs/realmfs/internal/lab/sim/simnet"
	"github.com/realmfs/realmfs/internal/wire"
)

func TestR17AfterAHandOverNoChangeIsHeldOnceTheHoldersKnow(t *testing.T) {
	changeSoonAfter(t, func(w *world) { w.leaderOf(1).Stop() })
}

func TestR17AfterALeadersDeathNoChangeIsHeldOnceTheHoldersKnow(t *testing.T) {
	changeSoonAfter(t, func(w *world) { w.Net.Kill(w.leaderOf(1).Name, simnet.Refusing) })
}

func changeSoonAfter(t *testing.T, fault func(*world)) {
	runWith(t, sim.Options{Shards: 1, HandOverLimit: time.Second}, func(w *world) {
		w.assets("assets", 1)
		w.misses(w.a, "assets/new")
		w.within(wire.LeaseTerm/4, func() {
			fault(w)
			w.ok(w.b.FS().Symlink(w.ctx, "target", "assets/new"))
		})
		w.stat(w.a, "assets/new")
	})
}
