package sim

import (
	"context"
	"errors"
	"sync"
	"testing"
	"time"

	"github.com/realmfs/realmfs/client"
	"github.com/realmfs/realmfs/internal/lab/sim/simnet"
	"github.com/realmfs/realmfs/internal/realm"
	"github.com/realmfs/realmfs/internal/wire"
	"github.com/realmfs/realmfs/internal/wire/pb"
)

// interrupted gives up on a rollback or a clone whose requests all meet a fate.
func (s supervised) interrupted(fate simnet.Fate, restore func(context.Context) error) {
	s.t.Helper()
	s.Net.SetHook(func(call simnet.Call) simnet.Fate {
		if call.Request.Method == wire.Restore.ID {
			return fate
		}
		return simnet.Fate{}
	})
	defer s.Net.SetHook(nil)
	ctx, cancel := context.WithTimeout(s.ctx, time.Second)
	defer cancel()
	if err := restore(ctx); !client.IsUndecided(err) {
		s.t.Fatalf("got %v, which does not say that the outcome is open", err)
	}
}

func TestAnInterruptedRollbackOrCloneIsSafeToRepeat(t *testing.T) {
	for name, fate := range map[string]simnet.Fate{"it never began": {DropRequest: true}, "it was made": {DropReply: true}} {
		t.Run(name, func(t *testing.T) {
			supervise(t, func(s supervised) {
				s.write("x/f", "old")
				first, x, clone := s.snapshot("x", "first"), s.dir("x"), client.Place{Dir: client.Root, Name: "clone"}
				s.write("x/f", "new")
				var undo client.Snapshot
				rollBack := func(ctx context.Context) (err error) {
					undo, err = s.boss.Rollback(ctx, x, first, client.RestoreOptions{ID: "rollback"})
					return err
				}
				makeClone := func(ctx context.Context) error {
					return s.boss.Clone(ctx, x, first, clone, client.RestoreOptions{ID: "clone"})
				}
				s.interrupted(fate, rollBack)
				s.interrupted(fate, makeClone)
				want := "old"
				if fate.DropReply {
					s.wantFile("x/f", "old")
					want = "later"
					s.write("x/f", want, "clone/f", want)
				}

				s.Crash("boss", s.boss)
				for _, step := range []func(*Server){(*Server).Kill, (*Server).Start} {
					for _, meta := range s.Metas {
						step(meta)
					}
				}
				s.boss = s.Connect("deputy")
				s.must(rollBack(s.ctx), makeClone(s.ctx))
				s.wantFile("x/f", want)
				s.wantFile("clone/f", want)
				s.wantFile("x/.snap/"+undo.Name+"/f", "new")
			})
		})
	}
}

func TestARepeatWaitsForTheFirstAttempt(t *testing.T) {
	for name, aborted := range map[string]bool{"which succeeds": false, "which is aborted": true} {
		t.Run(name, func(t *testing.T) {
			supervise(t, func(s supervised) {
				s.write("x/f", "old")
				first, x := s.snapshot("x", "first"), s.dir("x")
				s.write("x/f", "new")
				held, release := s.holdEdits(func(edit *pb.Edit) bool { return edit.GetCopy() != nil })
				var attempts sync.WaitGroup
				var undos [2]client.Snapshot
				var errs [2]error
				for i, c := range []*client.Client{s.boss, s.Connect("deputy")} {
					attempts.Go(func() { undos[i], errs[i] = c.Rollback(s.ctx, x, first, client.RestoreOptions{ID: "once"}) })
					<-held
					time.Sleep(100 * time.Millisecond)
				}
				if aborted {
					_, err := wire.AbortRestore.Ask(s.ctx, s.Router, realm.Timeline, &pb.AbortRestoreRequest{Restore: 1})
					s.must(err)
				}
				release()
				attempts.Wait()
				if errs[1] != nil || aborted != (errs[0] != nil) || !aborted && undos[0] != undos[1] {
					t.Fatalf("got %v, %v", undos, errs)
				}
				s.wantFile("x/f", "old")
				s.wantFile("x/.snap/"+undos[1].Name+"/f", "new")
			})
		})
	}
}

func (s supervised) preview(at client.Place, to client.Snapshot) (options client.RestoreOptions) {
	s.t.Helper()
	_, err := s.boss.Diff(s.ctx, at, to.Sequence, 0, client.DiffOptions{Fingerprint: &options.Expected})
	s.must(err)
	return options
}

// Each change comes at the last moment, after the client's own check.
func TestARollbackTakesBackOnlyWhatItsPreviewShowed(t *testing.T) {
	supervise(t, func(s supervised) {
		s.write("top/x/kept", "old", "top/x/changed", "old", "top/x/doomed", "old")
		first := s.snapshot("top", "first")
		for _, at := range []client.Place{s.dir("top/x"), {Dir: s.dir("top").Dir, Name: "x"}} {
			s.write("top/x/changed", "one", "top/x/added", "one", "top/x/new/deep", "one")
			for name, change := range map[string]func(){
				"a new file":                   func() { s.write("top/x/late", "two") },
				"a first overwrite":            func() { s.write("top/x/kept", "two") },
				"a second overwrite":           func() { s.write("top/x/changed", "two") },
				"an overwrite of a new file":   func() { s.write("top/x/added", "two") },
				"an overwrite in a new folder": func() { s.write("top/x/new/deep", "two") },
				"a directory's time": func() {
					then := int64(1 + len(at.Name))
					_, err := s.boss.SetAttr(s.ctx, s.dir("top/x").Dir, client.AttrChange{Mtime: &then})
					s.must(err)
				},
				"a removal": func() { s.must(s.a.Unlink(s.ctx, "top/x/doomed")) },
			} {
				options := s.preview(at, first)
				var once sync.Once
				asked, proceed, done := make(chan struct{}), make(chan struct{}), make(chan error)
				s.Net.SetHook(func(call simnet.Call) (fate simnet.Fate) {
					if call.Request.Method == wire.Restore.ID {
						once.Do(func() { fate.HoldRequest = proceed; close(asked) })
					}
					return fate
				})
				go func() {
					_, err := s.boss.Rollback(s.ctx, at, first, options)
					done <- err
				}()
				<-asked
				change()
				close(proceed)
				t.Log(name)
				s.wantErrno(<-done, client.ErrChanged)
			}
			s.wantFile("top/x/late", "two")

			// Neither a change elsewhere counts, nor a lease that the rollback voids.
			idle := s.dirty("top/x/changed", []byte("three"))
			s.must(idle.Sync(s.ctx))
			options := s.preview(at, first)
			s.write("top/beside", "two")
			_, err := s.boss.Rollback(s.ctx, at, first, options)
			s.must(err)
			s.wantFile("top/x/changed", "old")
			_ = idle.Close(s.ctx) // It has been rolled back.
		}
	})
}

func TestAStalePreviewHarmsNoWriter(t *testing.T) {
	supervise(t, func(s supervised) {
		s.write("x/f", "old")
		first, x := s.snapshot("x", "first"), s.dir("x")
		options := s.preview(x, first)
		s.write("x/late", "saved")
		writer := s.dirty("x/f", []byte("new"))
		_, err := s.boss.Rollback(s.ctx, x, first, options)
		s.wantErrno(err, client.ErrChanged)
		s.must(writer.Close(s.ctx))
		s.wantFile("x/f", "oldnew")
	})
}

func TestAnIDFromBeforeARecoveryIsNeitherConfirmedNorUsedAgain(t *testing.T) {
	directed(t, Options{}, func(ctx context.Context, c *Cluster, must func(error)) {
		s := newRollbackScene(ctx, c, must)
		at, options := client.Place{Dir: s.shot}, client.RestoreOptions{ID: "once"}
		_, err := s.render.Rollback(ctx, at, s.snapshot, options)
		must(err)
		saved := c.backUp(0)
		for _, meta := range c.Metas {
			meta.Kill()
		}
		must(saved.restore(ctx))
		if _, err := c.Connect("deputy").Rollback(ctx, at, s.snapshot, options); !errors.Is(err, client.ErrOutcomeLost) {
			t.Errorf("got %v", err)
		}
	})
}

// The timeline goes back to before the rollback, and then once more, when only the repeat has left a trace.
func TestAnIDThatTheTimelineHasLostIsNotUsedAgain(t *testing.T) {
	directed(t, twoCrews, func(ctx context.Context, c *Cluster, must func(error)) {
		s := newRollbackScene(ctx, c, must)
		at, options := client.Place{Dir: s.shot}, client.RestoreOptions{ID: "once"}
		saved := c.backUp(0)
		_, err := s.render.Rollback(ctx, at, s.snapshot, options)
		must(err)
		for _, name := range []string{"deputy", "another deputy"} {
			must(saved.restore(ctx))
			_, err = c.awaitRecovery(ctx)
			must(err)
			if _, err := c.Connect(name).Rollback(ctx, at, s.snapshot, options); !errors.Is(err, client.ErrOutcomeLost) {
				t.Errorf("the %s got %v", name, err)
			}
		}
	})
}
