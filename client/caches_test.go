package client_test

import (
	"os"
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
