package client_test

import (
	"fmt"
	"sync/atomic"
	"testing"
	"time"

	"github.com/realmfs/realmfs/client"
	"github.com/realmfs/realmfs/internal/lab/sim"
	"github.com/realmfs/realmfs/internal/lab/sim/simnet"
	"github.com/realmfs/realmfs/internal/wire"
	"github.com/realmfs/realmfs/internal/wire/pb"
)

func delayed(by time.Duration) simnet.Fate {
	over := make(chan struct{})
	time.AfterFunc(by, func() { close(over) })
	return simnet.Fate{HoldRequest: over}
}

func TestASaveWaitsForNoThirdCopy(t *testing.T) {
	runWith(t, sim.Options{Stores: 3}, func(w *world) {
		const usual, frame = 4 * time.Millisecond, 256 << 10
		var slow atomic.Value
		calls := make(chan string, 1000)
		intercept(w, wire.Write, func(_ *pb.WriteRequest, call simnet.Call) simnet.Fate {
			if calls <- call.To; call.To == slow.Load() {
				return delayed(100 * time.Millisecond)
			}
			return delayed(usual)
		})
		save := func(i int) time.Duration {
			return takes(func() { w.save(w.a, fmt.Sprint(i), noise(1, frame)) })
		}
		for i := range 40 {
			save(i)
		}
		time.Sleep(time.Second)
		alone := save(40)
		slow.Store(<-calls)
		for i := range 20 {
			if took := save(i + 50); took > alone+2*usual {
				w.t.Fatalf("a slow store held a save up for %v", took)
			}
		}
		w.tidy()
	})
}

func TestTwoSavesThatMeetTakeTurnsToWrite(t *testing.T) {
	run(t, func(w *world) {
		x, y := w.twoShards()
		const pace = 300 * time.Microsecond
		save := func(f *client.File, caller uint64, writes int) error {
			for i := range writes {
				if _, err := f.Write(w.ctx, client.Write{Data: []byte{1}, Offset: int64(i), Caller: caller}); err != nil {
					return err
				}
				time.Sleep(pace)
			}
			return f.Close(w.ctx)
		}
		for writes, crossings := range map[int]int{5: 0, 100: 1} { // Nobody waits for the end of a long one.
			first, second := w.open(w.a, fmt.Sprint(x, "/", writes), create), w.open(w.a, fmt.Sprint(y, "/", writes), create)
			cost := w.cost(func() {
				wait := background(func() error { return save(first, 1, writes) })
				time.Sleep(pace / 2)
				w.ok(save(second, 2, 5))
				w.ok(wait())
			})
			w.equal("steps across shards", cost.CrossShardSteps, crossings)
		}
	})
}
