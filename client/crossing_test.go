package client_test

import (
	"testing"
	"time"

	"github.com/realmfs/realmfs/internal/lab/known"
	"github.com/realmfs/realmfs/internal/lab/sim/simnet"
	"github.com/realmfs/realmfs/internal/wire"
)

func TestASaveDoesNotWaitForAnotherThreadsRenameAcrossShards(t *testing.T) {
	known.Bug(t, "slow-removal-of-a-tree", func(t *testing.T) {
		run(t, func(w *world) {
			x, y := w.twoShards()
			w.save(w.a, x+"/f", []byte("f"))
			decide := make(chan struct{})
			w.Net.SetHook(func(call simnet.Call) (fate simnet.Fate) {
				if call.Request.Method == wire.Decide.ID {
					fate.HoldRequest = decide
				}
				return fate
			})
			time.AfterFunc(time.Second, func() { close(decide) })
			renaming := background(func() error { return w.a.FS().Rename(w.ctx, x+"/f", y+"/f", 0) })
			time.Sleep(100 * time.Millisecond) // Both shards have prepared.
			w.within(100*time.Millisecond, func() {
				w.save(w.a, x+"/g", []byte("g"))
				w.ok(w.a.FS().Unlink(w.ctx, x+"/g"))
			})
			w.ok(renaming())
			w.holds(w.b, y+"/f", []byte("f"))
		})
	})
}
