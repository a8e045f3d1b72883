package client_test

import (
	"fmt"
	"sync"
	"testing"
	"time"
)

// atLinkSpeed fails unless a job on client a takes less than twice as long as its bytes do. The first few may travel thrice.
func (w *world) atLinkSpeed(bytesPerSecond, bytes int, job func()) {
	w.t.Helper()
	carried, began := w.Net.Throttle("a", bytesPerSecond), time.Now()
	job()
	took, need := time.Since(began), time.Duration(bytes)*time.Second/time.Duration(bytesPerSecond)
	w.t.Logf("%v for what the link carries in %v, and %d MiB sent for %d", took, need, carried()/mib, bytes/mib)
	if took > 2*need {
		w.t.Error("that is too slow")
	}
}

func TestReadsGoAtTheSpeedOfASlowLink(t *testing.T) {
	for _, c := range []struct{ readers, each, rate int }{{1, 32 * mib, mib / 4}, {8, 6 * mib, mib}} {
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
	run(t, func(w *world) {
		data := noise(1, 32*mib)
		w.atLinkSpeed(mib/2, len(data), func() { w.save(w.a, "frame", data) })
		w.holds(w.b, "frame", data)
	})
}

// Bytes that keep coming are no reason to wait, if another store can send them sooner.
func TestOneStoreOnASlowLinkDelaysNeitherWritesNorReads(t *testing.T) {
	run(t, func(w *world) {
		w.Net.Throttle(w.Stores[0].Name, mib/4)
		data, began := noise(1, 32*mib), time.Now()
		w.save(w.a, "frame", data)
		w.holds(w.b, "frame", data)
		w.t.Log(time.Since(began))
		if took := time.Since(began); took > 2*time.Second {
			w.t.Errorf("they took %v, and the slow store needs 4 s for one object", took)
		}
	})
}
