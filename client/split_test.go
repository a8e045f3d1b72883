package client_test

import (
	"math/rand/v2"
	"os"
	"slices"
	"strconv"
	"sync/atomic"
	"testing"
	"time"

	"github.com/realmfs/realmfs/client"
	"github.com/realmfs/realmfs/internal/lab/known"
	"github.com/realmfs/realmfs/internal/lab/sim"
)

// watched is a write() that is under way until the test says otherwise.
type watched struct{ returned atomic.Bool }

func (c *watched) Progress() client.Progress {
	if c.returned.Load() {
		return client.Returned
	}
	return client.UnderWay
}

func overlay(file []byte, offset int, data []byte) []byte {
	file = append(slices.Clone(file), make([]byte, max(0, offset+len(data)-len(file)))...)
	copy(file[offset:], data)
	return file
}

// The writes overlap each other and the ends of objects in all ways, and a snapshot may come after any piece.
func TestASnapshotPassesAWriteThatIsUnderWayAndHoldsAllBeforeIt(t *testing.T) {
	runWith(t, sim.Options{DirtyBytes: 2 * mib}, func(w *world) {
		random, f := rand.New(rand.NewPCG(1, 2)), w.open(w.a, "f", create|os.O_RDWR)
		var before []byte
		for round := range 40 {
			if round%8 == 0 {
				w.ok(f.Truncate(w.ctx, uint64(len(before)/4)))
				before = before[:len(before)/4]
			}
			call, offset, now := &watched{}, random.IntN(3*mib), before
			for piece := range 1 + random.IntN(4) {
				data := noise(uint64(10*round+piece), 1+random.IntN(mib+mib/2)>>(10*random.IntN(2)))
				w.ok(second(f.Write(w.ctx, client.Write{Data: data, Offset: int64(offset), More: true, Call: call})))
				now, offset = overlay(now, offset, data), offset+len(data)
				if random.IntN(4) == 0 {
					name := ".snap/" + strconv.Itoa(10*round+piece)
					w.within(time.Second, func() { w.mkdir(w.a, name) })
					w.holds(w.b, name+"/f", before)
					w.shows(f, now)
				}
			}
			call.returned.Store(true)
			before = now
		}
		w.save(w.a, "done", nil)
		w.holds(w.b, "f", before)
	})
}

func TestACloseBesideAWriteDoesNotCountItAsConfirmed(t *testing.T) {
	run(t, func(w *world) {
		f, call := w.open(w.a, "f", create), &watched{}
		w.ok(second(f.Write(w.ctx, client.Write{Data: []byte("frame"), More: true, Call: call})))
		w.ok(f.Flush(w.ctx))
		call.returned.Store(true)
		w.ok(f.Flush(w.ctx))
		w.holds(w.b, "f", []byte("frame"))
	})
}

func TestAWriteLargerThanTheBacklogStopsNoOther(t *testing.T) {
	runWith(t, sim.Options{DirtyBytes: mib}, func(w *world) {
		f, call := w.open(w.a, "f", create), &watched{}
		for range 34 {
			w.ok(second(f.Write(w.ctx, client.Write{Data: make([]byte, mib), Append: true, More: true, Call: call})))
		}
		time.Sleep(time.Minute)
		w.within(time.Second, func() { w.save(w.a, "other", []byte("saved")) })
		w.holds(w.b, "f", nil)
		call.returned.Store(true)
		w.ok(f.Close(w.ctx))
	})
}

func TestAWriteThatCannotBeWatchedIsWhole(t *testing.T) {
	known.Bug(t, "mount-write-cut-in-half", func(t *testing.T) {
		run(t, func(w *world) {
			f := w.open(w.a, "f", create)
			w.ok(second(f.Write(w.ctx, client.Write{Data: []byte("first piece"), More: true, Patience: time.Second})))
			time.Sleep(2 * time.Second) // Its source is slow.
			w.mkdir(w.b, ".snap/s")
			w.holds(w.b, ".snap/s/f", nil)
		})
	})
}

func TestASlowWriterGetsNobodyFenced(t *testing.T) {
	for name, call := range map[string]client.Call{"hidden": nil, "watched": &watched{}} {
		t.Run(name, func(t *testing.T) {
			run(t, func(w *world) {
				f, log := w.open(w.a, "f", create), w.open(w.a, "log", create)
				w.write(log, 0, []byte("line"))
				slow := background(func() (err error) {
					for i := 0; i < 70 && err == nil; i++ {
						_, err = f.Write(w.ctx, client.Write{Data: []byte("piece"), Append: true, More: true, Call: call, Patience: time.Second})
						time.Sleep(600 * time.Millisecond)
					}
					return err
				})
				time.Sleep(time.Second)
				w.within(5*time.Second, func() { w.save(w.a, "other", []byte("saved")) })
				rival := w.open(w.b, "f", os.O_WRONLY)
				w.within(20*time.Second, func() { w.write(rival, 0, []byte("rival")) })
				w.ok(rival.Close(w.ctx))
				w.ok(slow())
				w.ok(log.Close(w.ctx))
				w.ok(f.Close(w.ctx))
				w.holds(w.b, "log", []byte("line"))
			})
		})
	}
}
