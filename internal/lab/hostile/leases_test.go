package hostile

import (
	"bytes"
	"context"
	"fmt"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/realmfs/realmfs/client"
	"github.com/realmfs/realmfs/internal/credential"
	"github.com/realmfs/realmfs/internal/lab/sim"
	"github.com/realmfs/realmfs/internal/lab/sim/simnet"
	"github.com/realmfs/realmfs/internal/realm"
	"github.com/realmfs/realmfs/internal/wire"
	"github.com/realmfs/realmfs/internal/wire/pb"
)

// slack is what a few saves take when nobody is in their way.
const slack = 50 * time.Millisecond

// lease lists a directory under a claim, and returns the news of leases.
func (a *attacker) lease(dir uint64, claim *pb.LeaseClaim) *pb.Leases {
	header := a.header(dir)
	header.Leases = claim
	reply, _ := askShard(a, wire.List, &pb.ListRequest{Header: header, Dir: dir})
	return reply.GetLeases()
}

// layers makes quiet directories in the shot, which are all on its shard.
func (s *studio) layers(count int) (paths []string, inos []uint64) {
	for i := 0; len(paths) < count; i++ {
		path := fmt.Sprint(shot, "/layer", i)
		s.ok(s.fs.Mkdir(s.ctx, path, 0o777))
		if s.shardOf(path) == s.home {
			paths, inos = append(paths, path), append(inos, s.ino(path))
		}
	}
	time.Sleep(2 * time.Second)
	return paths, inos
}

// saveInEach returns how long it takes to save a frame in each directory.
func (s *studio) saveInEach(dirs []string, name string) time.Duration {
	began := time.Now()
	for _, dir := range dirs {
		s.ok(s.fs.WriteFile(s.ctx, dir+"/"+name, []byte("frame")))
	}
	return time.Since(began)
}

// hog keeps renewing leases, and acknowledges a recall only when it is so old.
func (a *attacker) hog(dirs []uint64, dawdle time.Duration) (stop func()) {
	ctx, cancel := context.WithCancel(a.ctx)
	done := make(chan struct{})
	go func() {
		defer close(done)
		claim, heardAt := &pb.LeaseClaim{}, time.Now()
		for wire.Sleep(ctx, 10*time.Millisecond) == nil {
			_, _ = askTimeline(a, wire.Heartbeat, &pb.HeartbeatRequest{Session: a.session, Pass: a.pass})
			for _, dir := range dirs {
				news := a.lease(dir, claim)
				if len(news.GetRecalled()) == 0 {
					heardAt = time.Now()
				} else if time.Since(heardAt) >= dawdle {
					claim = &pb.LeaseClaim{Term: news.Term, Serial: news.Serial, Heard: news.Latest}
				}
			}
		}
	}()
	time.Sleep(100 * time.Millisecond)
	return func() {
		cancel()
		<-done
	}
}

func (s *studio) between(what string, took, least, most time.Duration) {
	s.t.Helper()
	if took < least || took > most {
		s.t.Errorf("%s took %v, not %v to %v", what, took, least, most)
	}
}

func TestAPausedHolderDelaysAWriterOnce(t *testing.T) {
	inStudio(t, func(s *studio) {
		dirs, _ := s.layers(6)
		for _, node := range []string{"first", "second", "third"} {
			holder := s.honest(node, s.holder(credential.Render, shot))
			for _, dir := range dirs {
				s.ok(second(holder.FS().ReadDir(s.ctx, dir)))
			}
			s.Net.Pause(node)
			defer s.Net.Resume(node)
		}
		s.between("saving in six directories", s.saveInEach(dirs, "1"), wire.LeaseTerm/2, wire.LeaseTerm+slack)
		time.Sleep(2 * time.Second)
		s.between("saving there again", s.saveInEach(dirs, "2"), 0, slack)
	})
}

func TestAHolderThatNeverAcknowledgesDelaysAWriterOnce(t *testing.T) {
	inStudio(t, func(s *studio) {
		dirs, inos := s.layers(6)
		defer s.render().hog(inos, time.Hour)()
		s.between("saving in six directories", s.saveInEach(dirs, "1"), wire.LeaseTerm/2, wire.LeaseTerm+slack)
		time.Sleep(2 * time.Second)
		s.between("saving there again", s.saveInEach(dirs, "2"), 0, slack)
	})
}

func TestAHolderThatAcknowledgesLateIsBanned(t *testing.T) {
	for _, dawdle := range []time.Duration{200 * time.Millisecond, 400 * time.Millisecond, 600 * time.Millisecond} {
		t.Run(dawdle.String(), func(t *testing.T) {
			inStudio(t, func(s *studio) {
				dirs, inos := s.layers(1)
				defer s.render().hog(inos, dawdle)()
				var took time.Duration
				for i := range 15 {
					took += s.saveInEach(dirs, fmt.Sprint(i))
					time.Sleep(1500 * time.Millisecond)
				}
				s.between("saving 15 frames", took, dawdle/2, 3*wire.LeaseTerm)
			})
		})
	}
}

func TestAHostileHolderDelaysNoSnapshot(t *testing.T) {
	inStudio(t, func(s *studio) {
		dirs, inos := s.layers(1)
		supervisor, dir := s.Connect("supervisor"), s.ref(shot)
		defer s.render().hog(append(inos, dir.Ino), time.Hour)()
		saved := make(chan time.Duration)
		go func() { saved <- s.saveInEach(dirs, "1") }()
		for i := range 10 {
			time.Sleep(30 * time.Millisecond)
			began := time.Now()
			s.ok(second(supervisor.CreateSnapshot(s.ctx, dir, fmt.Sprint("s", i), client.SnapshotOptions{})))
			s.between("a snapshot", time.Since(began), 0, slack/2)
		}
		s.between("the save beside them", <-saved, wire.LeaseTerm/2, wire.LeaseTerm+slack)
	})
}

// The change stays in the leader's log for longer than a directory needs to count as quiet.
func TestAChangeWhoseCallerGaveUpStillBlocksLeases(t *testing.T) {
	inStudio(t, func(s *studio) {
		const name = "held up between the metas"
		a, reader, place := s.render(), s.Connect("reader"), s.place(shot, name)
		at := client.Place{Dir: s.ref(shot), Name: name}
		s.Net.SetHook(func(call simnet.Call) simnet.Fate {
			return simnet.Fate{DropRequest: strings.HasPrefix(call.From, "meta") && bytes.Contains(call.Request.Message, place.Name)}
		})
		ctx, cancel := context.WithTimeout(s.ctx, slack)
		defer cancel()
		request := &pb.CommitRequest{Header: a.header(place.Dir), Number: a.next(), Steps: []*pb.Step{makeStep(place, syscall.S_IFIFO)}}
		if _, err := wire.Commit.Ask(ctx, a.router, s.home, request); err == nil {
			t.Fatal("the change was not held up")
		}
		time.Sleep(1100 * time.Millisecond)
		s.refused("a lookup before the change", second(reader.Lookup(s.ctx, at)), syscall.ENOENT)
		s.Net.SetHook(nil)
		s.ok(sim.Await(s.ctx, func(ctx context.Context) error { return second(s.owner.Lookup(ctx, at)) }))
		s.ok(second(reader.Lookup(s.ctx, at)))
	})
}

func TestALimitedClientLeasesNothingThatIsHiddenFromIt(t *testing.T) {
	inStudio(t, func(s *studio) {
		s.ok(s.fs.Link(s.ctx, secret, shot+"/link"))
		time.Sleep(2 * time.Second)
		a := s.render()
		var granted []uint64
		for _, dir := range []string{"", "show", shot, hidden, far} {
			granted = append(granted, a.lease(s.ino(dir), &pb.LeaseClaim{}).GetGranted()...)
		}
		slices.Sort(granted)
		want := wire.EncodeLeases([]wire.ReadLease{
			wire.PlaceLease(uint64(realm.Root)), wire.PlaceLease(s.ino("show")), wire.PlaceLease(s.ino(shot)), wire.ContentsLease(s.ino(shot)),
		})
		slices.Sort(want)
		if granted = slices.Compact(granted); !slices.Equal(granted, want) {
			t.Errorf("it was granted %v, not %v", granted, want)
		}
	})
}

func TestARefusedChangeRecallsNothing(t *testing.T) {
	inStudio(t, func(s *studio) {
		time.Sleep(2 * time.Second)
		victim, dir, file := s.attacker("victim", s.holder(credential.Render)), s.ino(hidden), s.ino(secret)
		if len(victim.lease(dir, &pb.LeaseClaim{}).Granted) == 0 {
			t.Fatal("the victim has no lease")
		}
		readOnly := s.holder(credential.Render)
		readOnly.ReadOnly = true
		for i, holder := range []credential.Holder{s.holder(credential.Render, shot), readOnly} {
			a := s.attacker(fmt.Sprint("mallory", i), holder)
			for _, err := range []error{
				second(a.commit(makeStep(s.place(hidden, "file"), syscall.S_IFREG))),
				second(a.commit(makeStep(s.place(hidden, "dir"), syscall.S_IFDIR))),
				second(a.commit(&pb.Step{Op: &pb.Step_SetAttr{SetAttr: &pb.SetAttr{Ino: file}}})),
				second(askShard(a, wire.Acquire, &pb.AcquireRequest{Header: a.header(file), Ino: file})),
			} {
				if err == nil {
					t.Error("a change was allowed")
				}
			}
		}
		if news := victim.lease(dir, &pb.LeaseClaim{}); len(news.Recalled) > 0 {
			t.Errorf("the victim lost %v", news.Recalled)
		}
	})
}

func TestNobodyAcknowledgesInAnothersName(t *testing.T) {
	inStudio(t, func(s *studio) {
		dirs, inos := s.layers(1)
		victim, a := s.attacker("victim", s.holder(credential.Render)), s.render()
		news := victim.lease(inos[0], &pb.LeaseClaim{})
		saved := make(chan time.Duration)
		go func() { saved <- s.saveInEach(dirs, "1") }()
		time.Sleep(slack)
		for _, session := range []uint64{a.session, victim.session} {
			header := a.header(inos[0])
			header.Session, header.Leases = session, &pb.LeaseClaim{Term: news.Term, Serial: news.Serial, Heard: 1, Tick: 1}
			_, _ = askShard(a, wire.Attend, &pb.AttendRequest{Header: header, Leaving: true})
		}
		s.between("the save", <-saved, wire.LeaseTerm-slack, wire.LeaseTerm+slack)
	})
}

// An aborted rollback deletes its undo snapshot, and does not wait for promises to do so.
func TestTheUndoSnapshotOfAnAbortedRollbackIsGoneAtOnce(t *testing.T) {
	inStudio(t, func(s *studio) {
		taken, reader := s.snapshot(shot, "s"), s.Connect("reader").FS()
		s.ok(s.fs.WriteFile(s.ctx, shot+"/new", nil))
		defer holdCalls(s, wire.RecallAhead, func(*pb.EditsRequest) bool { return true })()
		wait := s.startRollback(taken)
		for range 10 {
			s.ok(second(reader.Stat(s.ctx, shot+"/.snap/undo")))
			time.Sleep(10 * time.Millisecond)
		}
		s.ok(s.abort(1))
		s.refused("the rollback", wait(), syscall.ECANCELED)
		s.refused("the undo snapshot", second(reader.Stat(s.ctx, shot+"/.snap/undo")), syscall.ENOENT)
	})
}
