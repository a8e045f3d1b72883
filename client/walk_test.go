package client_test

import (
	"context"
	"fmt"
	"os"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/realmfs/realmfs/client"
	"github.com/realmfs/realmfs/internal/lab/sim"
	"github.com/realmfs/realmfs/internal/lab/sim/simnet"
	"github.com/realmfs/realmfs/internal/realm"
	"github.com/realmfs/realmfs/internal/wire"
)

// In these tests client a trusts no clock, and b changes what a has cached.

func runWithoutTerms(t *testing.T, shards int, test func(*world)) {
	runWith(t, sim.Options{Shards: shards, Configure: func(config *client.Config) { config.NoReadLeases = true }}, test)
}

func (w *world) beginWalk() context.Context {
	walk := w.a.BeginWalk(client.Root)
	return walk.Context(w.ctx)
}

func TestACallAfterARestTakesOneRoundTrip(t *testing.T) {
	runWithoutTerms(t, 1, func(w *world) {
		const delay = 5 * time.Millisecond
		w.mkdir(w.b, "shot")
		w.Net.SetConditions(simnet.Conditions{Delay: delay})
		miss := func() { w.fails(second(w.a.FS().Stat(w.beginWalk(), "shot/new")), syscall.ENOENT) }
		for range 5 { // These bring the leases.
			time.Sleep(2 * time.Second)
			miss()
			miss()
		}
		for range 3 {
			time.Sleep(time.Minute)
			w.within(3*delay, miss)
		}
	})
}

// dirOnAnotherShard makes a directory at the top that the root's shard does not keep.
func (w *world) dirOnAnotherShard(prefix string) string {
	for i := 0; ; i++ {
		name := fmt.Sprint(prefix, i)
		if w.mkdir(w.b, name); w.shardOf(name) != realm.Root.Shard() {
			return name
		}
	}
}

// learnsThatItMisses leaves a with leases on the whole path.
func (w *world) learnsThatItMisses(path string) {
	time.Sleep(2 * time.Second)
	for range 3 {
		w.fails(second(w.a.FS().Stat(w.beginWalk(), path)), syscall.ENOENT)
	}
}

func TestAWalkAcrossShardsTakesOneRoundTrip(t *testing.T) {
	runWithoutTerms(t, 3, func(w *world) {
		path := w.dirOnAnotherShard("show") + "/a/b/c/d"
		w.ok(w.b.FS().MkdirAll(w.ctx, path, 0o755))
		w.learnsThatItMisses(path + "/new")
		const oneWay = 2 * time.Millisecond
		w.Net.SetConditions(simnet.Conditions{Delay: oneWay})
		w.within(3*oneWay, func() { w.fails(second(w.a.FS().Stat(w.beginWalk(), path+"/new")), syscall.ENOENT) })
	})
}

func TestAWalkHearsFromEachShardThatItUses(t *testing.T) {
	runWithoutTerms(t, 3, func(w *world) {
		path := w.dirOnAnotherShard("show") + "/new"
		w.hideRecalls()
		w.learnsThatItMisses(path)
		for range 2 { // So it no longer asks the other shard in advance.
			w.learnsThatItMisses("new")
		}
		w.ok(w.b.FS().Symlink(w.ctx, "target", path))
		w.ok(second(w.a.FS().Stat(w.beginWalk(), path)))
	})
}

func TestNoChangeWaitsForAHolderWithoutATerm(t *testing.T) {
	runWithoutTerms(t, 3, func(w *world) {
		w.mkdir(w.b, "assets")
		w.hideRecalls()
		w.learnsThatItMisses("assets/new")
		w.within(wire.PostponeTime, func() { w.ok(w.b.FS().Symlink(w.ctx, "target", "assets/new")) })
		w.stat(w.a, "assets/new")
	})
}

func TestAWalkSharesNoRenewalThatWasSentBeforeIt(t *testing.T) {
	runWithoutTerms(t, 1, func(w *world) {
		w.hideRecalls()
		w.learnsThatItMisses("new")
		w.Net.SetHook(func(call simnet.Call) simnet.Fate {
			if call.From == "a" && call.Request.Method == wire.Renew.ID {
				return simnet.Fate{HoldReply: after(100 * time.Millisecond)}
			}
			return simnet.Fate{DropReply: call.From == "a" && call.Request.Method == wire.Attend.ID}
		})
		time.Sleep(2 * time.Second)
		go func() { _, _ = w.a.FS().Stat(w.ctx, "new") }()
		time.Sleep(10 * time.Millisecond)
		w.ok(w.b.FS().Symlink(w.ctx, "target", "new"))
		walk := w.beginWalk()
		time.Sleep(95 * time.Millisecond) // The earlier renewal has now been answered.
		w.ok(second(w.a.FS().Stat(walk, "new")))
	})
}

func TestAWalkThatFindsAPublishedDirectoryFindsItsFiles(t *testing.T) {
	t.Run("at the shard", func(t *testing.T) { walkFindsPublishedFiles(t, false) })
	t.Run("in the cache", func(t *testing.T) { walkFindsPublishedFiles(t, true) })
}

func walkFindsPublishedFiles(t *testing.T, nameIsCached bool) {
	runWithoutTerms(t, 3, func(w *world) {
		draft := w.dirOnAnotherShard("draft")
		w.hideRecalls()
		w.learnsThatItMisses(draft + "/frame")
		w.ok(w.b.FS().Symlink(w.ctx, "target", "other")) // So the walk has to ask for the name.
		walk := w.beginWalk()
		w.fails(second(w.a.FS().Stat(walk, draft+"/frame")), syscall.ENOENT) // Both shards have now answered it.
		w.ok(w.b.FS().Symlink(w.ctx, "target", draft+"/frame"))
		w.ok(w.b.FS().Rename(w.ctx, draft, "published", 0))
		if nameIsCached { // Another thread lists the top, and hears nothing of the other shard.
			time.Sleep(quiet)
			w.ok(second(w.a.List(w.ctx, client.Root, "", 0, false)))
		}
		w.ok(second(w.a.FS().Stat(walk, "published/frame")))
	})
}

func TestAWalkNeedNotFetchABusyDirectoryTwice(t *testing.T) {
	runWithoutTerms(t, 1, func(w *world) {
		w.hideRecalls()
		for i := range uint32(20) {
			w.mkdir(w.b, fmt.Sprint(i))
			before := w.a.Counters().Calls["stat"]
			for range 3 {
				if links := w.stat(w.a, "").Links; links != 3+i {
					t.Fatalf("with %d directories in it, the top has %d links", i+1, links)
				}
			}
			w.atMost("stats after one change", w.a.Counters().Calls["stat"]-before, 1)
		}
	})
}

func TestACutOffLeaderConfirmsNoWalk(t *testing.T) {
	runWithoutTerms(t, 1, func(w *world) {
		leader := w.leaderOf(1)
		w.hideRecalls()
		w.learnsThatItMisses("new")
		w.Net.Partition([]string{"a", leader.Name}, slices.DeleteFunc(sim.Names(w.Metas), func(name string) bool { return name == leader.Name }))
		ctx, cancel := context.WithTimeout(w.beginWalk(), 200*time.Millisecond)
		defer cancel()
		w.fails(second(w.a.FS().Stat(ctx, "new")), syscall.EINTR)
	})
}

func TestASilentFollowerCostsAWalkLittle(t *testing.T) {
	runWithoutTerms(t, 1, func(w *world) {
		leader := w.leaderOf(1)
		for _, follower := range slices.DeleteFunc(sim.Names(w.Metas), func(name string) bool { return name == leader.Name }) {
			w.learnsThatItMisses("new")
			w.Net.Pause(follower)
			w.within(100*time.Millisecond, func() {
				for range 20 {
					w.misses(w.a, "new")
				}
			})
			w.Net.Resume(follower)
		}
	})
}

func TestAFileThatWasOpenedWithoutATermOutlivesItsName(t *testing.T) {
	runWithoutTerms(t, 1, func(w *world) {
		w.ok(w.b.FS().WriteFile(w.ctx, "frame", []byte("one")))
		w.learnsThatItMisses("new")
		frame := w.open(w.a, "frame", os.O_RDONLY)
		w.Net.Pause("a")
		w.ok(w.b.FS().Unlink(w.ctx, "frame"))
		time.Sleep(10 * time.Second)
		w.Net.Resume("a")
		if !w.a.Exists(w.ctx, frame.Node()) {
			t.Error("the open file is gone")
		}
	})
}

func TestAWalkSeesThatASnapshotHasGone(t *testing.T) {
	runWithoutTerms(t, 3, func(w *world) {
		w.mkdir(w.b, ".snap/s")
		w.learnsThatItMisses(".snap/s/new")
		w.Net.SetHook(func(call simnet.Call) simnet.Fate { // Only the walk's own calls may bring the news.
			return simnet.Fate{DropReply: call.From == "a" && slices.Contains([]uint16{wire.Attend.ID, wire.Heartbeat.ID}, call.Request.Method)}
		})
		w.learnsThatItMisses(".snap/s/new")
		w.ok(w.b.FS().Rmdir(w.ctx, ".snap/s"))
		w.fails(second(w.a.Lookup(w.ctx, client.Place{Dir: client.Node{Ino: client.Root.Ino, SnapDir: true}, Name: "s"})), syscall.ENOENT)
	})
}

// A mount lets a path go on from a removed directory, though the shard's refusal brings no record and no position.
func TestAStepFromARemovedDirectoryAsksTheShard(t *testing.T) {
	runWithoutTerms(t, 0, func(w *world) {
		w.mkdir(w.b, "d")
		w.mkdir(w.b, ".snap/s")
		dir := w.ref("d")
		snapDir := client.Place{Dir: dir, Name: ".snap"}
		snapshot := client.Place{Dir: w.ref("d/.snap"), Name: fmt.Sprint("_s_", client.Root.Ino)}
		w.ok(w.b.FS().Rmdir(w.ctx, "d"))
		w.ok(w.b.Sync(w.ctx))
		for w.a.Exists(w.ctx, dir) && w.ctx.Err() == nil { // This keeps the record recent, as a pause of the clocks would.
			time.Sleep(10 * time.Millisecond)
		}
		w.ok(second(w.a.Lookup(w.ctx, snapshot)))
		w.ok(w.b.FS().Rmdir(w.ctx, ".snap/s"))
		walk := w.beginWalk()
		w.fails(second(w.a.Stat(walk, dir, client.Latest)), syscall.ESTALE)
		for _, at := range []client.Place{snapshot, snapDir} {
			_, err := w.a.Lookup(walk, at)
			if errno := client.Errno(err); errno != syscall.ENOENT && errno != syscall.ESTALE {
				t.Errorf("%s is gone, but its lookup gave %v", at.Name, err)
			}
		}
	})
}

func TestAPathOfTheLibraryTakesOneRoundTripAtAnyDepth(t *testing.T) {
	runWithoutTerms(t, 3, func(w *world) {
		const shot = "a/b/c/d/e/f"
		w.ok(w.b.FS().MkdirAll(w.ctx, shot, 0o755))
		time.Sleep(quiet)
		w.stat(w.a, shot)
		reads := func() (sum uint64) {
			for _, method := range []string{"stat", "lookup", "list", "renew", "renew_at_once"} {
				sum += w.a.Counters().Calls[method]
			}
			return sum
		}
		for i := range 3 {
			frame := fmt.Sprint(shot, "/", i)
			w.ok(w.b.FS().Symlink(w.ctx, "target", frame+".other")) // So the directory has no lease.
			w.stat(w.a, "a")
			before := reads()
			w.ok(w.a.FS().WriteFile(w.ctx, frame+".tmp", []byte("pixels")))
			w.ok(w.a.FS().Rename(w.ctx, frame+".tmp", frame, 0))
			w.atMost("calls for the two paths of a save", reads()-before, 2*3) // A round trip is one call to each of three metas at most.
		}
	})
}
