package client_test

import (
	"os"
	"syscall"
	"testing"
	"time"

	"github.com/realmfs/realmfs/internal/admin"
	"github.com/realmfs/realmfs/internal/lab/sim"
	"github.com/realmfs/realmfs/internal/wire"
)

func TestMoreHolesThanOneStepCarries(t *testing.T) {
	runWith(t, sim.Options{Stores: 3}, func(w *world) {
		const count, apart = 2*wire.MaxHoles + 1, 20 * mib // They span several pages of the object map.
		f := w.open(w.a, "cache", create)
		for i := range count + 1 {
			w.write(f, i*apart, []byte("data"))
		}
		w.ok(f.Close(w.ctx))
		f = w.open(w.b, "cache", os.O_RDWR)
		for i := range uint64(count) {
			w.ok(f.Punch(w.ctx, i*apart, 4, false))
		}
		w.ok(f.Close(w.ctx))
		first, err := w.open(w.a, "cache", os.O_RDONLY).Find(w.ctx, 0, false)
		w.ok(err)
		w.equal("the first data", first, uint64(count*apart))
	})
}

func TestOnAFullClusterOnlyAPunchThatWritesZerosIsRefused(t *testing.T) {
	cramped(t, 3, 16*mib, func(w *world) {
		w.fill("filler")
		time.Sleep(5 * time.Second)
		f := w.open(w.a, "filler", os.O_RDWR)
		w.fails(f.Punch(w.ctx, 1, mib-2, false), syscall.ENOSPC)
		w.ok(f.Punch(w.ctx, 1, 4*mib-1, false))
		w.ok(f.Close(w.ctx))
		w.save(w.a, "frame", noise(1, mib))
	})
}

func TestOnlyAPunchThatKeepsGivenUpBytesBehindItIsRefused(t *testing.T) {
	runWith(t, sim.Options{Stores: 3}, func(w *world) {
		w.save(w.a, "frame", noise(1, 2*mib))
		w.ok(admin.GiveUp(w.ctx, w.Net.Node("operator"), sim.Names(w.Metas), w.loseAllData()))
		f := w.open(w.b, "frame", os.O_RDWR)
		w.fails(f.Punch(w.ctx, 1, 1, false), syscall.EIO)
		w.ok(f.Punch(w.ctx, 0, mib, false))
		w.ok(f.Punch(w.ctx, mib, mib, false))
		w.ok(f.Close(w.ctx))
		w.holds(w.a, "frame", make([]byte, 2*mib))
	})
}
