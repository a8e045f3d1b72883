//go:build heavy

package client_test

import (
	"fmt"
	"sync/atomic"
	"testing"
	"time"

	"github.com/realmfs/realmfs/client"
	"github.com/realmfs/realmfs/internal/lab/sim/simnet"
	"github.com/realmfs/realmfs/internal/wire"
)

// An exchange that is made twice looks like none. From some moment on, its commits get
// no answer. Then the metas crash, and new leaders get the last commit again.
func TestAPostponedChangeIsMadeOnceAcrossAChangeOfLeaders(t *testing.T) {
	for _, across := range []bool{false, true} {
		for _, answered := range []time.Duration{0, 100 * time.Millisecond, wire.LeaseTerm - 2*wire.PostponeTime, wire.LeaseTerm - wire.PostponeTime} {
			t.Run(fmt.Sprint(across, answered), func(t *testing.T) {
				run(t, func(w *world) {
					dir, other := w.twoShards()
					if !across {
						other = dir
					}
					w.save(w.b, dir+"/left", []byte("left"))
					w.save(w.b, other+"/right", []byte("right"))
					w.assets(dir, 3)()
					w.Net.Pause("a")
					var deaf atomic.Bool
					w.Net.SetHook(func(call simnet.Call) simnet.Fate {
						return simnet.Fate{DropReply: deaf.Load() && call.Request.Method == wire.Commit.ID}
					})
					changed := background(func() error { return w.b.FS().Rename(w.ctx, other+"/right", dir+"/left", client.Exchange) })
					time.Sleep(answered)
					deaf.Store(true)
					time.Sleep(2 * wire.PostponeTime)
					for _, meta := range w.Metas {
						meta.Kill()
					}
					deaf.Store(false)
					for _, meta := range w.Metas {
						meta.Start()
					}
					w.ok(changed())
					w.Net.Resume("a")
					w.holds(w.a, dir+"/left", []byte("right"))
					w.holds(w.a, other+"/right", []byte("left"))
				})
			})
		}
	}
}
