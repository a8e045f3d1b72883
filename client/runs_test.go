package client_test

import (
	"fmt"
	"math/rand/v2"
	"sync/atomic"
	"testing"
	"time"

	"github.com/realmfs/realmfs/client"
	"github.com/realmfs/realmfs/internal/lab/sim"
)

// fakeRun is several write() calls in a row. It shows nothing until a while after it has been asked.
type fakeRun struct {
	client       *client.Client
	delay        time.Duration
	start        atomic.Uint64 // Of the call that is under way, or of the next one.
	asked, known atomic.Bool
}

func (r *fakeRun) FindEnd() {
	if !r.asked.Swap(true) {
		time.AfterFunc(r.delay, func() {
			r.known.Store(true)
			r.client.ReviewRun(r)
		})
	}
}

func (r *fakeRun) Progress() client.Progress {
	if r.known.Load() {
		return client.UnderWay
	}
	return client.Unclear
}

func (r *fakeRun) LatestCall() (client.Progress, uint64) { return r.Progress(), r.start.Load() }

// Runs overlap each other, and appends land elsewhere than their offsets say.
func TestASnapshotHoldsJustTheCallsOfARunThatHaveReturned(t *testing.T) {
	runWith(t, sim.Options{DirtyBytes: 32 * mib}, func(w *world) {
		random, f := rand.New(rand.NewPCG(3, 4)), w.open(w.a, "f", create)
		w.slowStaging(5 * time.Millisecond)
		var whole, now []byte
		for round := range 12 {
			run, offset, appends := &fakeRun{client: w.a, delay: time.Millisecond}, random.IntN(2*mib), round%4 == 3
			run.start.Store(uint64(offset))
			for piece := range 8 {
				data := noise(random.Uint64(), 1+random.IntN(mib/2)>>(8*random.IntN(2)))
				at, err := f.Write(w.ctx, client.Write{Data: data, Offset: int64(offset), Append: appends, More: true, Call: run})
				w.ok(err)
				now, offset = overlay(now, int(at), data), offset+len(data)
				if piece == 7 || random.IntN(2) == 0 {
					whole = now
					run.start.Store(uint64(offset))
				}
				if random.IntN(5) == 0 {
					name := fmt.Sprint(".snap/", round, "-", piece)
					w.within(time.Second, func() { w.mkdir(w.a, name) })
					w.holds(w.b, name+"/f", whole)
					w.shows(f, now)
				}
			}
		}
		w.ok(f.Close(w.ctx))
		w.holds(w.b, "f", now)
		w.tidy()
	})
}

// The write goes on after the close of a duplicate, so the bytes that were staged ahead are not the last.
func TestACloseStagesItsFileWhileItWaitsForTheEndOfARun(t *testing.T) {
	run(t, func(w *world) {
		const delay = 200 * time.Millisecond
		w.slowStaging(delay)
		for _, rest := range []int{0, 1000} {
			name, data := fmt.Sprint(rest), noise(1, 100_000+rest)
			f, calls := w.open(w.a, name, create), &fakeRun{client: w.a, delay: delay}
			calls.start.Store(uint64(len(data)))
			w.ok(second(f.Write(w.ctx, client.Write{Data: data[:100_000], More: true, Call: calls})))
			began, closed := time.Now(), background(func() error { return f.Flush(w.ctx) })
			if time.Sleep(delay / 10); rest > 0 {
				w.ok(second(f.Write(w.ctx, client.Write{Data: data[100_000:], Offset: 100_000, More: true, Call: calls})))
			}
			if w.ok(closed()); rest == 0 && time.Since(began) >= 2*delay {
				t.Errorf("the close took %v", time.Since(began))
			}
			w.holds(w.b, name, data)
		}
	})
}
