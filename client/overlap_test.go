package client_test

import (
	"fmt"
	"os"
	"sync"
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

// Each file notes how many writes had returned before its create. Those are the
// first in the list, and a snapshot that has the file must have them all.
func TestP2ManyThreadsSaveSmallFiles(t *testing.T) {
	run(t, func(w *world) {
		w.Net.SetConditions(simnet.Conditions{Delay: time.Millisecond, Jitter: 2 * time.Millisecond})
		x, y := w.twoShards()
		const threads, files, snapshots = 8, 160, 10
		dirs := [2]client.Node{w.stat(w.a, x).Node, w.stat(w.a, y).Node}
		locks := [2]chan struct{}{make(chan struct{}, 1), make(chan struct{}, 1)} // The kernel's.
		var mu sync.Mutex
		var returned []string
		var next atomic.Int32
		after := map[string]int{}
		save := func(i int32) error {
			path := fmt.Sprint([]string{x, y}[i%2], "/", i)
			locks[i%2] <- struct{}{}
			mu.Lock()
			after[path] = len(returned)
			mu.Unlock()
			f, err := w.a.Open(w.ctx, client.Place{Dir: dirs[i%2], Name: fmt.Sprint(i)}, client.OpenOptions{Flags: create | os.O_EXCL})
			if <-locks[i%2]; err == nil {
				_, err = f.WriteAt(w.ctx, []byte(path), 0)
			}
			if err != nil {
				return err
			}
			mu.Lock()
			returned = append(returned, path)
			mu.Unlock()
			return f.Close(w.ctx)
		}
		var waits []func() error
		for range threads {
			waits = append(waits, background(func() (err error) {
				for i := next.Add(1); i <= files && err == nil; i = next.Add(1) {
					err = save(i)
				}
				return err
			}))
		}
		for i := range snapshots {
			w.mkdir(w.b, fmt.Sprint(".snap/s", i))
		}
		for _, wait := range waits {
			w.ok(wait())
		}
		w.Net.SetConditions(simnet.Conditions{})
		for i := range snapshots {
			needed := 0
			for path, count := range after {
				if _, err := w.b.FS().ReadFile(w.ctx, fmt.Sprint(".snap/s", i, "/", path)); err == nil {
					needed = max(needed, count)
				}
			}
			for _, path := range returned[:needed] {
				w.holds(w.b, fmt.Sprint(".snap/s", i, "/", path), []byte(path))
			}
		}
	})
}
