package client_test

import (
	"os"
	"testing"
	"time"

	"github.com/realmfs/realmfs/internal/lab/sim"
	"github.com/realmfs/realmfs/internal/lab/sim/simnet"
	"github.com/realmfs/realmfs/internal/wire"
	"github.com/realmfs/realmfs/internal/wire/pb"
)

func (w *world) restartMetas() {
	for _, meta := range w.Metas {
		meta.Kill()
	}
	for _, meta := range w.Metas {
		meta.Start()
	}
}

// dropPolls keeps client a from saying what it has open, and not from its heartbeats.
func (w *world) dropPolls() {
	intercept(w, wire.Attend, func(*pb.AttendRequest, simnet.Call) simnet.Fate { return simnet.Fate{DropRequest: true} })
}

// The timeline and the shard are in two rooms, and the client is in the timeline's.
func TestOpenRemovedFilesOutliveASplitThatFencesNobody(t *testing.T) {
	runWith(t, sim.Options{Metas: 6, Shards: 1}, func(w *world) {
		w.mkdir(w.b, "maps")
		w.save(w.b, "maps/skin", []byte("texture"))
		scratch := w.open(w.a, "scratch", create)
		w.ok(w.a.FS().Unlink(w.ctx, "scratch"))
		w.write(scratch, 0, []byte("samples"))
		w.ok(scratch.Sync(w.ctx))
		time.Sleep(5 * time.Second)
		for range 3 { // So that the open needs no call, and pins nothing.
			w.stat(w.a, "maps/skin")
		}
		texture := w.open(w.a, "maps/skin", os.O_RDONLY)

		w.Net.Partition(sim.Names(w.Metas[3:]), []string{"a"})
		w.ok(w.b.FS().Unlink(w.ctx, "maps/skin"))
		w.Net.Partition(sim.Names(w.Metas[3:]), sim.Names(w.Metas[:3]))
		time.Sleep(3 * time.Minute)
		w.Net.Heal()
		time.Sleep(10 * time.Second)
		w.equal("sessions lost", w.a.Counters().SessionsLost, 0)
		w.shows(scratch, []byte("samples"))
		w.shows(texture, []byte("texture"))
	})
}

func TestANewLeaderKeepsOrphansForASessionThatCannotReachIt(t *testing.T) {
	run(t, func(w *world) {
		w.save(w.b, "f", []byte("still here"))
		f := w.open(w.a, "f", os.O_RDONLY)
		w.ok(w.b.FS().Unlink(w.ctx, "f"))
		w.dropPolls()
		w.restartMetas()
		time.Sleep(time.Minute)
		w.Net.SetHook(nil)
		w.shows(f, []byte("still here"))
	})
}

func TestAnIdleSessionHoldsUpNoOrphansAndIsNotFenced(t *testing.T) {
	run(t, func(w *world) {
		w.restartMetas()
		w.save(w.b, "f", noise(1, 100))
		w.ok(w.b.FS().Unlink(w.ctx, "f"))
		w.within(30*time.Second, w.tidy)
		time.Sleep(3 * time.Minute)
		w.equal("sessions lost", w.a.Counters().SessionsLost, 0)
	})
}

func TestASessionThatNeverSaysWhatItHasOpenIsFenced(t *testing.T) {
	run(t, func(w *world) {
		w.dropPolls()
		w.restartMetas()
		w.save(w.b, "f", noise(1, 100))
		w.ok(w.b.FS().Unlink(w.ctx, "f"))
		time.Sleep(100 * time.Second)
		w.tidy()
		w.equal("sessions lost", w.a.Counters().SessionsLost, 1)
	})
}

// The idle session can be called on only through the timeline.
func TestAnOutageOfTheTimelineCountsAgainstNoSessionThatOwesAReport(t *testing.T) {
	runWith(t, sim.Options{Metas: 6, Shards: 1}, func(w *world) {
		w.dropPolls()
		w.restartMetas()
		w.save(w.b, "f", noise(1, 100))
		w.ok(w.b.FS().Unlink(w.ctx, "f"))
		for _, meta := range w.Metas[:3] {
			meta.Kill()
		}
		time.Sleep(2 * time.Minute)
		for _, meta := range w.Metas[:3] {
			meta.Start()
		}
		time.Sleep(20 * time.Second)
		w.Net.SetHook(nil)
		time.Sleep(100 * time.Second)
		w.tidy()
		w.equal("sessions lost", w.a.Counters().SessionsLost, 0)
	})
}
