package hostile

import (
	"bytes"
	"fmt"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/realmfs/realmfs/internal/credential"
	"github.com/realmfs/realmfs/internal/lab/sim"
	"github.com/realmfs/realmfs/internal/wire"
	"github.com/realmfs/realmfs/internal/wire/pb"
)

func TestAClientCannotReserveAllTheRoom(t *testing.T) {
	inStudio(t, func(s *studio) {
		a := s.render()
		for range sim.DiskCapacity / wire.MaxReservation {
			a.open()
			// The largest comes last, and a refusal leaves the one before it.
			for number := uint64(1); number <= 64; number++ {
				request := &pb.ReserveRequest{
					Session: a.session, Pass: a.pass, Number: number, Need: pb.ReserveRequest_ACCEPTED, Bytes: number * wire.MaxReservation / 64,
				}
				for _, store := range a.cluster.Stores {
					_, _ = wire.Reserve.Call(s.ctx, a.router.Node, store.Address, request)
				}
			}
		}
		time.Sleep(10 * time.Second) // The allowances end.
		began := time.Now()
		if s.ok(s.fs.WriteFile(s.ctx, "show/notes", []byte("more"))); time.Since(began) > 5*time.Second {
			t.Errorf("a save to an empty cluster took %v, until the silent attacker was fenced", time.Since(began))
		}
	})
}

// The allowances are shared out by session, so many sessions leave each too little for a save.
func TestAFarmSavesBesideAClientThatHoldsAllThatItMayReserve(t *testing.T) {
	inStudio(t, func(s *studio) {
		a := s.render()
		for range 200 {
			a.open()
			request := &pb.ReserveRequest{Session: a.session, Pass: a.pass, Number: 1, Need: pb.ReserveRequest_ACCEPTED, Bytes: sim.DiskCapacity / 200}
			for _, store := range a.cluster.Stores {
				s.ok(second(wire.Reserve.Call(s.ctx, a.router.Node, store.Address, request)))
			}
		}
		time.Sleep(10 * time.Second)
		farm, data := s.holder(credential.Render, shot), bytes.Repeat([]byte("x"), 1<<20)
		var saves errgroup.Group
		began := time.Now()
		for i := range 8 {
			node := s.honest(fmt.Sprint("node", i), farm)
			saves.Go(func() error { return node.FS().WriteFile(s.ctx, fmt.Sprint(shot, "/", i), data) })
		}
		if s.ok(saves.Wait()); time.Since(began) > 5*time.Second {
			t.Errorf("the saves took %v", time.Since(began))
		}
	})
}

// To learn of a shard that it does not know, a store asks the timeline.
func TestAStoreChecksAWritersPassBeforeItAsksAnybody(t *testing.T) {
	inStudio(t, func(s *studio) {
		a := s.render()
		version := a.newVersion()
		version.Shard, version.Permit = 60, nil
		s.refused("a write without a pass", second(a.send(whole(version, "data"), "data", 1)), syscall.EACCES)
	})
}
