package client_test

import (
	"errors"
	"fmt"
	"os"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/realmfs/realmfs/client"
	"github.com/realmfs/realmfs/internal/lab/sim"
	"github.com/realmfs/realmfs/internal/lab/sim/simnet"
	"github.com/realmfs/realmfs/internal/wire"
	"github.com/realmfs/realmfs/internal/wire/pb"
)

// In these tests client a keeps its read leases through its own changes.

func runKeeping(t *testing.T, test func(*world)) {
	runWith(t, sim.Options{Shards: 1, Configure: func(config *client.Config) { config.AlwaysKeepLeases = true }}, test)
}

// ownDir has a make a directory with some files, and cache all of it.
func (w *world) ownDir(dir string, files ...string) {
	w.mkdir(w.a, dir)
	for _, name := range files {
		w.save(w.a, dir+"/"+name, []byte(name))
	}
	w.listed(w.a, dir)
}

func (w *world) listed(c *client.Client, dir string) (names string) {
	page, err := c.List(w.ctx, w.stat(c, dir).Node, "", 0, false)
	w.ok(err)
	for _, entry := range page.Entries {
		names += entry.Name
	}
	return names
}

// holdFirstAnswer delays the answer to a's next commit.
func (w *world) holdFirstAnswer(delay time.Duration) {
	first := make(chan (<-chan struct{}), 1)
	first <- after(delay)
	close(first)
	w.Net.SetHook(func(call simnet.Call) simnet.Fate {
		if call.From == "a" && call.Request.Method == wire.Commit.ID {
			return simnet.Fate{HoldReply: <-first}
		}
		return simnet.Fate{}
	})
}

func TestR17ALoneClientLooksNothingUpBetweenItsChanges(t *testing.T) {
	run(t, func(w *world) {
		w.ownDir("earlier", "0", "1", "2", "3", "4", "5", "6", "7") // That makes a run.
		w.ownDir("shot")
		before := w.a.Counters().Calls
		for i := range 20 {
			temporary, frame := fmt.Sprint("shot/.", i), fmt.Sprint("shot/", i%4)
			w.misses(w.a, temporary)
			f := w.open(w.a, temporary, os.O_CREATE|os.O_WRONLY)
			w.write(f, 0, noise(1, 1+i))
			w.ok(f.Flush(w.ctx))
			w.equal("unfinished before the last close", w.stat(w.a, temporary).Writing, true)
			w.ok(f.Close(w.ctx))
			w.equal("unfinished after it", w.stat(w.a, temporary).Writing, false)
			w.ok(w.open(w.a, temporary, os.O_RDONLY).Close(w.ctx))
			w.ok(w.a.FS().SetAttr(w.ctx, temporary, client.AttrChange{Mode: new(uint32(0o600))}))
			w.ok(w.a.FS().Rename(w.ctx, temporary, frame, 0))
			w.misses(w.a, temporary)
			w.equal("size", w.stat(w.a, frame).Size, 1+i)
		}
		w.ok(w.a.FS().Unlink(w.ctx, "shot/2"))
		w.equal("the listing", w.listed(w.a, "shot"), "013")
		for _, method := range []string{"lookup", "stat", "list"} {
			w.equal(method, w.a.Counters().Calls[method], before[method])
		}
		w.holds(w.a, "shot/3", noise(1, 20))
		w.ok(w.b.FS().Unlink(w.ctx, "shot/1"))
		w.misses(w.a, "shot/1")
	})
}

func TestR17AClientSeesItsOwnChangeOnceAnotherHas(t *testing.T) {
	for name, sees := range map[string]func(*world, client.Node){
		"by the name":    func(w *world, _ client.Node) { w.misses(w.a, "shot/a") },
		"by the new one": func(w *world, _ client.Node) { w.stat(w.a, "shot/b") },
		"in a listing":   func(w *world, _ client.Node) { w.equal("the listing", w.listed(w.a, "shot"), "b") },
		"in the inode": func(w *world, file client.Node) {
			attr, err := w.a.Stat(w.ctx, file, client.Latest)
			w.ok(err)
			w.equal("ctime", attr.Ctime, w.stat(w.b, "shot/b").Ctime)
		},
	} {
		t.Run(name, func(t *testing.T) {
			runKeeping(t, func(w *world) {
				w.ownDir("shot", "a")
				file := w.stat(w.a, "shot/a").Node
				w.holdFirstAnswer(100 * time.Millisecond)
				renamed := background(func() error { return w.a.FS().Rename(w.ctx, "shot/a", "shot/b", 0) })
				time.Sleep(20 * time.Millisecond)
				w.stat(w.b, "shot/b")
				sees(w, file)
				w.ok(renamed())
			})
		})
	}
}

func TestR17OwnChangesMayBeAnsweredInAnyOrder(t *testing.T) {
	for _, second := range []string{"a", "b"} {
		t.Run(second, func(t *testing.T) {
			runKeeping(t, func(w *world) {
				w.ownDir("shot")
				w.mkdir(w.a, "shot/a")
				w.holdFirstAnswer(100 * time.Millisecond)
				removed := background(func() error { return w.a.FS().Rmdir(w.ctx, "shot/a") })
				time.Sleep(30 * time.Millisecond)
				w.ok(w.a.FS().Symlink(w.ctx, "target", "shot/"+second)) // It takes another lane.
				w.ok(removed())
				w.stat(w.a, "shot/"+second)
				w.equal("the listing", w.listed(w.a, "shot"), second)
			})
		})
	}
}

func TestR17AFileOpenedUnderALeaseOutlivesItsRemovalByTheSameClient(t *testing.T) {
	runKeeping(t, func(w *world) {
		w.ownDir("shot", "a")
		w.holds(w.a, "shot/a", []byte("a"))
		time.Sleep(3 * wire.LongPoll) // Its pins end.
		w.stat(w.a, "shot/a")
		time.Sleep(10 * time.Millisecond)
		w.Net.SetHook(func(call simnet.Call) simnet.Fate {
			return simnet.Fate{DropRequest: call.From == "a" && call.Request.Method == wire.Attend.ID}
		})
		f := w.open(w.a, "shot/a", os.O_RDONLY)
		w.ok(w.a.FS().Unlink(w.ctx, "shot/a"))
		time.Sleep(15 * time.Second)
		w.equal("the file exists", w.a.Exists(w.ctx, f.Node()), true)
	})
}

// The cache takes the name for another file's, and so cannot tell which inode loses a link.
func TestR17ARemovalByAnOutdatedNameKeepsNoOtherLease(t *testing.T) {
	runKeeping(t, func(w *world) {
		w.ownDir("x", "a")
		w.ownDir("y", "b")
		x, y := w.stat(w.a, "x").Node, w.stat(w.a, "y").Node
		time.Sleep(3 * wire.LongPoll) // It stops polling, and hears of no recall.
		w.ok(w.b.FS().Unlink(w.ctx, "y/b"))
		w.ok(w.b.FS().Link(w.ctx, "x/a", "y/b"))
		var kept [][]uint64
		intercept(w, wire.Commit, func(request *pb.CommitRequest, _ simnet.Call) simnet.Fate {
			kept = append(kept, request.Header.Kept)
			return simnet.Fate{HoldReply: after(10 * time.Millisecond)}
		})
		var waits []func() error
		for _, name := range []string{"c", "d"} { // The first has a commit to itself, and the second goes with the removal.
			waits = append(waits, background(func() error { return second(w.a.Make(w.ctx, client.Place{Dir: x, Name: name}, client.Spec{})) }))
			time.Sleep(time.Millisecond)
		}
		w.ok(errors.Join(w.a.Remove(w.ctx, client.Place{Dir: y, Name: "b"}, false), waits[0](), waits[1]()))
		w.equal("the kept leases", kept, [][]wire.ReadLease{{wire.ContentsLease(x.Ino)}, {wire.ContentsLease(y.Ino)}})
		w.equal("links", w.stat(w.a, "x/a").Links, 1)
	})
}

func TestR17ARecallOverrulesAKeptLease(t *testing.T) {
	runKeeping(t, func(w *world) {
		w.ownDir("shot", "a")
		file := w.stat(w.a, "shot/a").Node
		w.holdFirstAnswer(100 * time.Millisecond)
		changed := background(func() error { return second(w.a.SetAttr(w.ctx, file, client.AttrChange{Mode: new(uint32(0o600))})) })
		time.Sleep(20 * time.Millisecond)
		w.ok(second(w.b.SetAttr(w.ctx, file, client.AttrChange{Mode: new(uint32(0o400))})))
		w.ok(changed())
		attr, err := w.a.Stat(w.ctx, file, client.Latest)
		w.ok(err)
		w.equal("mode", attr.Mode&0o777, 0o400)
	})
}

func TestR17ManyThreadsInDirectoriesOfTheirOwnMakeARun(t *testing.T) {
	runWith(t, sim.Options{Shards: 1}, func(w *world) {
		var places []client.Place
		for i := range 10 {
			time.Sleep(200 * time.Millisecond)
			w.ownDir(fmt.Sprint(i))
			places = append(places, client.Place{Dir: w.stat(w.a, fmt.Sprint(i)).Node, Name: "new"})
		}
		var waits []func() error
		for _, at := range places {
			waits = append(waits, background(func() error { return second(w.a.Make(w.ctx, at, client.Spec{})) }))
			synctest.Wait()
		}
		for _, made := range waits {
			w.ok(made())
		}
		before := w.a.Counters().Calls["lookup"]
		w.ok(second(w.a.Lookup(w.ctx, places[9])))
		w.equal("lookups", w.a.Counters().Calls["lookup"], before)
	})
}

func TestR17AClientThatPausesAfterASaveDelaysNoOtherSave(t *testing.T) {
	run(t, func(w *world) {
		w.ownDir("shot")
		for i := range 10 {
			time.Sleep(200 * time.Millisecond)
			w.misses(w.a, "shot/temporary")
			w.save(w.a, "shot/temporary", []byte("frame"))
			w.misses(w.a, fmt.Sprint("shot/", i))
			w.stat(w.a, "shot/temporary")
			w.ok(w.a.FS().Rename(w.ctx, "shot/temporary", fmt.Sprint("shot/", i), 0))
		}
		w.Net.Pause("a")
		defer w.Net.Resume("a")
		w.within(20*time.Millisecond, func() { w.save(w.b, "shot/next", []byte("frame")) })
	})
}

func TestR17AWalkThatSeesAnOwnChangeSeesWhatCameBeforeIt(t *testing.T) {
	runWith(t, sim.Options{Shards: 1, Configure: func(config *client.Config) { config.NoReadLeases = true }}, func(w *world) {
		w.ownDir("x")
		w.ownDir("y")
		x, y := w.stat(w.a, "x").Node, w.stat(w.a, "y").Node
		frame, done := client.Place{Dir: x, Name: "frame"}, client.Place{Dir: y, Name: "done"}
		walk := new(w.a.BeginWalk(x)).Context(w.ctx)
		w.fails(second(w.a.Lookup(walk, frame)), syscall.ENOENT)
		w.ok(second(w.b.Make(w.ctx, frame, client.Spec{})))
		w.ok(second(w.a.Make(w.ctx, done, client.Spec{})))
		w.ok(second(w.a.Lookup(walk, done)))
		w.ok(second(w.a.Lookup(walk, frame)))
	})
}

func TestR17AKeptLeaseIsRecalledFromItsOtherHolders(t *testing.T) {
	runKeeping(t, func(w *world) {
		w.ownDir("shot", "a")
		time.Sleep(quiet)
		w.equal("the listing", w.listed(w.b, "shot"), "a")
		w.ok(w.a.FS().Unlink(w.ctx, "shot/a"))
		w.misses(w.b, "shot/a")
	})
}
