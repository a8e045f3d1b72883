package client_test

import (
	"fmt"
	"sync/atomic"
	"testing"
	"time"

	"github.com/realmfs/realmfs/internal/lab/sim"
	"github.com/realmfs/realmfs/internal/lab/sim/simnet"
	"github.com/realmfs/realmfs/internal/wire"
	"github.com/realmfs/realmfs/internal/wire/pb"
)

func delayed(by time.Duration) simnet.Fate {
	over := make(chan struct{})
	time.AfterFunc(by, func() { close(over) })
	return simnet.Fate{HoldRequest: over}
}

func TestTheThirdCopyFollowsTheSaveUnlessItIsNeeded(t *testing.T) {
	runWith(t, sim.Options{Stores: 3}, func(w *world) {
		const usual, frame = 4 * time.Millisecond, 256 << 10
		var slow atomic.Value
		calls := make(chan string, 1000)
		intercept(w, wire.Write, func(_ *pb.WriteRequest, call simnet.Call) simnet.Fate {
			if calls <- call.To; call.To == slow.Load() {
				return delayed(100 * time.Millisecond)
			}
			return delayed(usual)
		})
		save := func(i int) time.Duration {
			return takes(func() { w.save(w.a, fmt.Sprint(i), noise(1, frame)) })
		}
		for i := range 40 {
			save(i)
		}
		time.Sleep(time.Second)
		before := len(calls)
		alone := save(40)
		w.equal("copies sent by the end of the save", len(calls)-before, 2)
		time.Sleep(25 * time.Millisecond)
		w.equal("copies sent soon after", len(calls)-before, 3)

		slow.Store(<-calls)
		waited := 0
		for i := range 20 {
			if took := save(i + 50); took > alone+30*time.Millisecond {
				w.t.Fatalf("a slow store held a save up for %v", took)
			} else if took > alone+2*usual {
				waited++
			}
		}
		if waited > 1 {
			w.t.Fatalf("%d saves waited for the same slow store", waited)
		}
		w.tidy()
	})
}

func TestATruncatingOpenAsksForTheLeaseBesideItsLookup(t *testing.T) {
	run(t, func(w *world) {
		const trip = 100 * time.Millisecond
		w.save(w.b, "f", []byte("old"))
		w.stat(w.a, "f")
		w.Net.SetHook(func(call simnet.Call) simnet.Fate {
			if id := call.Request.Method; call.From == "a" && (id == wire.Lookup.ID || id == wire.Acquire.ID) {
				return delayed(trip)
			}
			return simnet.Fate{}
		})
		w.within(trip*3/2, func() { w.save(w.a, "f", []byte("new")) })

		// The guess is wrong now, and must leave no trace on the file that it met.
		w.ok(w.b.FS().Rename(w.ctx, "f", "moved", 0))
		w.save(w.b, "f", []byte("other"))
		w.save(w.a, "f", []byte("newer"))
		time.Sleep(time.Second)
		w.holds(w.b, "moved", []byte("new"))
		w.holds(w.b, "f", []byte("newer"))
		w.equal("being written", w.stat(w.b, "moved").Writing, false)
		w.tidy()
	})
}
