package client_test

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"slices"
	"strconv"
	"sync/atomic"
	"testing"
	"time"

	"github.com/realmfs/realmfs/client"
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

func TestASnapshotThatCutsAWriteMarksItsFileAsUnfinished(t *testing.T) {
	run(t, func(w *world) {
		f := w.open(w.a, "f", create)
		w.ok(second(f.Write(w.ctx, client.Write{Data: []byte("first piece"), More: true, Patience: time.Second})))
		time.Sleep(2 * time.Second) // Its source is slow.
		w.mkdir(w.b, ".snap/s")
		w.holds(w.b, ".snap/s/f", []byte("first piece"))
		w.equal("unfinished", w.stat(w.b, ".snap/s/f").Writing, true)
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

// Each piece spends a second in the client, as it would waiting for slow stores, and the caller is never late.
func TestALongWriteToSlowStoresGetsNobodyFenced(t *testing.T) {
	run(t, func(w *world) {
		f, call := w.open(w.a, "f", create), &watched{}
		w.ok(f.Truncate(w.ctx, 64*mib))
		piece := client.Write{Data: make([]byte, 32*mib), More: true, Call: call}
		w.ok(second(f.Write(w.ctx, piece)))
		long := background(func() (err error) {
			defer call.returned.Store(true)
			piece.Data, piece.MayAppend = []byte("x"), true
			for piece.Offset = 32 * mib; piece.Offset < 32*mib+60 && err == nil; piece.Offset++ {
				p := f.BeginWrite(piece)
				for err = p.Try(w.ctx); errors.Is(err, client.ErrNotAtEnd); err = p.Try(w.ctx) {
					time.Sleep(time.Second)
					p.SetAppend(false)
				}
				_, err = p.End(err)
			}
			return err
		})
		rival := w.open(w.b, "f", os.O_WRONLY)
		w.within(20*time.Second, func() { w.write(rival, 0, []byte("rival")) })
		w.ok(rival.Close(w.ctx))
		w.ok(long())
		w.ok(f.Close(w.ctx))
	})
}

// counted is a write() that stalls for ever, and counts the looks at it.
type counted struct{ looks *atomic.Int64 }

func (c *counted) Progress() client.Progress {
	c.looks.Add(1)
	return client.UnderWay
}

// A look takes a real mount tens of microseconds, with the client's lock held.
func TestHundredsOfStalledWritesDoNotKeepTheClientBusy(t *testing.T) {
	run(t, func(w *world) {
		const writers = 200
		var files []*client.File
		for i := range writers {
			files = append(files, w.open(w.a, strconv.Itoa(i), create))
			w.write(files[i], 0, []byte("earlier"))
		}
		var looks atomic.Int64
		for _, f := range files {
			w.ok(second(f.Write(w.ctx, client.Write{Data: []byte("piece"), More: true, Call: &counted{&looks}})))
		}
		w.within(5*time.Second, func() { w.save(w.a, "other", []byte("saved")) })
		if looks.Load() > 200*writers {
			t.Errorf("one save took %d looks", looks.Load())
		}
	})
}

// modelFile is what a test expects of a file.
type modelFile struct {
	name       string
	handle     *client.File
	whole, now []byte   // Without the write that is under way, and with it.
	call       *watched // That write, if there is one,
	next       int      // and where it goes on.
}

func (f *modelFile) endWrite() {
	if f.call != nil {
		f.call.returned.Store(true)
	}
	f.call, f.whole = nil, f.now
}

// step does one thing at random. Its places and lengths often meet the ends of objects.
func (f *modelFile) step(w *world, random *rand.Rand) {
	place := func(most int) int { return random.IntN(most)/(mib/2)*(mib/2) + random.IntN(2)*random.IntN(3000) }
	data := noise(random.Uint64(), max(1, place(2*mib)))
	switch choice := random.IntN(10); {
	case choice < 6:
		if f.call == nil {
			f.call, f.next = &watched{}, []int{len(f.now), place(3 * mib)}[random.IntN(2)]
		}
		appends := f.next == len(f.now)
		w.ok(second(f.handle.Write(w.ctx, client.Write{Data: data, Offset: int64(f.next), Append: appends, More: true, Call: f.call})))
		f.now, f.next = overlay(f.now, f.next, data), f.next+len(data)
		if f.next < 5*mib {
			return
		}
	case choice == 6:
		f.endWrite()
		size := place(3 * mib)
		w.ok(f.handle.Truncate(w.ctx, uint64(size)))
		f.now = overlay(f.now, size, nil)[:size]
	case choice == 7:
		f.endWrite()
		offset := place(3 * mib)
		w.write(f.handle, offset, data)
		f.now = overlay(f.now, offset, data)
	case choice == 8:
		w.ok(f.handle.Flush(w.ctx))
		return
	}
	f.endWrite()
}

// Staging takes time, so that cuts meet jobs in flight.
func TestSnapshotsHoldJustTheWritesThatHaveReturned(t *testing.T) {
	for seed := range uint64(3) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			runWith(t, sim.Options{DirtyBytes: 32 * mib}, func(w *world) {
				random := rand.New(rand.NewPCG(seed, 0))
				w.slowStaging(time.Duration(seed%3) * 10 * time.Millisecond)
				x, y := w.twoShards()
				files := []*modelFile{{name: x + "/f"}, {name: y + "/f"}}
				for _, f := range files {
					f.handle = w.open(w.a, f.name, create)
				}
				for i := range 30 {
					files[random.IntN(len(files))].step(w, random)
					time.Sleep(time.Duration(random.IntN(3)*random.IntN(8)) * time.Millisecond)
					if random.IntN(6) > 0 {
						continue
					}
					snapshot := fmt.Sprint(".snap/", i)
					w.mkdir(w.a, snapshot)
					for _, f := range files {
						w.holds(w.b, snapshot+"/"+f.name, f.whole)
						w.shows(f.handle, f.now)
					}
				}
				for _, f := range files {
					f.endWrite()
					w.ok(f.handle.Close(w.ctx))
					w.holds(w.b, f.name, f.now)
				}
				w.tidy()
			})
		})
	}
}
