package client_test

import (
	"errors"
	"fmt"
	"os"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/realmfs/realmfs/client"
	"github.com/realmfs/realmfs/internal/lab/sim/simnet"
	"github.com/realmfs/realmfs/internal/wire"
	"github.com/realmfs/realmfs/internal/wire/pb"
)

// awaitedWrite starts a write that waits for its commit, and whose staging waits for the gate.
func (w *world) awaitedWrite(gate chan struct{}) (f *client.File, y string, wait func() error) {
	x, y := w.twoShards()
	for i := range 8 {
		w.save(w.a, fmt.Sprint(x, "/", i), []byte("small"))
	}
	w.Net.SetConditions(simnet.Conditions{Delay: time.Millisecond})
	f = w.open(w.a, x+"/late", create)
	intercept(w, wire.Write, func(*pb.WriteRequest, simnet.Call) simnet.Fate { return simnet.Fate{HoldRequest: gate} })
	other := background(func() error { return w.a.FS().Symlink(w.ctx, "target", y+"/link") })
	for commits := w.a.Counters().Commits; w.a.Counters().Commits == commits; {
		time.Sleep(100 * time.Microsecond)
	}
	wait = background(func() error { return second(f.WriteAt(w.ctx, []byte("pixels"), 0)) })
	w.ok(other())
	return f, y, wait
}

func TestAWriteThatHasNotReturnedHoldsUpNoCreate(t *testing.T) {
	run(t, func(w *world) {
		gate := make(chan struct{})
		f, y, wait := w.awaitedWrite(gate)
		w.within(50*time.Millisecond, func() { w.open(w.a, y+"/next", create) })
		close(gate)
		w.ok(wait())
		w.holds(w.b, "d/late", []byte("pixels"))
		w.write(f, 6, []byte(", and more"))
		w.ok(f.Close(w.ctx))
		w.holds(w.b, "d/late", []byte("pixels, and more"))
	})
}

func TestP2AnAwaitedWriteTakesItsPlaceOnceAnybodyKnowsOfIt(t *testing.T) {
	for name, learn := range map[string]func(*world, *client.File, func() error){
		"it returns": func(w *world, _ *client.File, wait func() error) {
			w.within(300*time.Millisecond, func() { w.ok(wait()) })
		},
		"it is read": func(w *world, f *client.File, _ func() error) { w.shows(f, []byte("pixels")) },
		"its size":   func(w *world, _ *client.File, _ func() error) { w.equal("size", w.stat(w.a, "d/late").Size, 6) },
		"an fsync":   func(w *world, f *client.File, _ func() error) { w.ok(f.Sync(w.ctx)) },
		"a sync":     func(w *world, _ *client.File, _ func() error) { w.ok(w.a.Sync(w.ctx)) },
	} {
		t.Run(name, func(t *testing.T) {
			run(t, func(w *world) {
				gate := make(chan struct{})
				f, y, wait := w.awaitedWrite(gate)
				time.AfterFunc(350*time.Millisecond, func() { close(gate) })
				learn(w, f, wait)
				w.open(w.a, y+"/next", create)
				w.holds(w.b, "d/late", []byte("pixels"))
			})
		})
	}
}

func TestAnAwaitedWriteThatIsLostSaysSo(t *testing.T) {
	run(t, func(w *world) {
		gate := make(chan struct{})
		_, _, wait := w.awaitedWrite(gate)
		w.fence(w.a)
		close(gate)
		w.fails(wait(), syscall.EIO)
	})
}

// One directory lets a create through for each commit at best, however busy its shard is.
func TestADirectoryWithAQueueGetsACreateIntoEachCommit(t *testing.T) {
	run(t, func(w *world) {
		const dirs, hotThreads, files = 9, 6, 100
		nodes := make([]client.Node, dirs)
		for i := range nodes {
			w.mkdir(w.a, fmt.Sprint("shot", i))
			nodes[i] = w.stat(w.a, fmt.Sprint("shot", i)).Node
		}
		w.Net.SetConditions(simnet.Conditions{Delay: time.Millisecond})
		var hot atomic.Int32
		var waits []func() error
		var inLock time.Duration
		saver := func(dir int, lock chan struct{}, name int) func() error {
			return func() error {
				for i := 0; hot.Load() < files; i++ {
					lock <- struct{}{}
					time.Sleep(time.Millisecond) // The kernel's part.
					began := time.Now()
					f, err := w.a.Open(w.ctx, client.Place{Dir: nodes[dir], Name: fmt.Sprint(name, "-", i)}, client.OpenOptions{Flags: create | os.O_EXCL})
					if dir == 0 && hot.Add(1) > files/2 {
						inLock += time.Since(began)
					}
					if <-lock; err != nil {
						return err
					}
					if err := errors.Join(second(f.WriteAt(w.ctx, []byte("pixels"), 0)), f.Close(w.ctx)); err != nil {
						return err
					}
				}
				return nil
			}
		}
		hotLock := make(chan struct{}, 1)
		for i := range hotThreads {
			waits = append(waits, background(saver(0, hotLock, i)))
		}
		for dir := 1; dir < dirs; dir++ {
			waits = append(waits, background(saver(dir, make(chan struct{}, 1), 0)))
		}
		for _, wait := range waits {
			w.ok(wait())
		}
		began := time.Now()
		w.ok(second(w.a.Open(w.ctx, client.Place{Dir: nodes[0], Name: "alone"}, client.OpenOptions{Flags: create | os.O_EXCL})))
		alone, crowded := time.Since(began), inLock/time.Duration(hot.Load()-files/2)
		if crowded > alone*5/4 {
			t.Errorf("a create takes %v in the crowd, and %v alone", crowded, alone)
		}
	})
}

// Each file notes how many writes had returned before its create. Those are the
// first in the list, and a snapshot that has the file must have them all.
func TestP2ManyThreadsSaveSmallFilesInFewCommits(t *testing.T) {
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
		cost := w.cost(func() {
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
		})
		if cost.Commits > files*3/2 {
			t.Errorf("%d files took %d commits", files, cost.Commits)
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
