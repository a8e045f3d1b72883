package client_test

import (
	"fmt"
	"syscall"
	"testing"
	"time"

	"github.com/realmfs/realmfs/client"
	"github.com/realmfs/realmfs/internal/lab/sim"
	"github.com/realmfs/realmfs/internal/lab/sim/simnet"
	"github.com/realmfs/realmfs/internal/wire"
)

const deepPath = "a/b/c/d/e/f"

// runBanned has client a hold up changes until its shard refuses it terms. It still hears of no recall by its poll.
func runBanned(t *testing.T, test func(*world)) {
	runWith(t, sim.Options{Shards: 1}, func(w *world) {
		w.ok(w.b.FS().MkdirAll(w.ctx, deepPath, 0o755))
		w.hideRecalls()
		for i := range 3 {
			w.learnsThatItMisses("new")
			w.mkdir(w.b, fmt.Sprint(i))
		}
		w.learnsThatItMisses(deepPath + "/new")
		test(w)
	})
}

func TestABannedHolderStillWalksWithOneRead(t *testing.T) {
	runBanned(t, func(w *world) {
		const walks = 100
		w.atMost("reads", w.cost(func() {
			for range walks {
				w.fails(second(w.a.FS().Stat(w.beginWalk(), deepPath+"/new")), syscall.ENOENT)
				time.Sleep(100 * time.Millisecond)
			}
		}).MetaReads, walks*3/2)
	})
}

func TestABannedHolderSeesEachChangeAndDelaysNone(t *testing.T) {
	runBanned(t, func(w *world) {
		w.equal("it lacks a term", w.a.LacksTerm(client.Root), true)
		for i := range 8 {
			path := fmt.Sprint(deepPath, "/", i)
			w.learnsThatItMisses(path)
			w.misses(w.a, path)
			w.within(wire.PostponeTime, func() { w.ok(w.b.FS().Symlink(w.ctx, "target", path)) })
			if i%2 == 0 {
				w.ok(second(w.a.FS().Stat(w.beginWalk(), path)))
			}
			w.stat(w.a, path)
		}
		time.Sleep(20 * time.Second)
		w.learnsThatItMisses("new")
		w.misses(w.a, "new")
		w.equal("reads after the ban", w.cost(func() { w.misses(w.a, "new") }).MetaReads, 0)
	})
}

func TestAWalkDoesNotWaitForARecallToBeAcknowledged(t *testing.T) {
	runWith(t, sim.Options{Shards: 1}, func(w *world) {
		w.mkdir(w.b, "shot")
		w.hideRecalls()
		w.learnsThatItMisses("shot/new")
		w.Net.SetConditions(simnet.Conditions{Delay: time.Millisecond})
		changed := make(chan error)
		go func() { changed <- w.b.FS().Mkdir(w.ctx, "shot/new", 0o755) }()
		time.Sleep(20 * time.Millisecond)
		reads := w.cost(func() { _, _ = w.a.FS().Stat(w.beginWalk(), "") }).MetaReads
		w.ok(<-changed)
		w.equal("reads", reads, 1)
	})
}

func TestOneLateAnswerDoesNotRestTheShortCut(t *testing.T) {
	runWithoutTerms(t, 1, func(w *world) {
		w.learnsThatItMisses("new")
		w.Net.SetHook(func(call simnet.Call) simnet.Fate {
			return simnet.Fate{DropReply: call.Request.Method == wire.RenewAtOnce.ID}
		})
		w.misses(w.a, "new")
		w.Net.SetHook(nil)
		before := w.a.Counters().Calls["renew"]
		w.misses(w.a, "new")
		w.equal("ordinary renewals", w.a.Counters().Calls["renew"], before)
	})
}
