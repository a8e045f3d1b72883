package client_test

import (
	"bytes"
	"errors"
	"fmt"
	"math/rand/v2"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/realmfs/realmfs/client"
	"github.com/realmfs/realmfs/internal/lab/sim"
)

// cramped runs a test on some stores of a small capacity.
func cramped(t *testing.T, stores int, capacity int64, test func(*world)) {
	runWith(t, sim.Options{Stores: stores, Place: func(k int) (string, int64) { return fmt.Sprint(k), capacity }}, test)
}

func (w *world) setCapacity(capacity int64) {
	for _, store := range w.Stores {
		store.Disk().SetCapacity(capacity)
	}
}

// appendUntilFull returns how many chunks were accepted.
func (w *world) appendUntilFull(f *client.File, chunk []byte) (count int, err error) {
	for ; ; count++ {
		if _, err := f.Append(w.ctx, chunk); errors.Is(err, syscall.ENOSPC) {
			return count, nil
		} else if err != nil {
			return count, err
		}
	}
}

// fill has client b fill the cluster with one file.
func (w *world) fill(path string) {
	w.t.Helper()
	f := w.open(w.b, path, create)
	w.ok(second(w.appendUntilFull(f, noise(9, 256<<10))))
	w.ok(f.Close(w.ctx))
}

func TestManyWritersFillTheClusterAndLoseNothing(t *testing.T) {
	for _, stores := range []int{3, 5} {
		t.Run(fmt.Sprint(stores), func(t *testing.T) {
			cramped(t, stores, 16*mib, func(w *world) {
				const writers = 24
				clients, files, counts := make([]*client.Client, writers), make([]*client.File, writers), make([]int, writers)
				for i := range writers {
					if clients[i] = clients[i/3*3]; clients[i] == nil {
						clients[i] = w.Connect(fmt.Sprint("render", i))
					}
					files[i] = w.open(clients[i], fmt.Sprint(i), create)
				}
				var all errgroup.Group
				for i, f := range files {
					all.Go(func() (err error) {
						counts[i], err = w.appendUntilFull(f, noise(uint64(i), 700<<10))
						return errors.Join(err, f.Close(w.ctx))
					})
				}
				w.within(time.Minute, func() { w.ok(all.Wait()) })
				total := 0
				for i, count := range counts {
					w.holds(w.b, fmt.Sprint(i), bytes.Repeat(noise(uint64(i), 700<<10), count))
					w.within(time.Second, func() { w.ok(clients[i].FS().Unlink(w.ctx, fmt.Sprint(i))) })
					total += count * 700 << 10
				}
				if total < 8*mib {
					t.Fatalf("only %d bytes fitted", total)
				}
			})
		})
	}
}

func TestOverwritersOnASmallClusterAreNeitherRefusedNorStuck(t *testing.T) {
	cramped(t, 3, 24*mib, func(w *world) {
		const writers, passes = 8, 8
		var all errgroup.Group
		for i := range writers {
			f := w.open(w.Connect(fmt.Sprint("render", i)), fmt.Sprint(i), create)
			all.Go(func() error {
				for pass := range uint64(passes) {
					if _, err := f.WriteAt(w.ctx, noise(pass, mib), 0); err != nil {
						return err
					}
					time.Sleep(6 * time.Millisecond) // So that each pass is staged.
				}
				return f.Close(w.ctx)
			})
		}
		w.ok(all.Wait())
		for i := range writers {
			w.holds(w.b, fmt.Sprint(i), noise(passes-1, mib))
		}
	})
}

func TestRewritingAFileWaitsForWhatItReplaces(t *testing.T) {
	cramped(t, 3, 16*mib, func(w *world) {
		f := w.open(w.a, "cache", create)
		for pass := range uint64(30) {
			w.write(f, 0, noise(pass, mib))
			w.ok(f.Sync(w.ctx))
		}
		w.holds(w.b, "cache", noise(29, mib))
	})
}

func TestScatteredOverwritingWaitsForCompaction(t *testing.T) {
	cramped(t, 3, 32*mib, func(w *world) {
		const files, size = 120, 128 << 10 // Several share a segment, so none dies by itself.
		for i := range files {
			w.save(w.a, fmt.Sprint(i), noise(1, size))
		}
		for _, i := range rand.New(rand.NewPCG(1, 1)).Perm(files) {
			w.save(w.a, fmt.Sprint(i), noise(2, size))
			w.save(w.b, "note", []byte("a bystander's"))
			time.Sleep(100 * time.Millisecond)
		}
	})
}

func TestAWriteWaitsForTheRoomThatWasJustMade(t *testing.T) {
	for name, free := range map[string]func(*world){
		"unlink":   func(w *world) { w.ok(w.b.FS().Unlink(w.ctx, "filler")) },
		"truncate": func(w *world) { w.ok(w.open(w.a, "filler", create).Truncate(w.ctx, 0)) },
		"snapshot": func(w *world) {
			w.mkdir(w.b, ".snap/s")
			w.ok(w.b.FS().Unlink(w.ctx, "filler"))
			w.within(10*time.Second, func() { w.fails(w.b.FS().WriteFile(w.ctx, "early", noise(1, mib)), syscall.ENOSPC) })
			w.ok(w.b.DeleteSnapshot(w.ctx, client.Root, "s"))
		},
	} {
		t.Run(name, func(t *testing.T) {
			cramped(t, 3, 16*mib, func(w *world) {
				w.fill("filler")
				time.Sleep(20 * time.Second)
				f := w.open(w.a, "f", create)
				w.within(time.Second, func() { w.fails(second(f.WriteAt(w.ctx, noise(1, mib), 0)), syscall.ENOSPC) })
				free(w)
				w.write(f, 0, noise(1, mib))
				w.ok(f.Close(w.ctx))
			})
		})
	}
}

func TestARemovedFileThatIsOpenIsNoRoomToWaitFor(t *testing.T) {
	cramped(t, 3, 16*mib, func(w *world) {
		w.fill("filler")
		w.open(w.b, "filler", create)
		w.ok(w.b.FS().Unlink(w.ctx, "filler"))
		w.within(10*time.Second, func() { w.fails(w.a.FS().WriteFile(w.ctx, "f", noise(1, mib)), syscall.ENOSPC) })
	})
}

func TestAWriteBackIsNeverRefusedForLackOfRoom(t *testing.T) {
	cramped(t, 3, 16*mib, func(w *world) {
		f := w.open(w.a, "frame", create)
		w.ok(f.Truncate(w.ctx, 8*mib))
		w.fill("filler")
		time.Sleep(5 * time.Second)
		writeBack := func(index int) error {
			return second(f.Write(w.ctx, client.Write{Data: noise(1, mib), Offset: int64(index) * mib, WriteBack: true, Within: true}))
		}
		w.within(time.Second, func() { w.ok(errors.Join(writeBack(0), f.Sync(w.ctx))) }) // The margin has room for that,
		rest := background(func() (err error) {
			for index := 1; index < 8 && err == nil; index++ { // but not for this.
				err = writeBack(index)
			}
			return err
		})
		time.Sleep(2 * time.Minute)
		w.within(time.Second, func() { w.ok(w.a.FS().Unlink(w.ctx, "filler")) })
		w.ok(rest())
		w.ok(f.Close(w.ctx))
		w.holds(w.b, "frame", bytes.Repeat(noise(1, mib), 8))
	})
}

// One store keeps its room, and must not be filled with the copies of failed tries.
func TestAcceptedWritesOutlastAnotherProgramThatFillsTheDisks(t *testing.T) {
	cramped(t, 3, 64*mib, func(w *world) {
		f := w.open(w.a, "f", create)
		w.write(f, 0, noise(2, 500_000))
		w.Stores[0].Disk().SetCapacity(1)
		w.Stores[1].Disk().SetCapacity(1)
		time.Sleep(900 * time.Millisecond) // The stores notice before the write is sent.
		closed := background(func() error { return f.Close(w.ctx) })
		time.Sleep(4 * time.Minute)
		if usage, err := w.Stores[2].Disk().GetDiskUsage("/"); err != nil || usage.UsedBytes > 8*mib {
			t.Fatalf("the store with room holds %d bytes (%v)", usage.UsedBytes, err)
		}
		w.setCapacity(64 * mib)
		w.ok(closed())
		w.holds(w.b, "f", noise(2, 500_000))
	})
}

func TestRoomThatAClientHasReservedIsKeptWhileItIsCutOff(t *testing.T) {
	cramped(t, 3, 16*mib, func(w *world) {
		f := w.open(w.a, "f", create)
		for index := range 6 { // No object is full, so nothing is staged yet.
			w.write(f, index*mib, noise(1, mib-1))
		}
		w.Net.Isolate("a")
		filled := background(func() error { return second(w.appendUntilFull(w.open(w.b, "filler", create), noise(9, 256<<10))) })
		time.Sleep(20 * time.Second)
		w.Net.Heal()
		w.within(10*time.Second, func() { w.ok(f.Close(w.ctx)) })
		w.ok(filled())
	})
}

// Each has room reserved for a piece that it cannot stage until its write() is over.
func TestWritesThatHaveBegunDoNotWaitForEachOther(t *testing.T) {
	cramped(t, 3, 16*mib, func(w *world) {
		var all errgroup.Group
		for i, c := range []*client.Client{w.a, w.b} {
			f := w.open(c, fmt.Sprint(i), create)
			all.Go(func() (err error) {
				for offset := int64(0); err == nil; offset += mib {
					_, err = f.Write(w.ctx, client.Write{Data: noise(1, mib), Offset: offset + 1, More: true})
				}
				if errors.Is(err, syscall.ENOSPC) {
					err = f.Close(w.ctx)
				}
				return err
			})
		}
		w.within(time.Minute, func() { w.ok(all.Wait()) })
	})
}
