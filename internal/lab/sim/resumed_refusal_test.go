package sim

import (
	"fmt"
	"slices"
	"sync"
	"syscall"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/realmfs/realmfs/client"
	"github.com/realmfs/realmfs/internal/lab/sim/simnet"
	"github.com/realmfs/realmfs/internal/wire"
	"github.com/realmfs/realmfs/internal/wire/pb"
)

// resumeInDoubt kills the timeline's leader once a restore has made an edit that fits. Its
// successor gets MALFORMED when it asks which snapshots hold the source, as for too long a reply.
func (s supervised) resumeInDoubt(fits func(*pb.Edit) bool, restore func() error) error {
	var first sync.Once
	leader, done := make(chan string, 1), make(chan error, 1)
	s.Net.SetHook(func(call simnet.Call) (fate simnet.Fate) {
		var request pb.EditsRequest
		if call.Request.Method == wire.Edits.ID && proto.Unmarshal(call.Request.Message, &request) == nil && slices.ContainsFunc(request.Edits, fits) {
			first.Do(func() { leader <- call.From })
			fate.DropReply = true
		}
		return fate
	})
	go func() { done <- restore() }()
	victim := s.Metas[slices.Index(Names(s.Metas), <-leader)]
	time.Sleep(50 * time.Millisecond)
	victim.Kill()
	s.Net.SetHook(func(call simnet.Call) (fate simnet.Fate) {
		if call.Request.Method == wire.Snapshots.ID {
			fate.Message = []byte{0xff}
		}
		return fate
	})
	victim.Start()
	defer s.Net.SetHook(nil)
	return <-done
}

func TestARollbackThatIsSwitchingIsNeverRefused(t *testing.T) {
	supervise(t, func(s supervised) {
		s.write("x/scene", "old")
		first, x := s.snapshot("x", "first"), s.dir("x")
		s.write("x/scene", "new")
		for i := range 100 {
			s.write(fmt.Sprint("x/frame", i), "a night's work")
		}
		before := s.look("x")
		s.must(s.resumeInDoubt(func(edit *pb.Edit) bool { return edit.GetName() != nil }, func() error {
			_, err := s.boss.Rollback(s.ctx, x, first, client.RestoreOptions{UndoName: "undo"})
			return err
		}))
		s.must(s.look("x").differ(s.look("x/.snap/first"), false), s.look("x/.snap/undo").differ(before, false), Await(s.ctx, s.Tidy))
	})
}

func TestACloneThatIsRefusedHalfBuiltLeavesNoCopies(t *testing.T) {
	supervise(t, func(s supervised) {
		s.write("x/d/frame", "take 1")
		first, x := s.snapshot("x", "first"), s.dir("x")
		s.wantErrno(s.resumeInDoubt(func(edit *pb.Edit) bool { return edit.GetCopy() != nil }, func() error {
			return s.boss.Clone(s.ctx, x, first, client.Place{Dir: client.Root, Name: "copy"}, client.RestoreOptions{})
		}), syscall.ENOENT)
		s.must(Await(s.ctx, s.NoRestores), Await(s.ctx, s.Tidy))
	})
}
