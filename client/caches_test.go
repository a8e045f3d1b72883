package client_test

import (
	"os"
	"strings"
	"testing"
	"time"

	"github.com/realmfs/realmfs/internal/lab/sim"
)

func TestACacheGrowsAndShrinksWhenItIsTold(t *testing.T) {
	runWith(t, sim.Options{CacheBytes: mib}, func(w *world) {
		data := noise(1, 3*mib)
		w.save(w.b, "f", data)
		w.a.SetCacheBytes(8 * mib)
		w.holds(w.a, "f", data)
		w.equal("fetched again", w.cost(func() { w.holds(w.a, "f", data) }).FetchedBytes, 0)
		w.a.SetCacheBytes(0)
		w.atMost("bytes cached", uint64(w.a.CachedBytes()), mib)
		w.holds(w.a, "f", data)
	})
}

func TestASweepFreesOnlyTheDataThatNobodyCanReadAgain(t *testing.T) {
	run(t, func(w *world) {
		names := []string{"kept", "renamed", "removed", "rewritten", "shot/in-snapshot", "gone/in-snapshot"}
		for _, dir := range []string{"shot", "gone"} {
			w.ok(w.b.FS().Mkdir(w.ctx, dir, 0o755))
		}
		for i, name := range names {
			w.save(w.b, name, noise(uint64(i), mib))
		}
		for _, dir := range []string{"shot", "gone"} {
			w.ok(w.b.FS().Mkdir(w.ctx, dir+"/.snap/s", 0o755))
		}
		for i, name := range names {
			w.holds(w.a, strings.Replace(name, "/", "/.snap/s/", 1), noise(uint64(i), mib))
		}
		w.ok(w.b.FS().Rename(w.ctx, "renamed", "other", 0))
		w.save(w.b, "rewritten", noise(9, mib))
		for _, name := range []string{"removed", "shot/in-snapshot", "gone/in-snapshot"} {
			w.ok(w.b.FS().Unlink(w.ctx, name))
		}
		w.ok(w.b.FS().Rmdir(w.ctx, "gone/.snap/s"))
		time.Sleep(time.Minute)
		for _, want := range []int{6, 3, 3} { // The first sweep finds all of them used.
			w.a.SweepCache(w.ctx)
			w.equal("MiB cached", uint64(w.a.CachedBytes()/mib), want)
		}
		w.equal("fetched again", w.cost(func() {
			w.holds(w.a, "kept", noise(0, mib))
			w.holds(w.a, "other", noise(1, mib))
			w.holds(w.a, "shot/.snap/s/in-snapshot", noise(4, mib))
		}).FetchedBytes, 0)

		before := w.a.Counters().Calls["glance"]
		for range 128 {
			w.a.SweepCache(w.ctx)
		}
		w.atMost("glances in 128 sweeps", w.a.Counters().Calls["glance"]-before, 3*7)
	})
}

func TestAStreamFetchesTheNextPageOfItsMapAhead(t *testing.T) {
	run(t, func(w *world) {
		f, got := w.open(w.b, "f", create), make([]byte, mib)
		w.write(f, 256*mib, []byte("next page"))
		w.ok(f.Close(w.ctx))
		f = w.open(w.a, "f", os.O_RDONLY)
		for offset := int64(253 * mib); offset < 256*mib; offset += mib {
			w.ok(second(f.ReadAt(w.ctx, got, offset)))
			time.Sleep(20 * time.Millisecond)
		}
		w.equal("bytes fetched ahead", w.a.Counters().FetchedBytes, len("next page"))
	})
}
