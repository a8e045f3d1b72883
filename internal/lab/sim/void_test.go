package sim

import (
	"bytes"
	"fmt"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/realmfs/realmfs/client"
	"github.com/realmfs/realmfs/internal/lab/sim/simnet"
	"github.com/realmfs/realmfs/internal/realm"
	"github.com/realmfs/realmfs/internal/wire"
	"github.com/realmfs/realmfs/internal/wire/pb"
)

// These tests act between the freezing of a rollback's target and its undo snapshot.

// holdBeforeVoiding starts a rollback whose undo snapshot is called "undo", and holds it up
// before any lease is void. Until the test ends, it also holds up the methods of gates.
func (s supervised) holdBeforeVoiding(p string, to client.Snapshot, gates map[uint16]chan struct{}) (finish func() error) {
	var first sync.Once
	place, frozen, proceed, done := s.dir(p), make(chan struct{}), make(chan struct{}), make(chan error, 1)
	s.Net.SetHook(func(call simnet.Call) simnet.Fate {
		if call.Request.Method != wire.Void.ID {
			return simnet.Fate{HoldRequest: gates[call.Request.Method]}
		}
		first.Do(func() { close(frozen) })
		return simnet.Fate{HoldRequest: proceed}
	})
	roller := s.Connect("roller")
	go func() {
		_, err := roller.Rollback(s.ctx, place, to, client.RestoreOptions{UndoName: "undo"})
		done <- err
	}()
	<-frozen
	time.Sleep(100 * time.Millisecond) // The shards hear of the freeze.
	return func() error { close(proceed); return <-done }
}

func TestWhatIsConfirmedInAFrozenTreeIsInTheUndoSnapshot(t *testing.T) {
	supervise(t, func(s supervised) {
		s.write("x/f", "old")
		first := s.snapshot("x", "first")
		file := s.dirty("x/f", []byte("new"))
		finish := s.holdBeforeVoiding("x", first, nil)
		s.must(file.Close(s.ctx), finish())
		s.wantFile("x/f", "old")
		s.wantFile("x/.snap/undo/f", "oldnew")
	})
}

func TestACommitThatWasPreparedBeforeItsLeaseWasVoidIsNotConfirmed(t *testing.T) {
	supervise(t, func(s supervised) {
		s.write("x/f", "old", "y/g", "old")
		first := s.snapshot("x", "first")
		inside, outside := s.dirty("x/f", []byte("one")), s.dirty("y/g", []byte("one"))
		decide, closed := make(chan struct{}), make(chan error)
		finish := s.holdBeforeVoiding("x", first, map[uint16]chan struct{}{wire.Decide.ID: decide})
		_, err := inside.WriteAt(s.ctx, []byte("two"), 0)
		s.must(err)
		go func() { closed <- inside.Close(s.ctx) }()
		time.Sleep(100 * time.Millisecond)
		time.AfterFunc(200*time.Millisecond, func() { close(decide) })
		s.must(finish())
		s.wantErrno(<-closed, syscall.ESTALE)
		s.must(outside.Close(s.ctx))
		s.wantFile("x/f", "old")
	})
}

func TestARollbackThatEndsBeforeItsUndoSnapshotSparesOneOfThatName(t *testing.T) {
	for _, want := range []syscall.Errno{syscall.EEXIST, syscall.ECANCELED} {
		supervise(t, func(s supervised) {
			s.write("x/f", "old")
			first := s.snapshot("x", "first")
			s.write("x/f", "new")
			finish := s.holdBeforeVoiding("x", first, nil)
			s.snapshot("x", "undo")
			if want == syscall.ECANCELED {
				_, err := wire.AbortRestore.Ask(s.ctx, s.Router, realm.Timeline, &pb.AbortRestoreRequest{Restore: 1})
				s.must(err)
			}
			s.wantErrno(finish(), want)
			s.wantFile("x/.snap/undo/f", "new")
			s.write("x/f", "newer")
			s.must(Await(s.ctx, s.Tidy))
		})
	}
}

func TestAnUndoSnapshotFollowsATargetThatHasMoved(t *testing.T) {
	supervise(t, func(s supervised) {
		s.write("x/shot/f", "old", "y/g", "")
		first := s.snapshot("x", "first")
		s.write("x/shot/f", "new")
		finish := s.holdBeforeVoiding("x/shot", first, nil)
		s.must(s.a.Rename(s.ctx, "x/shot", "y/shot", 0), finish())
		s.wantFile("y/shot/f", "old")
		s.wantFile("y/shot/.snap/undo/f", "new")
	})
}

func TestARollbackVoidsMoreLeasesThanOneCommandTakes(t *testing.T) {
	supervise(t, func(s supervised) {
		s.write("x/f", "")
		first := s.snapshot("x", "first")
		var files []*client.File
		for i := range 700 {
			files = append(files, s.dirty(fmt.Sprint("x/", i), nil))
		}
		for _, file := range files {
			_, err := file.WriteAt(s.ctx, bytes.Repeat([]byte{1}, 10), 0)
			s.must(err)
		}
		s.Net.Pause("a")
		s.rollBack("x", first)
		s.Net.Resume("a")
		for _, file := range files {
			s.wantErrno(file.Close(s.ctx), syscall.ESTALE)
		}
	})
}

// It would freeze that directory, and its undo snapshot would wait for the freeze to end.
func TestARollbackOfANameThatClaimsADirectoryAboveItIsRefused(t *testing.T) {
	supervise(t, func(s supervised) {
		s.write("x/shot/f", "old")
		first := s.snapshot("x", "first")
		file := s.dirty("x/g", []byte("new"))
		opened, err := wire.OpenSession.Ask(s.ctx, s.Router, realm.Timeline, &pb.OpenSessionRequest{Nonce: 1})
		s.must(err)
		place := &pb.Place{Dir: s.dir("x/shot").Dir.Ino, Name: []byte("f")}
		reply, err := wire.Restore.Ask(s.ctx, s.Router, realm.Timeline, &pb.RestoreRequest{
			Ticket: &pb.Ticket{Session: opened.Session, Number: 1},
			Restore: &pb.Restore{
				Snapshot: &pb.Snapshot{Dir: first.Dir, Sequence: first.Sequence}, Source: place, Target: place,
				Occupant: s.dir("x").Dir.Ino, Undo: &pb.Snapshot{Name: []byte("undo")},
			},
		})
		if reply.GetPending() {
			t.Fatal("the rollback is under way")
		}
		s.wantErrno(err, syscall.ESTALE)
		_, err = file.WriteAt(s.ctx, []byte("er"), 3)
		s.must(err, file.Close(s.ctx))
		s.wantFile("x/g", "newer")
	})
}
