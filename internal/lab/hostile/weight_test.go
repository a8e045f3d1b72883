package hostile

import (
	"context"
	"fmt"
	"os"
	"slices"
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

// offer sends steps to the shard of the first, and returns the outcomes of those that it took.
func (a *attacker) offer(steps ...*pb.Step) ([]*pb.Outcome, error) {
	reply, err := askShard(a, wire.Commit, &pb.CommitRequest{Header: a.header(uint64(wire.Home(steps[0]))), Number: a.next(), Steps: steps})
	return reply.GetOutcomes(), err
}

// bloated makes leased files in the shot that each have the largest extended attribute.
func (a *attacker) bloated(count int) (files []*pb.Inode) {
	for i := range count {
		file := a.create(fmt.Sprint("bloated", i))
		xattr := &pb.Xattr{Name: []byte("user.a"), Value: make([]byte, realm.MaxXattrValue)}
		a.ok(second(a.commit(&pb.Step{Op: &pb.Step_SetXattr{SetXattr: &pb.SetXattr{Ino: file.Ino, Xattr: xattr}}})))
		files = append(files, file)
	}
	return files
}

func changesStep(changes *pb.Changes) *pb.Step {
	return &pb.Step{Op: &pb.Step_Changes{Changes: changes}}
}

// A few bytes of a request can name an inode that takes much work to rewrite.
func TestAStepThatIsTooHeavyIsNeverProposed(t *testing.T) {
	inStudio(t, func(s *studio) {
		a := s.render()
		file := a.bloated(1)[0]
		heavy, across := &pb.Changes{}, &pb.Changes{Releases: []uint64{s.ino(far + "/secret")}}
		for range 2000 {
			heavy.Releases, across.Releases = append(heavy.Releases, file.Ino), append(across.Releases, file.Ino)
		}
		long := &pb.Changes{Releases: []uint64{file.Ino}, Unfinished: make([]uint64, 60000)}
		for what, changes := range map[string]*pb.Changes{"heavy inodes": heavy, "heavy inodes of another shard": across, "a long list": long} {
			if _, err := a.commit(changesStep(changes)); !wire.Is(err, pb.Failure_MALFORMED) && err != syscall.EINVAL { //nolint:errorlint // An outcome's errno is not wrapped.
				t.Errorf("%s: got %v", what, err)
			}
		}
		if reply, err := a.stat(0, file.Ino); reply.GetInode().GetWriter() != a.session {
			t.Errorf("the lease was given up after all (%v)", err)
		}
	})
}

// workMeter adds up the work that a server charges for a call.
type workMeter struct{ work time.Duration }

func (m *workMeter) Charge(_ context.Context, cost wire.Cost) error {
	m.work += cost.Work
	return nil
}

func TestASmallCommitAboutLargeInodesIsChargedForThem(t *testing.T) {
	inStudio(t, func(s *studio) {
		a, changes := s.render(), &pb.Changes{}
		for _, file := range a.bloated(100) {
			changes.Releases = append(changes.Releases, file.Ino)
		}
		var sent atomic.Pointer[simnet.Call]
		s.Net.SetHook(func(call simnet.Call) simnet.Fate {
			if call.Request.Method == wire.Commit.ID {
				sent.Store(&call)
			}
			return simnet.Fate{}
		})
		s.ok(second(a.commit(changesStep(changes))))
		call, meter := *sent.Load(), &workMeter{}
		call.Request.Meter = meter
		s.ok(second(s.Net.Replay(s.ctx, call)))
		if meter.work < 50*time.Millisecond {
			t.Errorf("rewriting 6 MiB of inodes was charged as %v", meter.work)
		}
	})
}

// Testing a lock has a short answer, so only its weight can end the commit early.
func TestACommitOfHeavyStepsIsTakenInParts(t *testing.T) {
	inStudio(t, func(s *studio) {
		a, ino := s.render(), s.ino(frame)
		for round := range uint64(4) {
			var steps []*pb.Step
			for i := range uint64(wire.MaxSteps) {
				start := 2 * (round*wire.MaxSteps + i)
				lock := &pb.Lock{Kind: pb.Lock_SHARED, Start: start, End: start}
				steps = append(steps, &pb.Step{Op: &pb.Step_SetLock{SetLock: &pb.SetLock{Ino: ino, Lock: lock}}})
			}
			commits := 0
			for ; len(steps) > 0; commits++ {
				outcomes, err := a.offer(steps...)
				s.ok(err)
				steps = steps[len(outcomes):]
			}
			if round == 0 && commits != 1 || round == 3 && commits < 2 {
				t.Errorf("round %d of locks took %d commits", round, commits)
			}
		}
	})
}

// Our own client must never meet the limit, since that would lose its writes.
func TestAnHonestClientsStepsStayLight(t *testing.T) {
	for name, c := range map[string]struct{ files, xattr int }{"many files": {2100, 0}, "heavy files": {140, realm.MaxXattrValue}} {
		t.Run(name, func(t *testing.T) {
			inStudio(t, func(s *studio) {
				var files []*client.File
				for i := range c.files {
					path := fmt.Sprint(shot, "/", i)
					file, err := s.fs.Open(s.ctx, path, os.O_CREATE|os.O_WRONLY, 0o666)
					if s.ok(err); c.xattr > 0 {
						s.ok(s.owner.SetXattr(s.ctx, file.Node(), "user.a", make([]byte, c.xattr), 0))
					}
					files = append(files, file)
				}
				for _, file := range files {
					s.ok(file.Truncate(s.ctx, 1))
				}
				s.ok(s.owner.Sync(s.ctx))
				s.holds(shot+"/7", "\x00")
			})
		})
	}
}

func TestAGlanceAtDeepFilesIsChargedForItsClimbs(t *testing.T) {
	testChargeForClimbs(t, wire.Glance, func(header *pb.Header, inos []uint64) *pb.GlanceRequest {
		return &pb.GlanceRequest{Header: header, Inos: inos}
	})
}

// A climb from several parents keeps a set of the directories that it has seen, which costs more than the climb.
func TestAGlanceAtADeepHardLinkIsChargedForItsClimbs(t *testing.T) {
	inStudio(t, func(s *studio) {
		const levels = 200
		dirs := s.chain(s.ref(shot), "d", levels)
		file, err := s.owner.Make(s.ctx, at(dirs[levels-1], "file"), client.Spec{Mode: syscall.S_IFREG | 0o666})
		s.ok(err)
		s.ok(second(s.owner.Link(s.ctx, file.Node, at(dirs[levels-2], "link"))))
		a := s.render()
		var sent atomic.Pointer[simnet.Call]
		s.Net.SetHook(func(call simnet.Call) simnet.Fate {
			if call.Request.Method == wire.Glance.ID && call.From == "mallory" {
				sent.Store(&call)
			}
			return simnet.Fate{}
		})
		inos := slices.Repeat([]uint64{file.Node.Ino}, wire.MaxFilesPerGlance)
		s.ok(second(askShard(a, wire.Glance, &pb.GlanceRequest{Header: a.header(file.Node.Ino), Inos: inos})))
		call, meter := *sent.Load(), &workMeter{}
		call.Request.Meter = meter
		s.ok(second(s.Net.Replay(s.ctx, call)))
		if meter.work < wire.MaxFilesPerGlance*levels*300*time.Nanosecond {
			t.Errorf("the climbs were charged as %v", meter.work)
		}
	})
}

func TestAReportOfDeepOpenFilesIsChargedForItsClimbs(t *testing.T) {
	testChargeForClimbs(t, wire.Attend, func(header *pb.Header, inos []uint64) *pb.AttendRequest {
		return &pb.AttendRequest{Header: header, Open: inos, Leaving: true}
	})
}

// To judge an inode for a limited caller, the shard climbs from it to a subtree.
func testChargeForClimbs[Q, R any](t *testing.T, method wire.Method[Q, R], about func(*pb.Header, []uint64) *Q) {
	inStudio(t, func(s *studio) {
		const levels = 200
		bottom := s.chain(s.ref(shot), "d", levels)[levels-1]
		file, err := s.owner.Make(s.ctx, at(bottom, "file"), client.Spec{Mode: syscall.S_IFREG | 0o666})
		s.ok(err)
		a := s.render()
		var sent atomic.Pointer[simnet.Call]
		s.Net.SetHook(func(call simnet.Call) simnet.Fate {
			if call.Request.Method == method.ID && call.From == "mallory" {
				sent.Store(&call)
			}
			return simnet.Fate{}
		})
		for _, ino := range []uint64{file.Node.Ino, bottom.Ino} {
			s.ok(second(askShard(a, method, about(a.header(ino), slices.Repeat([]uint64{ino}, wire.MaxFilesPerGlance)))))
			call, meter := *sent.Load(), &workMeter{}
			call.Request.Meter = meter
			s.ok(second(s.Net.Replay(s.ctx, call)))
			if meter.work < wire.MaxFilesPerGlance*levels*100*time.Nanosecond {
				t.Errorf("the climbs from inode %d were charged as %v", ino, meter.work)
			}
		}
	})
}
