package sim

import (
	"sync"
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

// fencedDuring fences the boss while the fate meets all its requests for a rollback or a clone.
// It calls meanwhile just before that, and returns the answer that the boss gets afterwards.
func (s supervised) fencedDuring(fate simnet.Fate, restore func() error, meanwhile func()) error {
	var once sync.Once
	var healed atomic.Bool
	asked, done := make(chan struct{}), make(chan error, 1)
	s.Net.SetHook(func(call simnet.Call) simnet.Fate {
		if call.Request.Method != wire.Restore.ID || healed.Load() {
			return simnet.Fate{}
		}
		once.Do(func() { close(asked) })
		return fate
	})
	session := s.boss.Session()
	go func() { done <- restore() }()
	<-asked
	time.Sleep(time.Second)
	meanwhile()
	_, err := wire.EndSession.Ask(s.ctx, s.Router, realm.Timeline, &pb.EndSessionRequest{Session: session, Reason: "a test"})
	s.must(err)
	healed.Store(true)
	return <-done
}

func TestAFencedClientLearnsWhetherItsRollbackOrCloneHappened(t *testing.T) {
	for name, fate := range map[string]simnet.Fate{"before it began": {DropRequest: true}, "after it ended": {DropReply: true}} {
		t.Run(name, func(t *testing.T) {
			supervise(t, func(s supervised) {
				s.write("x/f", "old")
				first, x := s.snapshot("x", "first"), s.dir("x")
				s.write("x/f", "new")
				s.must(s.fencedDuring(fate, func() error {
					return s.boss.Clone(s.ctx, x, first, client.Place{Dir: client.Root, Name: "clone"}, client.RestoreOptions{})
				}, func() {}))
				s.wantFile("clone/f", "old")

				s.must(s.a.Mkdir(s.ctx, "beside", 0o755))
				_ = s.snapshot("beside", "in-the-next-session")
				var undo client.Snapshot
				s.must(s.fencedDuring(fate, func() (err error) {
					undo, err = s.boss.Rollback(s.ctx, x, first, client.RestoreOptions{})
					return err
				}, func() {}))
				s.wantFile("x/f", "old")
				s.wantFile("x/.snap/"+undo.Name+"/f", "new")
			})
		})
	}
}

// The undo snapshot, which is all that could show that it happened, is gone.
func TestAFencedClientsRollbackIsNotMadeTwice(t *testing.T) {
	supervise(t, func(s supervised) {
		s.write("x/f", "old")
		first, x := s.snapshot("x", "first"), s.dir("x")
		s.write("x/f", "new")
		s.must(s.fencedDuring(simnet.Fate{DropReply: true}, func() error {
			_, err := s.boss.Rollback(s.ctx, x, first, client.RestoreOptions{UndoName: "undo"})
			return err
		}, func() {
			s.must(s.a.Rmdir(s.ctx, "x/.snap/undo"))
			s.write("x/f", "later")
		}))
		s.wantFile("x/f", "later")
	})
}

func TestAFencedClientHearsOfARefusal(t *testing.T) {
	supervise(t, func(s supervised) {
		s.write("x/f", "old")
		first, x := s.snapshot("x", "first"), s.dir("x")
		s.wantErrno(s.fencedDuring(simnet.Fate{DropRequest: true}, func() error {
			return s.boss.Clone(s.ctx, x, first, client.Place{Dir: client.Root, Name: "clone"}, client.RestoreOptions{})
		}, func() { s.write("clone", "taken") }), syscall.EEXIST)
	})
}
