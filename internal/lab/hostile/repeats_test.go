package hostile

import (
	"sync"
	"syscall"
	"testing"

	"github.com/realmfs/realmfs/client"
	"github.com/realmfs/realmfs/internal/credential"
	"github.com/realmfs/realmfs/internal/lab/sim"
	"github.com/realmfs/realmfs/internal/lab/sim/simnet"
	"github.com/realmfs/realmfs/internal/wire"
	"github.com/realmfs/realmfs/internal/wire/pb"
)

// A repeat of the request is carried out while the timeline still checks the first.
func TestALimitedRollbackIsDoneOnceThoughItsRepeatOvertakesIt(t *testing.T) {
	inStudio(t, func(s *studio) {
		boss, place := s.honest("desk", s.holder(credential.Supervisor, shot)), at(s.ref(shot), "frame")
		taken := s.snapshot(shot, "s")
		s.ok(s.fs.WriteFile(s.ctx, frame, []byte("new")))
		var asking, checking sync.Once
		request, held, proceed := make(chan simnet.Call, 1), make(chan struct{}), make(chan struct{})
		s.Net.SetHook(func(call simnet.Call) (fate simnet.Fate) {
			if call.Request.Method == wire.Restore.ID {
				asking.Do(func() { request <- call })
			} else if call.Request.Method == wire.Snapshots.ID && call.From != "desk" {
				checking.Do(func() { fate.HoldReply = proceed; close(held) })
			}
			return fate
		})
		var undo client.Snapshot
		done := make(chan error)
		go func() {
			var err error
			undo, err = boss.Rollback(s.ctx, place, taken, client.RestoreOptions{})
			done <- err
		}()
		<-held
		s.ok(second(s.Net.Replay(s.ctx, <-request)), sim.Await(s.ctx, s.NoRestores))
		close(proceed)
		s.ok(<-done)
		s.holds(frame, frame)
		s.holds(shot+"/.snap/"+undo.Name+"/frame", "new")
	})
}

// Its client goes on with another ticket, so a late repeat must not roll back as well.
func TestARollbackThatWasRefusedStaysRefused(t *testing.T) {
	inStudio(t, func(s *studio) {
		taken, a := s.snapshot(shot, "s"), s.attacker("desk", s.holder(credential.Supervisor, shot))
		s.ok(s.fs.WriteFile(s.ctx, frame, []byte("new")))
		request := &pb.RestoreRequest{Ticket: a.ticket(), Restore: &pb.Restore{
			Snapshot: &pb.Snapshot{Sequence: taken.Sequence, Dir: taken.Dir}, Undo: &pb.Snapshot{Name: []byte("undo")},
			Source: s.place(shot, "frame"), Target: s.place(shot, "frame"), Occupant: s.ino(frame),
		}}
		s.ok(s.fs.Rename(s.ctx, frame, shot+"/aside", 0))
		s.refused("while the name is free", second(askTimeline(a, wire.Restore, request)), syscall.ESTALE)
		s.ok(s.fs.Rename(s.ctx, shot+"/aside", frame, 0))
		s.refused("the repeat", second(askTimeline(a, wire.Restore, request)), syscall.ESTALE)
		s.holds(frame, "new")
	})
}
