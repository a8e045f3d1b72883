package client_test

import (
	"fmt"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/realmfs/realmfs/client"
	"github.com/realmfs/realmfs/internal/lab/sim"
	"github.com/realmfs/realmfs/internal/lab/sim/simnet"
	"github.com/realmfs/realmfs/internal/wire"
)

// wideEach is just enough files for a directory that no subtree lists unasked.
const wideEach = 260

// tenOfEach names ten files in each of publishWide's directories.
func tenOfEach(dirs, first int) (names []string) {
	for f := range 10 {
		for d := range dirs {
			names = append(names, fmt.Sprintf("asset%d/%d.tx", d, first+f))
		}
	}
	return names
}

// pinShow also waits for the listing of its top. The pin stays until the test ends.
func (w *world) pinShow(c *client.Client) *client.FS {
	w.t.Helper()
	pinned, _, err := c.Pin(w.ctx, w.stat(c, "show").Node)
	w.ok(err)
	w.ok(second(c.FSAt(pinned).ReadDir(w.ctx, ".")))
	return c.FSAt(pinned)
}

// statInNewPin publishes a file, and looks at some others in the next pin. The calls include those that ask ahead.
func (w *world) statInNewPin(c *client.Client, names []string) (calls uint64, took time.Duration) {
	w.t.Helper()
	w.publish("asset0/new")
	fs := w.pinShow(c)
	before := c.Counters().Calls["read_blob"]
	took = takes(func() {
		for _, name := range names {
			w.ok(second(fs.Stat(w.ctx, name)))
		}
	})
	time.Sleep(time.Second)
	return c.Counters().Calls["read_blob"] - before, took
}

func TestAfterAPublishATaskGetsItsPointersSideBySide(t *testing.T) {
	const dirs = 12
	for name, c := range map[string]struct {
		roundTrip    time.Duration
		calls, waits uint64
	}{
		// A wait is for a pointer or a blob, and takes two round trips: the store has to ask the shard.
		"at home":  {4 * time.Millisecond, 10 * dirs, 9}, // It asks for each name.
		"far away": {70 * time.Millisecond, dirs + 1, 3}, // It asks for each directory, and for the blob that has changed.
	} {
		t.Run(name, func(t *testing.T) {
			runWith(t, sim.Options{Shards: 1, Stores: 3, Clients: ownCredentials}, func(w *world) {
				w.publishWide(dirs, wideEach)
				w.Net.SetConditions(simnet.Conditions{Delay: c.roundTrip / 2})
				node, names := w.Connect("node"), tenOfEach(dirs, 0)
				w.statInNewPin(node, names)
				for range 2 { // What was asked ahead counts for the next pin too.
					calls, took := w.statInNewPin(node, names)
					w.t.Logf("%d calls in %v", calls, took)
					w.atMost("calls", calls, c.calls)
					w.atMost("waits", uint64(took/(2*c.roundTrip)), c.waits+1) // The store may have to renew its promise.
				}
				w.equal("reads at the shard", node.Counters().Calls["subtree"]+node.Counters().Calls["list"], 0)
			})
		})
	}
}

func TestWhatIsAskedAheadComesFromTheTasksOwnPin(t *testing.T) {
	runWith(t, sim.Options{Shards: 1, Stores: 3, Clients: ownCredentials}, func(w *world) {
		w.publishWide(1, wideEach)
		old := w.pinShow(w.a)
		for _, name := range tenOfEach(1, 0)[:3] {
			w.ok(second(old.Stat(w.ctx, name)))
		}
		w.fails(second(old.Stat(w.ctx, "asset0/new")), syscall.ENOENT)
		w.publish("asset0/1.tx", "asset0/new")
		w.ok(w.b.FS().Unlink(w.ctx, "show/asset0/2.tx"))

		next := w.pinShow(w.a)
		w.ok(second(next.Stat(w.ctx, "asset0/0.tx")))
		time.Sleep(time.Second)
		before := w.a.Counters().Calls["read_blob"]
		for _, name := range []string{"asset0/1.tx", "asset0/new"} {
			attr, err := next.Stat(w.ctx, name)
			w.ok(err)
			w.equal("the size of "+name, attr.Size, len(name))
		}
		w.fails(second(next.Stat(w.ctx, "asset0/2.tx")), syscall.ENOENT)
		w.equal("calls for what was asked ahead", w.a.Counters().Calls["read_blob"]-before, 0)
	})
}

func TestATaskThatReadsOtherFilesWastesFewCalls(t *testing.T) {
	runWith(t, sim.Options{Shards: 1, Stores: 3, Clients: ownCredentials}, func(w *world) {
		const dirs = 4
		w.publishWide(dirs, wideEach)
		w.statInNewPin(w.a, tenOfEach(dirs, 0))
		calls, _ := w.statInNewPin(w.a, append(tenOfEach(dirs, 100), "asset3/9.tx"))
		w.atMost("calls: one for each name, and four each for the top and the name that it repeats", calls, 10*dirs+1+2*4)
	})
}

func TestSlowStoresAreNotAskedAhead(t *testing.T) {
	runWith(t, sim.Options{Shards: 1, Stores: 3, Clients: ownCredentials}, func(w *world) {
		const dirs = 4
		w.publishWide(dirs, wideEach)
		names := tenOfEach(dirs, 0)
		w.statInNewPin(w.a, names)
		w.publish("asset0/new")
		fs := w.pinShow(w.a)
		time.Sleep(time.Second)
		var made atomic.Uint64
		w.Net.SetHook(func(call simnet.Call) simnet.Fate {
			if call.Request.Method != wire.MakeBlob.ID {
				return simnet.Fate{}
			}
			made.Add(1)
			late := make(chan struct{})
			time.AfterFunc(600*time.Millisecond, func() { close(late) })
			return simnet.Fate{HoldReply: late}
		})
		for _, name := range names[:20] {
			w.ok(second(fs.Stat(w.ctx, name)))
		}
		time.Sleep(5 * time.Second)
		w.atMost("pointers that the shard has made for 20 names", made.Load(), 20)
	})
}

func TestAFailureInAskingAheadCostsOnlyTime(t *testing.T) {
	runWith(t, sim.Options{Shards: 1, Stores: 3, Clients: ownCredentials}, func(w *world) {
		w.publishWide(1, wideEach)
		names := tenOfEach(1, 0)
		w.statInNewPin(w.a, names)
		w.publish("asset0/new")
		fs := w.pinShow(w.a)
		var calls atomic.Int64
		w.Net.SetHook(func(call simnet.Call) simnet.Fate {
			return simnet.Fate{DropRequest: call.Request.Method == wire.ReadBlob.ID && calls.Add(1) > 1}
		})
		w.within(2*time.Second, func() {
			for _, name := range names {
				w.ok(second(fs.Stat(w.ctx, name)))
			}
		})
	})
}
