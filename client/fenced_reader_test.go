package client_test

import (
	"os"
	"testing"

	"github.com/realmfs/realmfs/client"
	"github.com/realmfs/realmfs/internal/lab/sim"
	"github.com/realmfs/realmfs/internal/lab/sim/simnet"
	"github.com/realmfs/realmfs/internal/wire"
)

// To a client whose clocks have stood still, a fence of long ago looks like one of just now.
func TestAFencedWriterWithoutLeasesReadsByNoClock(t *testing.T) {
	runWith(t, sim.Options{Configure: func(config *client.Config) { config.NoReadLeases = true }}, func(w *world) {
		w.save(w.b, "f", []byte("one"))
		f, data := w.open(w.a, "f", os.O_RDWR), make([]byte, 3)
		w.write(f, 0, []byte("two"))
		w.ok(w.a.Sync(w.ctx))
		w.ok(second(f.ReadAt(w.ctx, data, 0)))
		news := make(chan struct{})
		defer close(news)
		w.Net.SetHook(func(call simnet.Call) simnet.Fate {
			if method := call.Request.Method; call.From != "a" || method == wire.Stat.ID || method == wire.Read.ID {
				return simnet.Fate{}
			}
			return simnet.Fate{HoldRequest: news}
		})
		w.fence(w.a)
		w.save(w.b, "f", []byte("six"))
		if _, err := f.ReadAt(w.ctx, data, 0); err == nil {
			w.equal("its bytes", string(data), "six")
		}
	})
}
