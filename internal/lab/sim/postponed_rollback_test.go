package sim

import (
	"context"
	"errors"
	"fmt"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/realmfs/realmfs/client"
	"github.com/realmfs/realmfs/internal/lab/sim/simnet"
	"github.com/realmfs/realmfs/internal/realm"
	"github.com/realmfs/realmfs/internal/wire"
	"github.com/realmfs/realmfs/internal/wire/pb"
)

var namedRollback = client.RestoreOptions{UndoName: "undo", ID: "once"}

// stallRollback begins a rollback that gets no further than a method, until it is released.
func (s rollbackScene) stallRollback(ctx context.Context, method uint16) (release func(), outcome <-chan error) {
	var released atomic.Bool
	s.Net.SetHook(func(call simnet.Call) simnet.Fate {
		return simnet.Fate{DropRequest: call.Request.Method == method && !released.Load()}
	})
	done := make(chan error, 1)
	go func() {
		_, err := s.render.Rollback(ctx, client.Place{Dir: s.shot}, s.snapshot, namedRollback)
		done <- err
	}()
	time.Sleep(10 * time.Second) // The timeline forgets the events that the shards have applied.
	return func() { released.Store(true) }, done
}

func wantBadFrames(ctx context.Context, c *client.Client, dir string) error {
	for _, name := range []string{"/0", "/take/0"} {
		if data, err := c.FS().ReadFile(ctx, dir+name); string(data) != "bad" {
			return errors.Join(err, fmt.Errorf("%s%s has %d other bytes", dir, name, len(data)))
		}
	}
	return nil
}

func TestS36ARollbackThatHasChangedNothingFinishesAfterARecovery(t *testing.T) {
	for stage, method := range map[string]uint16{"before its undo snapshot": wire.Void.ID, "while it builds": wire.Edits.ID} {
		for loss, of := range map[string]struct {
			crew  int
			early bool
		}{"the timeline loses nothing": {0, false}, "a shard loses nothing": {1, false}, "a shard loses its beginning": {1, true}} {
			t.Run(stage+", "+loss, func(t *testing.T) {
				directed(t, twoCrews, func(ctx context.Context, c *Cluster, must func(error)) {
					s := newRollbackScene(ctx, c, must)
					saved := c.backUp(of.crew)
					release, outcome := s.stallRollback(ctx, method)
					if !of.early {
						saved = c.backUp(of.crew)
					}
					release()
					must(saved.restore(ctx))
					must(<-outcome)
					recovery, err := s.awaitRecovery(ctx)
					if must(err); recovery.StoppedRestores != 0 {
						t.Errorf("the recovery reports %+v", recovery)
					}
					reviewer := c.Connect("reviewer")
					must(errors.Join(holdsFrames(ctx, reviewer.FS(), "/shot/", 3), holdsFrames(ctx, reviewer.FS(), "/shot/take/", 3)))
					_, err = reviewer.Rollback(ctx, client.Place{Dir: s.shot}, s.snapshot, namedRollback)
					must(errors.Join(err, wantBadFrames(ctx, reviewer, "/shot/.snap/undo"), s.acceptRecovery(ctx)))
					must(errors.Join(Await(ctx, s.Tidy), s.ReplicasAgree(ctx)))
				})
			})
		}
	}
}

func TestS36ARollbackFinishesThoughTheTimelineLosesItsUndoSnapshot(t *testing.T) {
	directed(t, twoCrews, func(ctx context.Context, c *Cluster, must func(error)) {
		s := newRollbackScene(ctx, c, must)
		_, outcome := s.stallRollback(ctx, wire.Void.ID)
		saved := c.backUp(0)
		s.Net.SetHook(func(call simnet.Call) simnet.Fate {
			return simnet.Fate{DropReply: call.Request.Method == wire.Edits.ID}
		})
		time.Sleep(time.Second) // The shards make copies.
		for _, server := range saved.crew {
			server.Kill()
		}
		s.Net.SetHook(nil)
		must(saved.restore(ctx))
		must(<-outcome)
		reviewer := c.Connect("reviewer")
		must(errors.Join(holdsFrames(ctx, reviewer.FS(), "/shot/take/", 3), wantBadFrames(ctx, reviewer, "/shot/.snap/undo")))
		must(errors.Join(s.acceptRecovery(ctx), Await(ctx, s.Tidy)))
	})
}

func TestS36ARollbackThatWasAbortedInTheLostTimeIsNotBegunAgain(t *testing.T) {
	directed(t, twoCrews, func(ctx context.Context, c *Cluster, must func(error)) {
		s := newRollbackScene(ctx, c, must)
		release, outcome := s.stallRollback(ctx, wire.Void.ID)
		saved := c.backUp(0)
		_, err := wire.AbortRestore.Ask(ctx, s.Router, realm.Timeline, &pb.AbortRestoreRequest{Restore: 1})
		if must(err); !errors.Is(<-outcome, syscall.ECANCELED) {
			t.Error("it was not aborted")
		}
		release()
		must(saved.restore(ctx))
		_, err = s.awaitRecovery(ctx)
		must(errors.Join(err, Await(ctx, s.NoRestores), wantBadFrames(ctx, c.Connect("reviewer"), "/shot")))
	})
}

func TestARollbackWhoseSnapshotIsLostIsRefusedAndNamed(t *testing.T) {
	directed(t, twoCrews, func(ctx context.Context, c *Cluster, must func(error)) {
		s := newRollbackScene(ctx, c, must)
		saved := c.backUp(1)
		var err error
		s.snapshot, err = s.render.CreateSnapshot(ctx, s.shot, "lost", client.SnapshotOptions{})
		must(err)
		release, outcome := s.stallRollback(ctx, wire.Void.ID)
		release()
		must(saved.restore(ctx))
		if err := <-outcome; !errors.Is(err, syscall.ENOENT) {
			t.Errorf("its caller got %v", err)
		}
		recovery, err := s.awaitRecovery(ctx)
		if must(err); recovery.StoppedRestores != 1 {
			t.Errorf("the recovery reports %+v", recovery)
		}
		must(wantBadFrames(ctx, c.Connect("reviewer"), "/shot"))
	})
}

// Neither the caller nor a repeat of its command may be told of an undo snapshot that is lost, or is the recovery's.
func TestTheIDOfARollbackThatARecoveryRepeatsOrGivesUpHasNoOutcome(t *testing.T) {
	for _, givenUp := range []bool{false, true} {
		directed(t, twoCrews, func(ctx context.Context, c *Cluster, must func(error)) {
			s := newRollbackScene(ctx, c, must)
			saved := c.backUp(1)
			release, outcome := s.stallRollback(ctx, wire.Edits.ID)
			if givenUp {
				saved = c.backUp(0)
				for _, server := range saved.crew {
					server.Kill()
				}
				c.Net.SetHook(func(call simnet.Call) (fate simnet.Fate) {
					if call.Request.Method == wire.Edits.ID {
						fate.Message = []byte{0xff} // The shard refuses it, however often it comes.
					}
					return fate
				})
			} else {
				release()
				must(<-outcome)
			}
			must(saved.restore(ctx))
			if recovery, err := s.awaitRecovery(ctx); err != nil || len(recovery.Stopped) != 1 || (recovery.Stopped[0].Undo == "") != givenUp {
				t.Errorf("the recovery reports %+v, %v", recovery, err)
			}
			_, err := c.Connect("reviewer").Rollback(ctx, client.Place{Dir: s.shot}, s.snapshot, namedRollback)
			if !errors.Is(err, client.ErrOutcomeLost) || givenUp && <-outcome == nil {
				t.Errorf("given up: %v; a repeat got %v", givenUp, err)
			}
		})
	}
}
