package hostile

import (
	"testing"
	"time"

	"github.com/realmfs/realmfs/internal/lab/known"
	"github.com/realmfs/realmfs/internal/lab/sim"
	"github.com/realmfs/realmfs/internal/wire"
	"github.com/realmfs/realmfs/internal/wire/pb"
)

func TestAClientCannotReserveAllTheRoom(t *testing.T) {
	known.Bug(t, "hostile-reservations-fill-the-cluster", func(t *testing.T) {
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
	})
}
