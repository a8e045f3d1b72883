package engine

import (
	"context"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/realmfs/realmfs/internal/wire"
)

func (r *rig) running(do func()) {
	var run sync.WaitGroup
	defer run.Wait()
	ctx, stop := context.WithCancel(r.t.Context())
	defer stop()
	run.Go(func() { _ = r.Run(ctx) })
	do()
}

func TestAReservationSurvivesAPowerCutUntilItEnds(t *testing.T) {
	const session, bytes = 1 << 40, 8 << 20
	for name, end := range map[string]func(*rig){
		"given back": func(r *rig) {
			r.Reserve(session, Reservation{Number: 3}, AcceptedWrite, 0)
			r.running(func() { time.Sleep(2 * tendEvery) })
			r.crash()
		},
		"lapsed":  func(r *rig) { r.idle(wire.ReservationTerm + 2*tendEvery) },
		"damaged": func(r *rig) { r.flip(reservedFile, 3); r.close(); r.open() },
		"emptied": func(r *rig) { r.rewrite(reservedFile, func([]byte) []byte { return nil }); r.close(); r.open() },
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				r := newRig(t, vfs.NewCrashableMem(), "", 16<<20)
				r.running(func() {
					r.Reserve(session, Reservation{Number: 2, Bytes: bytes}, NewWrite, 0)
					r.AwaitRecord(t.Context(), session)
				})
				r.crash()
				if _, granted := r.Reserve(session+1, Reservation{Number: 1, Bytes: bytes}, NewWrite, 0); granted {
					t.Fatal("the same room was granted twice")
				}
				end(r)
				if _, granted := r.Reserve(session+1, Reservation{Number: 2, Bytes: bytes}, NewWrite, 0); !granted {
					t.Fatal("the room is still kept")
				}
			})
		})
	}
}
