package engine

import (
	"errors"
	"testing"
	"testing/synctest"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/realmfs/realmfs/internal/wire"
)

func TestReservedRoomIsKeptFromOthersUntilItEnds(t *testing.T) {
	const session, bytes, size = 1 << 40, 8 << 20, 100 << 10
	for name, end := range map[string]func(*rig){
		"given back": func(r *rig) { r.Reserve(session, Reservation{Number: 3}, AcceptedWrite, 0) },
		"fenced":     func(r *rig) { r.EndReservations([]uint64{session}) },
		"lapsed":     func(r *rig) { r.idle(wire.ReservationTerm + 2*tendEvery) },
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				r := newRig(t, vfs.NewMem(), "", 16<<20)
				if _, granted := r.Reserve(session, Reservation{Number: 2, Bytes: bytes}, NewWrite, 0); !granted {
					t.Fatal("an empty store refuses")
				}
				r.Reserve(session, Reservation{Number: 1}, AcceptedWrite, 0) // It has been overtaken.
				if _, granted := r.Reserve(session+1, Reservation{Number: 1, Bytes: bytes}, NewWrite, 0); granted {
					t.Fatal("the same room was granted twice")
				}
				var err error
				for err == nil {
					_, err = r.try(ID{}, 0, size, Range{0, size})
				}
				if !errors.Is(err, ErrNoSpace) || !r.WouldTake(session, bytes-segmentSizeFor(16<<20)) {
					t.Fatalf("got %v, and %+v", err, r.Stats())
				}
				end(r)
				r.create(size)
			})
		})
	}
}

func TestOnePayerLeavesRoomAndPlacesForOthers(t *testing.T) {
	const greedy, modest Payer = 1, 2
	r := newRig(t, vfs.NewMem(), "", 64<<30)
	for session := range uint64(maxReservations) {
		r.Reserve(1+session, Reservation{Number: 1, Bytes: 4 << 20, Payer: greedy}, AcceptedWrite, wire.MaxReservation)
	}
	if _, granted := r.Reserve(1<<40, Reservation{Number: 1, Bytes: 12 << 30, Payer: modest}, NewWrite, 0); !granted {
		t.Errorf("another payer is refused, beside %d reservations of %d bytes", len(r.space.reservations), r.space.reserved)
	}
	if _, granted := r.Reserve(1, Reservation{Number: 2, Bytes: 4 << 20, Payer: greedy}, AcceptedWrite, 0); !granted {
		t.Error("a renewal is refused, now that the payer's share has shrunk")
	}
	for session := range r.space.reservations {
		r.EndReservations([]uint64{session})
	}
	if r.space.reserved != 0 || len(r.space.holdings) > 0 {
		t.Errorf("with no reservation left, %d bytes are reserved, for %v", r.space.reserved, r.space.holdings)
	}
}

func TestTheMarginGrowsWithALargeDisk(t *testing.T) {
	for capacity, want := range map[int64]int64{16 << 20: 4 << 20, 400 << 20: 64 << 20, 1 << 30: 128 << 20, 50 << 30: 1 << 30, 20e12: 200e9} {
		if got := (&space{capacity: capacity, available: capacity}).stats().SpareBytes; got != want {
			t.Errorf("an empty disk of %d bytes backs %d of allowances; want %d", capacity, got, want)
		}
	}
}
