package client_test

import (
	"sync"
	"testing"
	"time"

	"github.com/realmfs/realmfs/internal/lab/sim"
	"github.com/realmfs/realmfs/internal/lab/sim/simnet"
	"github.com/realmfs/realmfs/internal/wire"
)

// Every store takes five seconds over every call of client a, as if they were all overloaded.
func TestAClientDoesNotDeepenAnOverloadOfManyStores(t *testing.T) {
	const objects, delay = 4, 5 * time.Second
	runWith(t, sim.Options{Shards: 1, Stores: 40}, func(w *world) {
		var mu sync.Mutex
		stores, writes := map[string]bool{}, 0
		w.Net.SetHook(func(call simnet.Call) simnet.Fate {
			method := call.Request.Method
			if call.From != "a" || method != wire.Write.ID && method != wire.Ping.ID && method != wire.StoreStatus.ID {
				return simnet.Fate{}
			}
			mu.Lock()
			defer mu.Unlock()
			if stores[call.To] = true; method == wire.Write.ID {
				writes++
			}
			return simnet.Fate{HoldReply: after(delay)}
		})
		frame := noise(1, objects*mib)
		w.within(2*delay, func() { w.save(w.a, "frame", frame) })
		w.holds(w.b, "frame", frame)
		mu.Lock()
		defer mu.Unlock()
		// The first two writes that get stuck cannot tell an overload from a failure, and move.
		w.atMost("stores that were called", uint64(len(stores)), 3*(objects+2))
		w.atMost("writes that were sent", uint64(writes), 3*(objects+2))
	})
}
