package client_test

import (
	"fmt"
	"path"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/realmfs/realmfs/client"
	"github.com/realmfs/realmfs/internal/credential"
	"github.com/realmfs/realmfs/internal/lab/sim"
	"github.com/realmfs/realmfs/internal/lab/sim/simnet"
	"github.com/realmfs/realmfs/internal/realm"
	"github.com/realmfs/realmfs/internal/wire"
	"github.com/realmfs/realmfs/internal/wire/pb"
)

// ownCredentials gives each client a credential of its own.
var ownCredentials = credential.Holder{Role: credential.Render}

// publishWide fills directories below show with files that hold their own names, and returns the name of one file in each.
func (w *world) publishWide(dirs, each int) (some []string) {
	var saves errgroup.Group
	saves.SetLimit(64)
	for d := range dirs {
		w.ok(w.b.FS().MkdirAll(w.ctx, fmt.Sprint("show/asset", d), 0o755))
		for f := range each {
			name := fmt.Sprintf("asset%d/%d.tx", d, f)
			if f == d%each {
				some = append(some, name)
				saves.Go(func() error { return w.b.FS().WriteFile(w.ctx, "show/"+name, []byte(name)) })
			} else {
				saves.Go(func() error { return w.b.FS().WriteFile(w.ctx, "show/"+name, nil) })
			}
		}
	}
	w.ok(saves.Wait())
	return some
}

// task pins show, and reads some files that hold their own names. It lists those that end in a slash.
func (w *world) task(c *client.Client, names []string) error {
	show, err := c.FS().Stat(w.ctx, "show")
	if err != nil {
		return err
	}
	pinned, release, err := c.Pin(w.ctx, show.Node)
	if err != nil {
		return err
	}
	defer release()
	return w.readOwnNames(c.FSAt(pinned), names)
}

func (w *world) readOwnNames(fs *client.FS, names []string) error {
	for _, name := range names {
		if dir, isDir := strings.CutSuffix(name, "/"); isDir {
			if entries, err := fs.ReadDir(w.ctx, dir); len(entries) == 0 {
				return fmt.Errorf("%s is empty: %w", dir, err)
			}
		} else if data, err := fs.ReadFile(w.ctx, name); err != nil || string(data) != name {
			return fmt.Errorf("%s holds %q: %w", name, data, err)
		}
	}
	return nil
}

// withListings puts the directory of each file before it.
func withListings(files []string) (names []string) {
	for _, file := range files {
		names = append(names, path.Dir(file)+"/", file)
	}
	return names
}

// launchCost is the bytes of the replies in a launch.
type launchCost struct {
	metasToNodes, metasToStores, blobsToNodes int
}

// launch runs a task on each node at once.
func (w *world) launch(nodes []*client.Client, names []string) (cost launchCost) {
	w.t.Helper()
	var mu sync.Mutex
	w.Net.SetHook(func(call simnet.Call) simnet.Fate {
		return simnet.Fate{Replied: func(reply *wire.Reply) {
			mu.Lock()
			defer mu.Unlock()
			switch size, toNode := len(reply.Message)+len(reply.Bulk), strings.HasPrefix(call.From, "node"); {
			case toNode && strings.HasPrefix(call.To, "meta"):
				cost.metasToNodes += size
			case toNode && call.Request.Method == wire.ReadBlob.ID:
				cost.blobsToNodes += size
			case call.Request.Method == wire.MakeBlob.ID:
				cost.metasToStores += size
			}
		}}
	})
	var tasks errgroup.Group
	for _, node := range nodes {
		tasks.Go(func() error { return w.task(node, names) })
	}
	w.ok(tasks.Wait())
	w.Net.SetHook(nil)
	mu.Lock()
	defer mu.Unlock()
	return cost
}

func (w *world) nodes(count int) (nodes []*client.Client) {
	for i := range count {
		nodes = append(nodes, w.Connect(fmt.Sprint("node", i)))
	}
	return nodes
}

func TestALaunchCostsTheMetasItsTreeOnceAndAPublishOneDirectory(t *testing.T) {
	for name, shape := range map[string]struct{ stores, dirs, each int }{
		"few stores": {3, 8, 300}, "many stores": {12, 8, 300},
	} {
		t.Run(name, func(t *testing.T) {
			runWith(t, sim.Options{Stores: shape.stores, Clients: ownCredentials}, func(w *world) {
				names, nodes := withListings(w.publishWide(shape.dirs, shape.each)), w.nodes(8)
				cold := w.launch(nodes, names)
				tree := cold.blobsToNodes / len(nodes)
				w.t.Logf("cold: %+v", cold)
				if tree < 10*shape.dirs*shape.each {
					w.t.Fatalf("only %d bytes of blobs have reached a node", tree)
				}
				w.atMost("bytes from the metas for a cold node", uint64(cold.metasToNodes/len(nodes)), 3000)
				w.atMost("bytes from the metas to the stores", uint64(cold.metasToStores), uint64(tree*11/10))

				w.publish("asset3/new")
				next := w.launch(nodes, append(names, "asset3/new"))
				w.t.Logf("after a publish: %+v", next)
				directory := uint64(tree/shape.dirs + 4000)
				w.atMost("bytes from the metas for a node after a publish", uint64(next.metasToNodes/len(nodes)), 3000)
				w.atMost("bytes from the metas to the stores", uint64(next.metasToStores), directory)
				w.atMost("bytes of blobs for a node", uint64(next.blobsToNodes/len(nodes)), directory)
			})
		})
	}
}

func TestAFewFilesOfLargeDirectoriesCostNoListingsUnlessTheyAreFarAway(t *testing.T) {
	runWith(t, sim.Options{Shards: 1, Stores: 3, Clients: ownCredentials}, func(w *world) {
		const dirs, each = 4, 600
		names, near := w.publishWide(dirs, each), w.nodes(4)
		cost := w.launch(near, names)
		w.atMost("bytes from the metas, for all nodes", uint64(cost.metasToStores), 1000*dirs)
		w.atMost("bytes for a node", uint64(cost.blobsToNodes/len(near)), 1000*dirs)
		w.atMost("calls of a node: one for the top, and one for each name", near[0].Counters().Calls["read_blob"], dirs+1)

		pinned, release, err := near[0].Pin(w.ctx, w.stat(near[0], "show").Node)
		w.ok(err)
		defer release()
		statAll := func(c *client.Client) uint64 {
			before := c.Counters().Calls["read_blob"]
			for f := range each {
				w.ok(second(c.FSAt(pinned).Stat(w.ctx, fmt.Sprintf("asset1/%d.tx", f))))
			}
			return c.Counters().Calls["read_blob"] - before
		}
		w.atMost("calls for all the files of a directory", statAll(near[0]), 40)

		w.Net.SetConditions(simnet.Conditions{Delay: 20 * time.Millisecond})
		far := w.Connect("far")
		w.ok(w.task(far, names[1:2]))
		w.equal("calls for the rest, from far away", statAll(far), 0)
	})
}

func TestAFurtherNodeAsksTheShardsOnlyForEditions(t *testing.T) {
	for name, shape := range map[string]struct{ dirs, each int }{"small directories": {300, 2}, "one large directory": {1, 2200}} {
		t.Run(name, func(t *testing.T) {
			runWith(t, sim.Options{Clients: ownCredentials}, func(w *world) {
				names, nodes := w.publishWide(shape.dirs, shape.each), w.nodes(2)
				large := noise(1, (wire.MaxBriefMap+1)*mib)
				w.save(w.b, "show/asset0/large", large)
				w.ok(w.task(nodes[0], names))
				cost := w.launch(nodes[1:], names)
				w.atMost("bytes from the metas", uint64(cost.metasToNodes+cost.metasToStores), 3000)

				pinned, release, err := nodes[1].Pin(w.ctx, w.stat(nodes[1], "show").Node)
				w.ok(err)
				defer release()
				before := nodes[1].Counters().MetaReads
				data, err := nodes[1].FSAt(pinned).ReadFile(w.ctx, "asset0/large")
				w.ok(err)
				w.same("a file with a long map", data, large)
				entries, err := nodes[1].FSAt(pinned).ReadDir(w.ctx, "asset0")
				w.ok(err)
				w.equal("entries", len(entries), shape.each+1)
				w.equal("reads at shards", nodes[1].Counters().MetaReads-before, 0)
			})
		})
	}
}

func TestBlobsThatFailCostOnlyTime(t *testing.T) {
	falsify := func(method uint16) func(*world) {
		return func(w *world) {
			w.Net.SetHook(func(call simnet.Call) simnet.Fate {
				return simnet.Fate{Replied: func(reply *wire.Reply) {
					if call.Request.Method == method && len(reply.Bulk) > 0 {
						reply.Bulk[len(reply.Bulk)/2]++
					}
				}}
			})
		}
	}
	drop := func(method uint16) func(*world) {
		return func(w *world) {
			w.Net.SetHook(func(call simnet.Call) simnet.Fate { return simnet.Fate{DropRequest: call.Request.Method == method} })
		}
	}
	for name, fault := range map[string]struct {
		begin  func(*world)
		limit  time.Duration
		direct bool // The node has to ask the shards.
		stores int
	}{
		"false bytes":                   {falsify(wire.ReadBlob.ID), time.Second, true, 0},
		"all stores are silent":         {drop(wire.ReadBlob.ID), 2 * time.Second, true, 0},
		"no store reaches a shard":      {drop(wire.MakeBlob.ID), 4 * time.Second, true, 0},
		"no store reaches the timeline": {drop(wire.ConfirmEdition.ID), 2 * time.Second, true, 0},
		"a store is paused":             {func(w *world) { w.Net.Pause(w.Stores[0].Name) }, 2 * time.Second, false, 0},
		"one of many is paused":         {func(w *world) { w.Net.Pause(w.Stores[0].Name) }, 2 * time.Second, false, 12},
		"a store is dead":               {func(w *world) { w.Stores[0].Kill() }, time.Second, false, 0},
	} {
		t.Run(name, func(t *testing.T) {
			runWith(t, sim.Options{Stores: fault.stores, Clients: ownCredentials}, func(w *world) {
				names := w.publishWide(12, 40)
				pinned, release, err := w.b.Pin(w.ctx, w.stat(w.b, "show").Node)
				w.ok(err)
				defer release()
				w.publish("new") // So no store has the pointers yet.
				fault.begin(w)
				defer w.Net.Resume(w.Stores[0].Name)
				w.within(fault.limit, func() { w.ok(w.task(w.a, names)) })
				w.equal("whether it has asked the shards", w.a.Counters().Calls["subtree"] > 0, fault.direct)
				w.ok(w.readOwnNames(w.b.FSAt(pinned), names))
			})
		})
	}
}

func TestWhatTheStoresHaveOfADeletedSnapshotGoesStale(t *testing.T) {
	for _, isPin := range []bool{false, true} {
		t.Run(fmt.Sprint("pin ", isPin), func(t *testing.T) {
			runWith(t, sim.Options{Shards: 1}, func(w *world) {
				w.publishWide(1, 300)
				w.mkdir(w.b, "show/.snap/v1")
				top, other := w.stat(w.b, "show/.snap/v1").Node, w.Connect("other")
				if isPin {
					pinned, release, err := w.b.Pin(w.ctx, w.stat(w.b, "show").Node)
					w.ok(err)
					defer release()
					top = pinned
				}
				w.a.ExpectTasks(top)
				other.ExpectTasks(top)
				for f := range 3 {
					w.ok(second(other.FSAt(top).Stat(w.ctx, fmt.Sprintf("asset0/%d.tx", f))))
				}
				w.ok(second(w.a.FSAt(top).Stat(w.ctx, "asset0/0.tx")))
				w.equal("reads at the shard", w.cost(func() { w.ok(second(w.a.FSAt(top).Stat(w.ctx, "asset0/1.tx"))) }).MetaReads, 0)
				if isPin {
					w.ok(second(wire.BreakPin.Ask(w.ctx, w.Router, realm.Timeline, &pb.BreakPinRequest{Sequence: top.Snapshot})))
					w.mkdir(w.b, "show/.snap/v2") // Unlike a deletion, that has not waited for the shard.
				} else {
					w.ok(w.b.FS().Rmdir(w.ctx, "show/.snap/v1"))
				}
				w.fails(second(w.a.FSAt(top).Stat(w.ctx, "asset0/2.tx")), syscall.ESTALE)
			})
		})
	}
}

func TestANewLeaderKeepsALaunchOffTheShards(t *testing.T) {
	runWith(t, sim.Options{Shards: 1, Clients: ownCredentials}, func(w *world) {
		names := withListings(w.publishWide(6, 300))
		pinned, release, err := w.a.Pin(w.ctx, w.stat(w.a, "show").Node)
		w.ok(err)
		defer release()
		w.ok(w.readOwnNames(w.a.FSAt(pinned), names[:1]))
		before := w.a.Counters().MetaReads
		for _, meta := range w.Metas {
			meta.Stop()
			meta.Start()
			w.ok(sim.Await(w.ctx, w.MetasHealthy))
		}
		w.ok(w.readOwnNames(w.a.FSAt(pinned), names))
		w.atMost("reads at the shard", w.a.Counters().MetaReads-before, 1)
	})
}
