package client_test

import (
	"fmt"
	"path"
	"testing"
	"time"

	"github.com/realmfs/realmfs/client"
)

func TestSmallDirectoriesCostOneCallEachAtMost(t *testing.T) {
	run(t, func(w *world) {
		var tasks []func()
		for k := range 10 {
			tasks = append(tasks, w.assets(fmt.Sprint("show/", k, "/v1/textures"), 5))
		}
		// There are 32 directories. Asking for names one by one takes over 60 calls.
		w.atMost("reads", w.cost(func() {
			for _, task := range tasks {
				task()
			}
		}).MetaReads, 32)
	})
}

func TestSmallFilesAreReadAheadOnlyInTheOrderOfTheListing(t *testing.T) {
	run(t, func(w *world) {
		w.mkdir(w.b, "textures")
		name := func(i int) string { return fmt.Sprintf("textures/%02d", i) }
		for i := range 30 {
			w.save(w.b, name(i), []byte(name(i)))
		}
		time.Sleep(quiet)
		fetches := func(files ...int) uint64 {
			before := w.a.Counters().CacheMisses
			for _, i := range files {
				w.holds(w.a, name(i), []byte(name(i)))
			}
			return w.a.Counters().CacheMisses - before
		}
		w.equal("fetches for scattered files", fetches(25, 3, 20), 3)
		w.equal("fetches for two neighbours", fetches(5, 6), 2+4)
		w.save(w.b, name(7), []byte("newer"))
		w.holds(w.a, name(7), []byte("newer"))
	})
}

func TestARepublishedDirectoryCostsItsReaderFewCalls(t *testing.T) {
	run(t, func(w *world) {
		task := w.assets("scene", 100)
		task()
		w.save(w.b, "scene/new", []byte("new"))
		w.ok(w.b.FS().Rename(w.ctx, "scene/new", "scene/camera", 0))
		w.atMost("reads", w.cost(task).MetaReads, 12)
		w.holds(w.a, "scene/camera", []byte("new"))
	})
}

func TestADirectoryThatIsBeingRenderedIntoIsNotLeased(t *testing.T) {
	run(t, func(w *world) {
		task := w.assets("shot", 5)
		for i := range 20 {
			w.save(w.b, fmt.Sprint("shot/frame", i), []byte("new"))
		}
		task()
		if reads := w.cost(task).MetaReads; reads < 10 {
			t.Errorf("ten lookups took %d reads, so a save would have to wait for this reader", reads)
		}
	})
}

func TestAListingHasTheLatestMaps(t *testing.T) {
	run(t, func(w *world) {
		w.assets("textures", 3)()
		w.save(w.b, "textures/1", []byte("new"))
		time.Sleep(quiet)
		w.holds(w.a, "textures/0", []byte("old"))
		w.holds(w.a, "textures/1", []byte("new"))
	})
}

func TestFilesThatWereMovedBetweenShardsComeWithOneCallInASnapshot(t *testing.T) {
	run(t, func(w *world) {
		from, to := w.twoShards()
		for i := range 40 {
			name := fmt.Sprint("/", i)
			w.save(w.b, from+name, []byte(name))
			w.ok(w.b.FS().Rename(w.ctx, from+name, to+name, 0))
		}
		w.mkdir(w.b, to+"/.snap/s")
		dir := w.stat(w.a, to+"/.snap/s").Node
		w.equal("reads", w.cost(func() {
			page, err := w.a.List(w.ctx, dir, "", 0, true)
			w.ok(err)
			w.equal("entries", len(page.Entries), 40)
			for _, entry := range page.Entries {
				f, err := w.a.OpenNode(w.ctx, entry.Attr.Node, client.OpenOptions{})
				w.ok(err)
				w.shows(f, []byte("/"+entry.Name))
				w.ok(f.Close(w.ctx))
			}
		}).MetaReads, 2)
	})
}

func TestASnapshotIsReadAheadFromTheFirstFileOfADirectory(t *testing.T) {
	run(t, func(w *world) {
		w.mkdir(w.b, "shot")
		for i := range 5 {
			w.mkdir(w.b, fmt.Sprint("shot/dir", i))
			w.save(w.b, fmt.Sprint("shot/empty", i), nil)
			w.save(w.b, fmt.Sprint("shot/frame", i), []byte("pixels"))
		}
		w.mkdir(w.b, "shot/.snap/s")
		w.holds(w.a, "shot/.snap/s/frame0", []byte("pixels"))
		w.equal("fetches", w.a.Counters().CacheMisses, 1+4)
	})
}

func TestTakingASnapshotDoesNotListIt(t *testing.T) {
	run(t, func(w *world) {
		const files, bytesForAFile = 20, 400
		w.assets("shot", files)
		w.mkdir(w.a, "shot/.snap/first")
		before := w.a.Counters().CachedMetadataBytes
		w.mkdir(w.a, "shot/.snap/second")
		w.atMost("bytes cached", uint64(w.a.Counters().CachedMetadataBytes-before), files*bytesForAFile/4)
		w.holds(w.a, "shot/.snap/second/7", []byte("old"))
	})
}

func TestAWalkThroughLeasedDirectoriesDoesNotAskForTheirTimes(t *testing.T) {
	run(t, func(w *world) {
		const deep = "a/b/c/d/e/f/g/h"
		w.assets(deep, 1)
		w.holds(w.a, deep+"/0", []byte("old"))
		for dir := path.Dir(deep); dir != "."; dir = path.Dir(dir) {
			w.save(w.b, dir+"/new", nil) // That recalls the lease on the contents, and leaves the one on the place.
		}
		time.Sleep(time.Minute)
		// Each shard on the way may need a call to renew its term.
		w.atMost("reads", w.cost(func() { w.holds(w.a, deep+"/0", []byte("old")) }).MetaReads, 4)
	})
}
