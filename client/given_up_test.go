package client_test

import (
	"bytes"
	"errors"
	"os"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/realmfs/realmfs/client"
	"github.com/realmfs/realmfs/internal/admin"
	"github.com/realmfs/realmfs/internal/lab/sim"
	"github.com/realmfs/realmfs/internal/lab/sim/simdisk"
	"github.com/realmfs/realmfs/internal/lab/sim/simnet"
	"github.com/realmfs/realmfs/internal/realm"
	"github.com/realmfs/realmfs/internal/wire"
)

// loseAllData gives every store a blank disk, and returns what fsck then says.
func (w *world) loseAllData() *admin.FsckReport {
	for _, store := range w.Stores {
		store.SwapDisk(simdisk.New(sim.DiskCapacity))
	}
	for _, store := range w.Stores {
		store.Start()
	}
	time.Sleep(10 * time.Second)
	report, err := admin.Fsck(w.ctx, w.Net.Node("operator"), sim.Names(w.Metas), admin.FsckOptions{Patience: time.Second})
	w.ok(err)
	return report
}

// The lost bytes lie behind a hole, and behind more than a page of sound objects.
func TestAskingWhetherAFileIsGivenUpSkipsItsHoles(t *testing.T) {
	runWith(t, sim.Options{Stores: 3}, func(w *world) {
		f := w.open(w.a, "sparse", create)
		w.write(f, realm.MaxFileSize/2, []byte("lost"))
		w.ok(f.Extend(w.ctx, realm.MaxFileSize))
		w.ok(f.Close(w.ctx))
		w.ok(second(w.a.CreateSnapshot(w.ctx, client.Root, "s", client.SnapshotOptions{})))
		var calls atomic.Int32
		w.Net.SetHook(func(call simnet.Call) simnet.Fate {
			asks := call.Request.Method == wire.Stat.ID || call.Request.Method == wire.Losses.ID
			return simnet.Fate{DropRequest: call.From == "b" && asks && calls.Add(1) > 100}
		})
		is := func(path string, want bool) {
			t.Helper()
			givenUp, err := w.open(w.b, path, os.O_RDONLY).GivenUp(w.ctx)
			w.ok(err)
			w.equal(path+" is given up", givenUp, want)
		}
		is("sparse", false)
		w.ok(admin.GiveUp(w.ctx, w.Net.Node("operator"), sim.Names(w.Metas), w.loseAllData()))

		f = w.open(w.a, "sparse", os.O_RDWR)
		for i := range 300 {
			w.write(f, i*mib, []byte("sound"))
		}
		w.ok(f.Close(w.ctx))
		is("sparse", true)
		w.save(w.a, "sparse", []byte("made again"))
		is("sparse", false)
		is(".snap/s/sparse", true)
	})
}

func TestOnlyAWriteThatNeedsGivenUpBytesIsRefused(t *testing.T) {
	runWith(t, sim.Options{Stores: 3}, func(w *world) {
		const far = 300 * mib // Beyond the objects that come with a lease.
		f := w.open(w.a, "frame", create)
		w.write(f, 0, make([]byte, 3*mib))
		w.write(f, far, []byte("tail"))
		w.ok(f.Close(w.ctx))
		w.ok(admin.GiveUp(w.ctx, w.Net.Node("operator"), sim.Names(w.Metas), w.loseAllData()))

		f = w.open(w.b, "frame", os.O_RDWR)
		refused := func(what string, write client.Write) {
			t.Helper()
			if _, err := f.Write(w.ctx, write); !errors.Is(err, syscall.EIO) {
				t.Fatalf("%s gives %v, want EIO", what, err)
			}
		}
		refused("a new header", client.Write{Data: []byte("header")})
		refused("a write that ends in an object", client.Write{Data: make([]byte, mib+1)})
		refused("a write that begins in an object", client.Write{Data: make([]byte, 2*mib-1), Offset: 1})
		refused("an append", client.Write{Data: []byte("more"), Append: true})

		w.write(f, 5*mib+1, []byte("in a hole"))
		w.write(f, far, []byte("TAIL"))
		w.write(f, 0, make([]byte, mib))
		w.write(f, 1, []byte("on uncommitted bytes"))
		w.ok(f.Sync(w.ctx))
		w.write(f, 2, []byte("on sound bytes"))
		w.ok(f.Truncate(w.ctx, mib+4))
		refused("a patch of what a truncation has left", client.Write{Data: []byte("abc"), Offset: mib})
		w.write(f, 2*mib+1, []byte("where it has left nothing"))
		w.write(f, mib, []byte("abcd"))
		w.ok(f.Close(w.ctx))
		givenUp, err := w.open(w.a, "frame", os.O_RDONLY).GivenUp(w.ctx)
		w.ok(err)
		w.equal("it is given up", givenUp, false)
	})
}

func TestPatchesAskAboutTheirBasesOnlyWhileSomethingIsGivenUp(t *testing.T) {
	runWith(t, sim.Options{Stores: 3}, func(w *world) {
		w.save(w.a, "lost", []byte("pixels"))
		w.ok(admin.GiveUp(w.ctx, w.Net.Node("operator"), sim.Names(w.Metas), w.loseAllData()))
		w.save(w.a, "sound", []byte("pixels"))
		var questions atomic.Int32
		w.Net.SetHook(func(call simnet.Call) simnet.Fate {
			if call.Request.Method == wire.Losses.ID {
				questions.Add(1)
			}
			return simnet.Fate{}
		})
		patch := func() (asked bool) {
			questions.Store(0)
			f := w.open(w.b, "sound", os.O_WRONLY)
			w.write(f, 1, []byte("patch"))
			w.ok(f.Close(w.ctx))
			return questions.Load() > 0
		}
		w.equal("it asks beside a lost file", patch(), true)
		w.save(w.a, "lost", []byte("made again"))
		time.Sleep(time.Minute)
		w.equal("it asks once that has been made again", patch(), false)
	})
}

func TestTwoAppendersTakeTurnsBesideALostFile(t *testing.T) {
	runWith(t, sim.Options{Stores: 3}, func(w *world) {
		w.save(w.a, "lost", []byte("pixels"))
		w.ok(admin.GiveUp(w.ctx, w.Net.Node("operator"), sim.Names(w.Metas), w.loseAllData()))
		w.save(w.a, "log", []byte("x"))
		appender := func(c *client.Client) (wait func() error) {
			f := w.open(c, "log", os.O_WRONLY)
			return background(func() error {
				for range 20 {
					_, err := f.Append(w.ctx, []byte("x"))
					if err = errors.Join(err, f.Sync(w.ctx)); err != nil {
						return err
					}
				}
				return f.Close(w.ctx)
			})
		}
		a, b := appender(w.a), appender(w.b)
		w.ok(errors.Join(a(), b()))
		w.holds(w.a, "log", bytes.Repeat([]byte("x"), 41))
	})
}
