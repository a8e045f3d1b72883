package client_test

import (
	"context"
	"errors"
	"fmt"
	"os"
	"sync"
	"testing"
	"time"

	"github.com/realmfs/realmfs/client"
	"github.com/realmfs/realmfs/internal/lab/sim"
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
	for _, c := range []struct{ readers, each, rate int }{{1, 32 * mib, mib / 4}, {8, 6 * mib, mib}, {1, 16 * mib, mib / 8}} {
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
	for _, c := range []struct{ bytes, rate int }{{32 * mib, mib / 2}, {16 * mib, mib / 8}} {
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

// A group that has lost one store needs its slow one, but the write does not need that group.
func TestAWriteLeavesAGroupWhoseQuorumNeedsASlowStore(t *testing.T) {
	for name, afflict := range map[string]func(*world){
		"beside a dead one": func(w *world) { w.Stores[1].Kill() },
		"beside a slow one": func(w *world) { w.Net.Throttle(w.Stores[1].Name, mib/64) },
	} {
		t.Run(name, func(t *testing.T) {
			runWith(t, sim.Options{Stores: 4}, func(w *world) {
				w.Net.Throttle(w.Stores[0].Name, mib/64)
				afflict(w)
				data, began := noise(1, 16*mib), time.Now()
				w.save(w.a, "frame", data)
				w.holds(w.b, "frame", data)
				w.t.Log(time.Since(began))
				if took := time.Since(began); took > 20*time.Second {
					w.t.Errorf("they took %v, and the slow store needs 64 s for one object", took)
				}
			})
		})
	}
}

func TestAWriteWaitsForASlowStoreThatEveryGroupNeeds(t *testing.T) {
	runWith(t, sim.Options{Stores: 3}, func(w *world) {
		w.Stores[1].Kill()
		w.Net.Throttle(w.Stores[0].Name, mib/64)
		data := noise(1, mib)
		w.save(w.a, "frame", data)
		w.holds(w.b, "frame", data)
	})
}

// The lease goes back only after all that was written before, which here takes over a minute.
func TestAClientThatIsSendingOverASlowLinkIsNotFencedByARecall(t *testing.T) {
	run(t, func(w *world) {
		w.save(w.a, "log", nil)
		w.ok(second(w.open(w.a, "log", os.O_RDWR).WriteAt(w.ctx, []byte("a"), 0)))
		w.Net.Throttle("a", mib/8)
		frame, saved := noise(1, 10*mib), make(chan error, 1)
		go func() { saved <- w.a.FS().WriteFile(w.ctx, "frame", frame) }()
		time.Sleep(time.Second)
		w.save(w.b, "log", []byte("b"))
		w.ok(<-saved)
		w.holds(w.b, "frame", frame)
	})
}

// A lease that went with dirty pages left would let the next writer change those, and their write-backs would fail.
func TestMappedWritesCrossASlowLinkBeforeTheirLeaseGoes(t *testing.T) {
	run(t, func(w *world) {
		pages, saved := noise(1, 24*mib), make(chan error, 1)
		f := w.open(w.a, "cache", os.O_CREATE|os.O_RDWR)
		w.ok(errors.Join(f.Truncate(w.ctx, uint64(len(pages))), f.Sync(w.ctx), f.BeginFill(w.ctx, nil)))
		f.EndFill()
		basis := f.Basis()
		w.a.OnReclaim(func(ctx context.Context, _ client.Node) {
			ctx, done := context.WithCancel(ctx)
			go func() {
				defer done()
				var err error
				for at := 0; at < len(pages) && err == nil; at += mib {
					_, err = f.Write(w.ctx, client.Write{Data: pages[at:][:mib], Offset: int64(at), WriteBack: true, Within: true, Basis: basis})
				}
				saved <- err
			}()
			<-ctx.Done()
			w.a.OnReclaim(func(context.Context, client.Node) {})
		})
		w.Net.Throttle("a", mib/2)
		next := w.open(w.b, "cache", os.O_WRONLY)
		w.write(next, 0, []byte("b"))
		w.ok(errors.Join(next.Close(w.ctx), <-saved))
		w.holds(w.b, "cache", append([]byte("b"), pages[1:]...))
	})
}
