package hostile

import (
	"context"
	"sync"
	"syscall"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/realmfs/realmfs/internal/admin"
	"github.com/realmfs/realmfs/internal/credential"
	"github.com/realmfs/realmfs/internal/lab/sim"
	"github.com/realmfs/realmfs/internal/lab/sim/simnet"
	"github.com/realmfs/realmfs/internal/realm"
	"github.com/realmfs/realmfs/internal/wire"
	"github.com/realmfs/realmfs/internal/wire/pb"
)

// sound fails the test unless fsck finds nothing.
func (s *studio) sound() {
	s.t.Helper()
	report, err := admin.Fsck(s.ctx, s.Net.Node("operator"), sim.Names(s.Metas), admin.FsckOptions{})
	if s.ok(err); !report.Clean {
		s.t.Errorf("fsck found %q", report.Problems)
	}
}

// holdCalls delays the calls of a method that the filter picks, until release is called.
func holdCalls[Q, R any](s *studio, method wire.Method[Q, R], pick func(*Q) bool) (release func()) {
	gate := make(chan struct{})
	s.Net.SetHook(func(call simnet.Call) (fate simnet.Fate) {
		request := new(Q)
		if call.Request.Method == method.ID && proto.Unmarshal(call.Request.Message, any(request).(proto.Message)) == nil && pick(request) {
			fate.HoldRequest = gate
		}
		return fate
	})
	release = sync.OnceFunc(func() {
		s.Net.SetHook(nil)
		close(gate)
	})
	s.t.Cleanup(release)
	return release
}

// lastAttempt makes the shard of a directory drive one more attempt, and returns it.
func (a *attacker) lastAttempt(dir string) (attempt *pb.Attempt) {
	defer holdCalls(a.studio, wire.Decide, func(decision *pb.Decision) bool {
		attempt = decision.Attempt
		return false
	})()
	_, err := a.commit(&pb.Step{Op: &pb.Step_Remove{Remove: &pb.Remove{Place: a.place(dir, "nothing"), Dir: true}}})
	a.refused("removing nothing", err, syscall.ENOENT)
	return attempt
}

// levelAttempts makes the next attempts of two shards equal in their term and their try.
func (a *attacker) levelAttempts(one, two string) {
	first, second := a.lastAttempt(one), a.lastAttempt(two)
	for first.Try != second.Try {
		if first.Try < second.Try {
			first = a.lastAttempt(one)
		} else {
			second = a.lastAttempt(two)
		}
	}
	if first.Term != second.Term {
		a.t.Fatal("the shards' leaders no longer start with the same term, as this test needs")
	}
}

// The timeline allows the first commit and would refuse the second, which removes a
// directory that has a snapshot. Both are prepared before either is decided.
func TestTwoCommitsWithOneNumberShareNoDecision(t *testing.T) {
	const one, two = shot + "/one", shot + "/two"
	for name, dirs := range map[string][2]string{"lower shard first": {one, two}, "higher shard first": {two, one}} {
		t.Run(name, func(t *testing.T) {
			inStudio(t, func(s *studio) {
				harmless, guarded := dirs[0], dirs[1]
				s.ok(s.fs.Mkdir(s.ctx, one, 0o777), s.fs.Mkdir(s.ctx, two, 0o777), s.fs.Mkdir(s.ctx, guarded+"/kept", 0o777))
				s.ok(s.fs.WriteFile(s.ctx, guarded+"/kept/frame", []byte("approved")))
				s.snapshot(guarded+"/kept", "s")
				s.ok(second(s.owner.Hold(s.ctx, s.ref(guarded+"/kept"), "s", 0)), s.fs.Unlink(s.ctx, guarded+"/kept/frame"))
				a := s.render()
				a.levelAttempts(one, two)

				steps := []*pb.Step{
					makeStep(s.place(harmless, "new"), syscall.S_IFDIR),
					{Op: &pb.Step_Remove{Remove: &pb.Remove{Place: s.place(guarded, "kept"), Dir: true}}},
				}
				headers := []*pb.Header{a.header(s.ino(harmless)), a.header(s.ino(guarded))}
				number, failures := a.next(), make([]error, 2)
				ctx, cancel := context.WithTimeout(s.ctx, 10*time.Second)
				defer cancel()
				var commits sync.WaitGroup
				var releases []func()
				for i, step := range steps {
					releases = append(releases, holdCalls(s, wire.Decide, func(*pb.Decision) bool { return true }))
					request := &pb.CommitRequest{Header: headers[i], Number: number, Steps: []*pb.Step{step}}
					commits.Go(func() { _, failures[i] = wire.Commit.Ask(ctx, a.router, wire.Home(step), request) })
					time.Sleep(20 * time.Millisecond)
				}
				for _, release := range releases {
					release()
					time.Sleep(20 * time.Millisecond)
				}
				commits.Wait()

				s.holds(guarded+"/kept/.snap/s/frame", "approved")
				if failures[0] != nil || !wire.Is(failures[1], pb.Failure_MALFORMED) {
					t.Errorf("the commits ended with %v", failures)
				}
				s.sound()
			})
		})
	}
}

// The shard hears of the fence late, and the client does not let on that it has.
func TestNoCommitIsAcceptedOnceAFenceHasReturned(t *testing.T) {
	inStudio(t, func(s *studio) {
		a := s.attacker("mallory", s.holder(credential.Render))
		request := &pb.CommitRequest{Header: a.header(s.ino(shot)), Number: a.next(), Steps: []*pb.Step{makeStep(s.place(shot, "late"), syscall.S_IFREG)}}
		release := holdCalls(s, wire.Follow, func(follow *pb.FollowRequest) bool { return realm.Shard(follow.Shard) == s.home })
		s.Connect("bystander") // Its event ends the poll that the shard has under way.
		time.Sleep(20 * time.Millisecond)
		time.AfterFunc(500*time.Millisecond, release)

		s.ok(second(admin.Fence(s.ctx, s.Net.Node("operator"), sim.Names(s.Metas), a.session)))
		if _, err := askShard(a, wire.Commit, request); !wire.Is(err, pb.Failure_FENCED) {
			t.Errorf("a commit after the fence got %v", err)
		}
	})
}
