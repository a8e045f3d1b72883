package sim

import (
	"bytes"
	"context"
	"errors"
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

// takeLater asks for a snapshot, and lets the request get as far as it can.
func (s supervised) takeLater(p, name string) <-chan error {
	dir, done := s.dir(p).Dir, make(chan error, 1)
	go func() {
		_, err := s.boss.CreateSnapshot(s.ctx, dir, name, client.SnapshotOptions{})
		done <- err
	}()
	time.Sleep(100 * time.Millisecond)
	return done
}

func TestASnapshotCannotTakeTheNameOfAnUndoSnapshotThatIsStillToCome(t *testing.T) {
	supervise(t, func(s supervised) {
		s.write("x/f", "old")
		first := s.snapshot("x", "first")
		s.write("x/f", "new")
		finish := s.holdBeforeVoiding("x", first, nil)
		rival := s.takeLater("x", "undo")
		s.snapshot("x", "other")
		s.must(finish())
		s.wantErrno(<-rival, syscall.EEXIST)
		s.wantFile("x/f", "old")
		s.wantFile("x/.snap/undo/f", "new")
	})
}

func TestARollbackThatIsAbortedBeforeItsUndoSnapshotFreesThatName(t *testing.T) {
	supervise(t, func(s supervised) {
		s.write("x/f", "old")
		first := s.snapshot("x", "first")
		s.write("x/f", "new")
		finish := s.holdBeforeVoiding("x", first, nil)
		rival := s.takeLater("x", "undo")
		_, err := wire.AbortRestore.Ask(s.ctx, s.Router, realm.Timeline, &pb.AbortRestoreRequest{Restore: 1})
		s.must(err, <-rival)
		s.wantErrno(finish(), syscall.ECANCELED)
		s.wantFile("x/.snap/undo/f", "new")
		s.write("x/f", "newer")
		s.must(Await(s.ctx, s.Tidy))
	})
}

// The name is reserved only where the undo snapshot was to go when the rollback began.
func TestARollbackThatEndsBeforeItsUndoSnapshotSparesOneOfThatName(t *testing.T) {
	for _, want := range []syscall.Errno{syscall.EEXIST, syscall.ECANCELED} {
		supervise(t, func(s supervised) {
			s.write("x/shot/f", "old", "y/g", "")
			first := s.snapshot("x", "first")
			s.write("x/shot/f", "new")
			s.snapshot("x/shot", "undo")
			finish := s.holdBeforeVoiding("x/shot", first, nil)
			s.move("x/shot", "y/shot")
			if want == syscall.ECANCELED {
				_, err := wire.AbortRestore.Ask(s.ctx, s.Router, realm.Timeline, &pb.AbortRestoreRequest{Restore: 1})
				s.must(err)
			}
			s.wantErrno(finish(), want)
			s.wantFile("y/shot/.snap/undo/f", "new")
			s.write("y/shot/f", "newer")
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
		opened, err := wire.OpenSession.Ask(s.ctx, s.Router, realm.Timeline, &pb.OpenSessionRequest{Nonce: 1, Program: wire.ThisProgram()})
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

func TestARollbackSurvivesACrashOfAllMetasBeforeItsUndoSnapshot(t *testing.T) {
	supervise(t, func(s supervised) {
		s.write("x/f", "old")
		first := s.snapshot("x", "first")
		file := s.dirty("x/f", []byte("new"))
		s.must(file.Sync(s.ctx))
		finish := s.holdBeforeVoiding("x", first, nil)
		for _, meta := range s.Metas {
			meta.Kill()
		}
		for _, meta := range s.Metas {
			meta.Start()
		}
		s.must(finish())
		_, err := file.WriteAt(s.ctx, []byte("late"), 0)
		s.wantErrno(errors.Join(err, file.Close(s.ctx)), syscall.ESTALE)
		s.wantFile("x/f", "old")
		s.wantFile("x/.snap/undo/f", "oldnew")
		s.must(Await(s.ctx, s.Tidy))
	})
}

// A crew goes back to the moment between the freeze and the undo snapshot. The others are there too, or at the rollback's end.
func TestARecoveryBeforeTheUndoSnapshotStillFinishesTheRollback(t *testing.T) {
	for crew := range 2 {
		for _, finished := range []bool{false, true} {
			directed(t, twoCrews, func(ctx context.Context, c *Cluster, must func(error)) {
				s := newRollbackScene(ctx, c, must)
				c.Net.SetHook(func(call simnet.Call) simnet.Fate {
					return simnet.Fate{DropRequest: call.Request.Method == wire.Void.ID}
				})
				limited, cancel := context.WithTimeout(ctx, time.Second)
				defer cancel()
				if s.rollBack(limited) == nil {
					t.Fatal("the rollback voided no lease")
				}
				saved, fs := c.backUp(crew), s.render.FS()
				if finished {
					c.Net.SetHook(nil)
					must(Await(ctx, func(ctx context.Context) error { return holdsFrames(ctx, fs, "/shot/", 3) }))
				}
				for _, server := range saved.crew {
					server.Kill()
				}
				c.Net.SetHook(nil)
				must(saved.restore(ctx))
				_, err := c.awaitRecovery(ctx)
				if must(err); !finished { // It begins again as the recovery ends.
					must(Await(ctx, c.NoRestores))
				}
				for _, path := range []string{"/shot/0", "/shot/take/0"} {
					data, err := fs.ReadFile(ctx, path)
					if must(err); string(data) != path {
						t.Errorf("crew %d went back, the rollback was finished: %t, and %s has %.20q", crew, finished, path, data)
					}
				}
				must(errors.Join(fs.WriteFile(ctx, "/shot/0", nil), c.acceptRecovery(ctx)))
				must(Await(ctx, c.Tidy))
			})
		}
	}
}

// The timeline goes back to before a clone has copied anything, and the other crew is ahead of it.
func TestARecoveryBeginsACloneAgainOnlyIfItHadNotEnded(t *testing.T) {
	for _, finished := range []bool{false, true} {
		directed(t, twoCrews, func(ctx context.Context, c *Cluster, must func(error)) {
			s := newRollbackScene(ctx, c, must)
			fs := s.render.FS()
			c.Net.SetHook(func(call simnet.Call) simnet.Fate {
				return simnet.Fate{DropRequest: call.Request.Method == wire.Edits.ID}
			})
			limited, cancel := context.WithTimeout(ctx, time.Second)
			defer cancel()
			if s.render.Clone(limited, client.Place{Dir: s.shot}, s.snapshot, client.Place{Dir: s.shot, Name: "copy"}, client.RestoreOptions{}) == nil {
				t.Fatal("the clone sent no edits")
			}
			saved := c.backUp(0)
			if finished {
				c.Net.SetHook(nil)
				must(Await(ctx, c.NoRestores))
				must(fs.WriteFile(ctx, "/shot/copy/0", []byte("later")))
			}
			must(fs.Mkdir(ctx, "/ahead", 0o755))
			time.Sleep(time.Second) // All shards hear of it.
			for _, server := range saved.crew {
				server.Kill()
			}
			c.Net.SetHook(nil)
			must(saved.restore(ctx))
			recovery, err := c.awaitRecovery(ctx)
			must(errors.Join(err, Await(ctx, c.NoRestores)))
			if !finished {
				must(errors.Join(holds(ctx, fs, "/shot/copy/0", "/shot/0"), holds(ctx, fs, "/shot/copy/take/0", "/shot/take/0")))
			} else if holds(ctx, fs, "/shot/copy/0", "/shot/0") == nil {
				t.Error("the clone was made a second time")
			}
			if (recovery.StoppedRestores == 1) != finished {
				t.Errorf("the clone was finished: %t, and the recovery reports %+v", finished, recovery)
			}
			must(errors.Join(c.acceptRecovery(ctx), Await(ctx, c.Tidy)))
		})
	}
}
