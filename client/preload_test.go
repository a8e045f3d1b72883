package client_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/realmfs/realmfs/client"
	"github.com/realmfs/realmfs/internal/lab/sim/simnet"
	"github.com/realmfs/realmfs/internal/wire"
	"github.com/realmfs/realmfs/internal/wire/pb"
)

const quarter = mib / 4

// writeSlowly writes data at an offset, a quarter of an object each millisecond.
func (w *world) writeSlowly(f *client.File, offset int, data []byte) {
	for piece := range slices.Chunk(data, quarter) {
		w.write(f, offset, piece)
		offset += len(piece)
		time.Sleep(time.Millisecond)
	}
}

// countSent counts the file data in all requests. Only clients put any there.
func (w *world) countSent() *atomic.Int64 {
	var sent atomic.Int64
	w.Net.SetHook(func(call simnet.Call) simnet.Fate {
		for _, piece := range call.Request.Bulk {
			sent.Add(int64(len(piece)))
		}
		return simnet.Fate{}
	})
	return &sent
}

func TestAFrameIsSentWhileItIsWritten(t *testing.T) {
	runWith(t, oneGroup, func(w *world) {
		sent, f, frame := w.countSent(), w.open(w.a, "frame", create), noise(1, mib)
		w.writeSlowly(f, 0, frame)
		w.equal("bytes sent before the close", sent.Swap(0), mib)
		w.write(f, 0, frame[:copy(frame, "header")])
		w.ok(f.Close(w.ctx))
		w.tidy()
		w.equal("bytes sent for the close", sent.Load(), 3*len("header"))
		w.equal("versions staged", w.a.Counters().StagedObjects, 1)
		for _, store := range w.Stores {
			w.equal("copies made by repair", w.storeStatus(store).Repaired, 0)
		}
		w.holds(w.b, "frame", frame)
	})
}

func TestAFrameThatMayStillGoToEveryStoreIsNotPreloaded(t *testing.T) {
	runWith(t, oneGroup, func(w *world) {
		sent := w.countSent()
		w.writeSlowly(w.open(w.a, "frame", create), 0, noise(1, quarter))
		w.equal("bytes sent", sent.Load(), 0)
	})
}

func TestWhatChangesAfterItWasPreloadedIsSavedAsItIsNow(t *testing.T) {
	runWith(t, oneGroup, func(w *world) {
		random := rand.New(rand.NewPCG(1, 2))
		for round := range 30 {
			f := w.open(w.a, fmt.Sprint(round/2), create) // Every second round writes over a file.
			want := noise(uint64(round), quarter+random.IntN(mib))
			w.writeSlowly(f, 0, want)
			w.ok(f.Truncate(w.ctx, uint64(len(want))))
			for range random.IntN(4) {
				at, patch := random.IntN(len(want)+quarter), noise(random.Uint64(), 1+random.IntN(1<<random.IntN(20)))
				want = append(want, make([]byte, max(at+len(patch)-len(want), 0))...)
				if random.IntN(3) == 0 {
					want = want[:at]
					w.ok(f.Truncate(w.ctx, uint64(at)))
				} else {
					copy(want[at:], patch)
					w.write(f, at, patch)
				}
			}
			w.ok(f.Truncate(w.ctx, uint64(len(want))))
			w.ok(f.Close(w.ctx))
			w.holds(w.b, fmt.Sprint(round/2), want)
		}
		w.tidy()
	})
}

func TestAStoreThatFailsDuringAPreloadCostsOneShortDelay(t *testing.T) {
	faults := map[string]func(w *world, store int){
		"paused":                  func(w *world, store int) { w.Net.Pause(w.Stores[store].Name) },
		"cut off from the client": func(w *world, store int) { w.Net.Cut("a", w.Stores[store].Name) },
		"restarted":               func(w *world, store int) { w.Stores[store].CutPower(1); w.Stores[store].Start() },
		"cut off from its group": func(w *world, store int) {
			for _, other := range w.Stores {
				w.Net.Cut(other.Name, w.Stores[store].Name)
			}
		},
	}
	for name, fault := range faults {
		for _, place := range []int{0, 1} { // Counted from the forwarder.
			t.Run(fmt.Sprint(name, ", member ", place), func(t *testing.T) {
				runWith(t, oneGroup, func(w *world) {
					names := w.storeNames()
					var forwarder atomic.Uint32
					intercept(w, wire.Preload, func(part *pb.WriteRequest, _ simnet.Call) simnet.Fate {
						forwarder.Store(part.Forwarder)
						return simnet.Fate{}
					})
					f, frame := w.open(w.a, "frame", create), noise(1, mib)
					w.writeSlowly(f, 0, frame[:mib/2])
					victim := 0
					for w.Stores[victim].Name != names[forwarder.Load()] {
						victim++
					}
					victim = (victim + place) % len(w.Stores)
					fault(w, victim)
					w.within(120*time.Millisecond, func() {
						w.writeSlowly(f, mib/2, frame[mib/2:])
						w.ok(f.Close(w.ctx))
					})
					w.Net.Heal()
					w.Net.Resume(w.Stores[victim].Name)
					w.holds(w.b, "frame", frame)
					w.tidy()
				})
			})
		}
	}
}

// More files than a client may preload at once take turns, so each preload must have ended with its file.
func TestAPreloadEndsWithItsPatch(t *testing.T) {
	runWith(t, oneGroup, func(w *world) {
		sent, half := w.countSent(), noise(1, mib/2)
		for i := range 60 {
			f := w.open(w.a, fmt.Sprint(i), create)
			sent.Store(0)
			w.writeSlowly(f, 0, half)
			w.equal("bytes sent before the close", sent.Load(), len(half))
			w.ok(f.Truncate(w.ctx, []uint64{0, 1, mib / 2}[i%3]))
			w.ok(f.Close(w.ctx))
			time.Sleep(time.Millisecond)
		}
	})
}
