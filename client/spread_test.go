package client_test

import (
	"cmp"
	"sync"
	"testing"
	"time"

	"github.com/realmfs/realmfs/internal/lab/sim"
	"github.com/realmfs/realmfs/internal/lab/sim/simnet"
	"github.com/realmfs/realmfs/internal/wire"
	"github.com/realmfs/realmfs/internal/wire/pb"
)

func TestAnOccasionalSaveCallsOneGroupAndDialsItDuringTheOpen(t *testing.T) {
	runWith(t, sim.Options{Shards: 1, Stores: 12}, func(w *world) {
		var mu sync.Mutex
		stores := map[string]bool{}
		called := func() int {
			mu.Lock()
			defer mu.Unlock()
			return len(stores)
		}
		w.Net.SetHook(func(call simnet.Call) simnet.Fate {
			if method := call.Request.Method; call.From == "a" && (method == wire.Write.ID || method == wire.Ping.ID || method == wire.Reserve.ID) {
				mu.Lock()
				defer mu.Unlock()
				stores[call.To] = true
			}
			return simnet.Fate{}
		})
		f, frame := w.open(w.a, "frame", create), noise(1, 4*mib)
		time.Sleep(time.Millisecond)
		w.equal("stores that were called before the first write", called(), 3)
		w.write(f, 0, frame)
		w.ok(f.Close(w.ctx))
		w.equal("stores that were called", called(), 3)
		w.holds(w.b, "frame", frame)
	})
}

// All of a frame's objects are in the group that fails. They move soon after the first, and not one by one.
func TestAFrameLeavesItsOnlyGroupAfterOneWait(t *testing.T) {
	runWith(t, sim.Options{Shards: 1, Stores: 12}, func(w *world) {
		var failed uint32
		intercept(w, wire.Write, func(write *pb.WriteRequest, _ simnet.Call) simnet.Fate {
			if failed = cmp.Or(failed, write.Version.Group); write.Version.Group == failed {
				return simnet.Fate{HoldReply: after(time.Minute)}
			}
			return simnet.Fate{HoldReply: after(50 * time.Millisecond)}
		})
		frame := noise(1, 6*mib)
		w.within(600*time.Millisecond, func() { w.save(w.a, "frame", frame) })
		w.holds(w.b, "frame", frame)
	})
}
