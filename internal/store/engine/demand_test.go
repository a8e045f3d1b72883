package engine

import (
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

func TestOnAStrainedDiskARepairSharesAClientsSync(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newRig(t, vfs.NewMem(), "", 0)
		r.create(100)
		r.demand.lastSlow.set()
		repair := func() (wait func()) {
			w, want := r.prepare(ID{}, 0, 100, Range{0, 100})
			w.Repair, r.model[w.ID] = true, want
			var repairing sync.WaitGroup
			repairing.Go(func() {
				if err := r.Write(w); err != nil {
					t.Error(err)
				}
			})
			return repairing.Wait
		}
		before, wait := r.Appends(), repair()
		time.Sleep(maxLinger / 2)
		r.create(100)
		wait()
		if batches := (r.Appends() - before) / 2; batches != 1 {
			t.Errorf("a copy and a write took %d batches", batches)
		}
		began := time.Now()
		repair()()
		if took := time.Since(began); took != maxLinger {
			t.Errorf("a copy alone took %v", took)
		}
		r.check()
	})
}

func TestTheIndexsCacheShrinksWhileNobodyUsesTheStore(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newRig(t, vfs.NewMem(), "", 0)
		shrinkings := 0
		r.Engine.config.Shrunk = func() { shrinkings++ }
		id := r.create(100)
		for want := range 2 {
			r.idle(keepCacheFor / 2)
			if shrinkings != want || r.cache.regrow != nil {
				t.Fatalf("the cache is small, or has shrunk %d times, soon after a use", shrinkings)
			}
			_, err := r.Verify(id, &Pass{}) // The scrub is no use.
			must(t, err)
			r.idle(keepCacheFor/2 + 2*tendEvery)
			if shrinkings != want+1 {
				t.Fatalf("the cache has shrunk %d times in %d idle spells", shrinkings, want+1)
			}
			r.check()
		}
	})
}
