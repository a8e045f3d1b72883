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
