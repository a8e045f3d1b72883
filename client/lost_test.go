package client_test

import (
	"os"
	"sync/atomic"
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
