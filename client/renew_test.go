package client_test

import (
	"context"
	"fmt"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/realmfs/realmfs/client"
	"github.com/realmfs/realmfs/internal/lab/sim"
	"github.com/realmfs/realmfs/internal/lab/sim/simnet"
	"github.com/realmfs/realmfs/internal/wire"
)

// farDirectory makes a directory whose shard has another leader than the root's. Client a holds
// leases on both, and its terms have ended.
func (w *world) farDirectory() (name string, leader *sim.Server) {
	for i := 0; leader == nil || leader == w.leaderOf(w.shardOf("/")); i++ {
		name = fmt.Sprint("dir", i)
		w.mkdir(w.b, name)
		leader = w.leaderOf(w.shardOf(name))
	}
	time.Sleep(quiet)
	for range 2 {
		w.misses(w.a, "new")
		w.misses(w.a, name+"/new")
	}
	time.Sleep(wire.LeaseTerm)
	return name, leader
}

func TestR17OneCallRenewsTheTermsOfAWholePath(t *testing.T) {
	run(t, func(w *world) {
		task := w.assets("show/assets/trees/oak", 10)
		task()
		for range 3 {
			time.Sleep(time.Minute)
			w.atMost("reads for a later task", w.cost(task).MetaReads, 1)
		}
	})
}

func TestR17ARenewalThatIsPassedOnCarriesRecallsAndBindsWriters(t *testing.T) {
	run(t, func(w *world) {
		dir, _ := w.farDirectory()
		w.hideRecalls()
		time.Sleep(2 * wire.LongPoll)
		w.misses(w.a, dir+"/new") // The writer must wait out the term that this starts.
		w.ok(w.b.FS().Symlink(w.ctx, "target", dir+"/new"))
		w.stat(w.a, dir+"/new")
	})
}

func TestR17ADeposedLeaderRenewsNothingThatIsPassedOn(t *testing.T) {
	run(t, func(w *world) {
		dir, leader := w.farDirectory()
		gate := make(chan struct{})
		defer close(gate)
		// The leader can be called, but no majority hears from it.
		w.Net.SetHook(func(call simnet.Call) simnet.Fate {
			passedOn := call.Request.Method == wire.RenewBatch.ID
			if call.From == leader.Name || call.To == leader.Name && !passedOn && slices.Contains(sim.Names(w.Metas), call.From) {
				return simnet.Fate{HoldRequest: gate}
			}
			return simnet.Fate{}
		})
		time.Sleep(wire.LeaseTerm / 4)
		ctx, cancel := context.WithTimeout(w.ctx, wire.LeaseTerm/4)
		defer cancel()
		w.fails(second(w.a.FS().Stat(ctx, dir+"/new")), syscall.EINTR)
	})
}

func TestR17ASilentShardDelaysTheRenewalsOfOthersOnceAndBriefly(t *testing.T) {
	run(t, func(w *world) {
		dir, _ := w.farDirectory()
		far, gate := client.Place{Dir: w.ref(dir), Name: "new"}, make(chan struct{})
		defer close(gate)
		w.fails(second(w.a.Lookup(w.ctx, far)), syscall.ENOENT)
		w.Net.SetHook(func(call simnet.Call) simnet.Fate {
			if call.Request.Method == wire.RenewBatch.ID {
				return simnet.Fate{HoldRequest: gate}
			}
			return simnet.Fate{}
		})
		for _, limit := range []time.Duration{wire.LeaseTerm / 4, wire.LeaseTerm / 20} {
			time.Sleep(wire.LeaseTerm)
			w.within(limit, func() { w.misses(w.a, "new") })
			w.fails(second(w.a.Lookup(w.ctx, far)), syscall.ENOENT)
		}
	})
}
