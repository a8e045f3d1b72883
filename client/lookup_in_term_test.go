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
	"github.com/realmfs/realmfs/internal/wire"
)

// withCutOffLeader parts the only shard's leader from its followers, while the root is busy and a's term has just begun.
func withCutOffLeader(t *testing.T, test func(w *world, lookup func(name string) error)) {
	runWith(t, sim.Options{Shards: 1}, func(w *world) {
		leader := w.leaderOf(1)
		for i := range 10 {
			w.save(w.b, fmt.Sprint("frame", i), []byte("pixels"))
		}
		w.write(w.open(w.b, "open", create), 0, []byte("pix"))
		w.misses(w.a, "new")
		w.Net.Partition([]string{leader.Name}, slices.DeleteFunc(sim.Names(w.Metas), func(name string) bool { return name == leader.Name }))
		test(w, func(name string) error {
			ctx, cancel := context.WithTimeout(w.ctx, wire.LeaseTerm/10)
			defer cancel()
			return second(w.a.Lookup(ctx, client.Place{Dir: client.Root, Name: name}))
		})
	})
}

func TestR17ALookupNeedsNoFollowerOnlyDuringItsCallersTerm(t *testing.T) {
	withCutOffLeader(t, func(w *world, lookup func(string) error) {
		w.fails(lookup("new"), syscall.ENOENT)
		w.ok(lookup("frame1"))
		w.within(wire.LeaseTerm, func() {
			for lookup("frame1") == nil {
				time.Sleep(10 * time.Millisecond)
			}
		})
	})
}

// A new leader would not hold back its close.
func TestR17ALookupOfAFileThatIsBeingWrittenNeedsTheFollowers(t *testing.T) {
	withCutOffLeader(t, func(w *world, lookup func(string) error) {
		w.fails(lookup("open"), syscall.EINTR)
	})
}

// A new leader could apply that change from its log at once.
func TestR17ALookupBesideAProposedChangeNeedsTheFollowers(t *testing.T) {
	withCutOffLeader(t, func(w *world, lookup func(string) error) {
		made := background(func() error { return w.b.FS().Symlink(w.ctx, "target", "new") })
		time.Sleep(wire.LeaseTerm / 10)
		w.fails(lookup("new"), syscall.EINTR)
		w.ok(made())
		w.stat(w.a, "new")
	})
}

func TestR17ALookupNeedsNoFollowerOnlyInAWalkThatHasHeardFromTheLeader(t *testing.T) {
	runWithoutTerms(t, 1, func(w *world) {
		for i := range 10 {
			w.save(w.b, fmt.Sprint("frame", i), []byte("pixels"))
		}
		leader, walk, at := w.leaderOf(1), w.beginWalk(), client.Place{Dir: client.Root, Name: "new"}
		w.ok(second(w.a.Lookup(walk, client.Place{Dir: client.Root, Name: "frame1"})))
		w.Net.Partition([]string{leader.Name}, slices.DeleteFunc(sim.Names(w.Metas), func(name string) bool { return name == leader.Name }))
		lookup := func(ctx context.Context) error {
			ctx, cancel := context.WithTimeout(ctx, wire.LeaseTerm/10)
			defer cancel()
			return second(w.a.Lookup(ctx, at))
		}
		before := w.a.Counters().Calls["lookup"]
		w.fails(lookup(walk), syscall.ENOENT)
		w.equal("lookups at the shard", w.a.Counters().Calls["lookup"]-before, 1)
		later := w.beginWalk()
		w.fails(lookup(walk), syscall.ENOENT) // This answer must not count for the later walk.
		w.fails(lookup(later), syscall.EINTR)
	})
}
