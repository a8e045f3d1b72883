package client_test

import (
	"fmt"
	"sync"
	"testing"
	"time"
)

// atLinkSpeed fails unless a job on client a takes about as long as its bytes do.
func (w *world) atLinkSpeed(bytesPerSecond, bytes int, job func()) {
	w.t.Helper()
	carried, began := w.Net.Throttle("a", bytesPerSecond), time.Now()
	job()
	took, need := time.Since(began), time.Duration(bytes)*time.Second/time.Duration(bytesPerSecond)
	w.t.Logf("%v for what the link carries in %v, and %d MiB sent for %d", took, need, carried()/mib, bytes/mib)
	if took > need*3/2 {
		w.t.Error("that is too slow")
	}
}

func TestReadsGoAtTheSpeedOfASlowLink(t *testing.T) {
	for _, c := range []struct{ readers, each, rate int }{{1, 32 * mib, mib}, {8, 6 * mib, 2 * mib}, {1, 20 * mib, mib / 8}} {
		t.Run(fmt.Sprint(c), func(t *testing.T) {
			run(t, func(w *world) {
				data := noise(1, c.each)
				for i := range c.readers {
					w.save(w.b, fmt.Sprint(i), data)
				}
				w.atLinkSpeed(c.rate, c.readers*c.each, func() {
					var readers sync.WaitGroup
					for i := range c.readers {
						readers.Go(func() { w.holds(w.a, fmt.Sprint(i), data) })
					}
					readers.Wait()
				})
			})
		})
	}
}

func TestWritesGoAtTheSpeedOfASlowLink(t *testing.T) {
	for _, c := range []struct{ bytes, rate int }{{48 * mib, mib}, {20 * mib, mib / 8}} {
		t.Run(fmt.Sprint(c), func(t *testing.T) {
			run(t, func(w *world) {
				data := noise(1, c.bytes)
				w.atLinkSpeed(c.rate, c.bytes, func() { w.save(w.a, "frame", data) })
				w.holds(w.b, "frame", data)
			})
		})
	}
}

// Bytes that keep coming are no reason to wait, if another store can send them sooner.
func TestOneStoreOnASlowLinkDelaysNeitherWritesNorReads(t *testing.T) {
	run(t, func(w *world) {
		w.Net.Throttle(w.Stores[0].Name, mib)
		data, began := noise(1, 32*mib), time.Now()
		w.save(w.a, "frame", data)
		w.holds(w.b, "frame", data)
		w.t.Log(time.Since(began))
		if took := time.Since(began); took > 900*time.Millisecond {
			w.t.Errorf("they took %v, and the slow store needs 1 s for one object", took)
		}
	})
}
