package client_test

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"path"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/realmfs/realmfs/client"
	"github.com/realmfs/realmfs/internal/lab/sim"
	"github.com/realmfs/realmfs/internal/lab/sim/simnet"
	"github.com/realmfs/realmfs/internal/wire"
	"github.com/realmfs/realmfs/internal/wire/pb"
)

// publish has client b save files below show, each of which holds its own name.
func (w *world) publish(names ...string) map[string]string {
	files := map[string]string{}
	for _, name := range names {
		w.ok(w.b.FS().MkdirAll(w.ctx, path.Dir("show/"+name), 0o755))
		w.save(w.b, "show/"+name, []byte(name))
		files[name] = name
	}
	return files
}

func assetNames(assets, each int) (names []string) {
	for i := range assets * each {
		names = append(names, fmt.Sprintf("props/asset%d/v1/%d.tx", i/each, i))
	}
	return names
}

// holdsTree has client a list and read all of a tree.
func (w *world) holdsTree(top string, want map[string]string) {
	w.t.Helper()
	found := map[string]string{}
	for dirs := []string{""}; len(dirs) > 0; dirs = dirs[1:] {
		entries, err := w.a.FS().ReadDir(w.ctx, path.Join(top, dirs[0]))
		w.ok(err)
		for _, entry := range entries {
			name := path.Join(dirs[0], entry.Name)
			if entry.Node.IsDir() {
				dirs = append(dirs, name)
				continue
			}
			data, err := w.a.FS().ReadFile(w.ctx, path.Join(top, name))
			w.ok(err)
			found[name] = string(data)
		}
	}
	w.equal("the tree", found, want)
}

func TestAColdSnapshotCostsAFewCallsAndTheNextNoData(t *testing.T) {
	run(t, func(w *world) {
		files := w.publish(assetNames(12, 4)...)
		w.mkdir(w.b, "show/.snap/one")
		w.holdsTree("show/.snap/one", files)
		calls := w.a.Counters().Calls
		w.atMost("subtrees", calls["subtree"], 6)
		w.equal("listings", calls["list"], 0)

		files["props/new"] = w.publish("props/new")["props/new"]
		w.mkdir(w.b, "show/.snap/two")
		w.equal("bytes fetched", w.cost(func() { w.holdsTree("show/.snap/two", files) }).FetchedBytes, len("props/new"))

		dir := w.stat(w.a, "show/.snap/two/props/asset3/v1").Node
		absent := func() { w.fails(second(w.a.Lookup(w.ctx, client.Place{Dir: dir, Name: "absent"})), syscall.ENOENT) }
		w.equal("calls for an absent name", w.cost(absent).MetaReads, 0)
	})
}

// The tree is larger than the first fetch in a snapshot that nobody has pinned.
func TestAPinnedTreeCostsAFewCalls(t *testing.T) {
	run(t, func(w *world) {
		var names []string
		for i := range 100 {
			names = append(names, fmt.Sprintf("software/linux/package%d/v1/lib/library.so", i))
		}
		w.publish(names...)
		pinned, release, err := w.a.Pin(w.ctx, w.stat(w.a, "show").Node)
		w.ok(err)
		defer release()
		for _, name := range names {
			data, err := w.a.FSAt(pinned).ReadFile(w.ctx, name)
			w.ok(err)
			w.equal(name, string(data), name)
		}
		calls := w.a.Counters().Calls
		w.atMost("pointers and blobs", calls["read_blob"], 12)
		w.equal("subtrees from shards", calls["subtree"], 0)
	})
}

// With a small cache the replies are small too, and end in the middle of directories.
func TestSubtreesOfAnySizeShowExactlyTheSnapshot(t *testing.T) {
	for seed, cacheBytes := range []int64{16 << 10, 64 << 10, 200 << 10, 0} {
		t.Run(fmt.Sprint(cacheBytes), func(t *testing.T) {
			runWith(t, sim.Options{CacheBytes: cacheBytes}, func(w *world) {
				random := rand.New(rand.NewPCG(uint64(seed), 0))
				anyName := func(i int) string { return fmt.Sprintf("%d/%d/f%d", random.IntN(3), random.IntN(1+random.IntN(3)), i) }
				files := map[string]string{}
				for i := range 50 {
					maps.Copy(files, w.publish(anyName(i), fmt.Sprint("top", i/2)))
				}
				w.mkdir(w.b, "show/.snap/looked-up")
				w.mkdir(w.b, "show/.snap/listed")
				names := slices.Sorted(maps.Keys(files))
				for i := 0; i+1 < len(names); i += 5 {
					w.ok(w.b.FS().Rename(w.ctx, "show/"+names[i], "show/"+names[i]+".later", 0))
					w.save(w.b, "show/"+names[i+1], []byte("later"))
				}
				for _, name := range slices.Backward(names) {
					w.holds(w.a, "show/.snap/looked-up/"+name, []byte(name))
					w.fails(second(w.a.FS().Stat(w.ctx, "show/.snap/looked-up/"+name+".later")), syscall.ENOENT)
				}
				w.holdsTree("show/.snap/listed", files)
			})
		})
	}
}

func TestASubtreeThatEndsAmongNamesOfOtherTimesHidesNothing(t *testing.T) {
	runWith(t, sim.Options{CacheBytes: 200 << 10}, func(w *world) {
		files := w.publish("z")
		w.mkdir(w.b, "show/.snap/early")
		for i := range 520 {
			w.ok(w.b.FS().Symlink(w.ctx, "a", fmt.Sprint("show/later", i)))
		}
		w.holdsTree("show/.snap/early", files)
	})
}

func TestASnapshotCanBeReadThoughNoSubtreeArrives(t *testing.T) {
	run(t, func(w *world) {
		files := w.publish("a/b", "c")
		w.mkdir(w.b, "show/.snap/s")
		intercept(w, wire.Subtree, func(*pb.SubtreeRequest, simnet.Call) simnet.Fate { return simnet.Fate{DropRequest: true} })
		w.holdsTree("show/.snap/s", files)
	})
}

func TestASilentShardDelaysOnlyItsOwnPartOfASnapshot(t *testing.T) {
	run(t, func(w *world) {
		x, y := w.twoShards()
		w.save(w.b, "f", []byte("f"))
		w.mkdir(w.b, ".snap/s")
		silent := []uint64{w.stat(w.b, x).Node.Ino, w.stat(w.b, y).Node.Ino}
		intercept(w, wire.Subtree, func(request *pb.SubtreeRequest, _ simnet.Call) simnet.Fate {
			return simnet.Fate{DropRequest: slices.Contains(silent, request.Inos[0])}
		})
		w.within(100*time.Millisecond, func() { w.holds(w.a, ".snap/s/f", []byte("f")) })
	})
}

func TestASubtreeThatIsCutForItsSizeHidesNothing(t *testing.T) {
	run(t, func(w *world) {
		files := w.publish(assetNames(1, 40)...)
		for name := range files {
			w.ok(w.b.SetXattr(w.ctx, w.stat(w.b, "show/"+name).Node, "user.notes", make([]byte, 32<<10), 0))
		}
		w.mkdir(w.b, "show/.snap/s")
		w.holdsTree("show/.snap/s", files)
		w.equal("ordinary pages", w.a.Counters().Calls["list"], 1)
	})
}
