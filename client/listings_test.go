package client_test

import (
	"fmt"
	"testing"
	"time"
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

func TestSmallFilesAreFetchedWithTheirNeighbours(t *testing.T) {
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
		w.equal("fetches for one file", fetches(25), 1)
		w.equal("fetches for a second", fetches(5), 1+8)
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
