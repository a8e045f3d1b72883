package hostile

import (
	"os"
	"syscall"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/realmfs/realmfs/client"
	"github.com/realmfs/realmfs/internal/credential"
	"github.com/realmfs/realmfs/internal/wire"
	"github.com/realmfs/realmfs/internal/wire/pb"
)

func withPermit(version *pb.Version, permit []byte) *pb.Version {
	version = proto.CloneOf(version)
	version.Permit = permit
	return version
}

func TestAStoreServesOnlyWhatAShardHasShown(t *testing.T) {
	inStudio(t, func(s *studio) {
		a, accomplice := s.render(), s.attacker("accomplice", s.holder(credential.Render))
		own, err := a.stat(0, s.ino(frame))
		s.ok(err)
		if got, err := a.read(1, own.Objects[0].Version); got != frame {
			t.Fatalf("its own frame reads as %q (%v)", got, err)
		}
		theirs, err := accomplice.stat(0, s.ino(secret))
		s.ok(err)
		for what, permit := range map[string][]byte{
			"no permit": nil, "its pass": a.pass, "another version's": own.Objects[0].Version.Permit, "another credential's": theirs.Objects[0].Version.Permit,
		} {
			guess := withPermit(s.versionOf(secret), permit)
			s.refused("reading with "+what, second(a.read(1, guess)), syscall.EACCES)
			copying := &pb.WriteRequest{Version: a.newVersion(), Base: guess, Keep: 4, Length: 4}
			copying.Version.Group = guess.Group
			s.refused("building on it with "+what, second(a.send(copying, "", 1)), syscall.EACCES)
		}
	})
}

func TestBuildingOnASnapshotsVersionLeavesItAlone(t *testing.T) {
	inStudio(t, func(s *studio) {
		a := s.render()
		old, err := a.stat(s.all.Sequence, s.ino(frame))
		s.ok(err)
		// The old context says that the base is to be replaced, not cloned.
		request := whole(a.newVersion(), "XX")
		request.Base, request.Keep, request.Length = old.Objects[0].Version, uint32(len(frame)), uint32(len(frame))
		request.Version.Group = request.Base.Group
		staged, err := a.send(request, "XX", 1, 2, 3)
		s.ok(err)
		leased, err := askShard(a, wire.Acquire, &pb.AcquireRequest{Header: a.header(s.ino(frame)), Ino: s.ino(frame)})
		s.ok(err)
		s.ok(a.put(leased.Inode, staged))
		a.wait(60)
		s.holds(frame, "XX"+frame[2:])
		s.allStoresHold(".snap/all/"+frame, frame)
	})
}

func TestACommitCannotNameAnothersVersion(t *testing.T) {
	inStudio(t, func(s *studio) {
		a, other := s.render(), s.attacker("other", s.holder(credential.Render))
		file := a.create("copy")
		guess := a.stage(a.newVersion(), secret, 1, 2)
		guess.Object.Version = s.versionOf(secret)
		s.refused("a committed version", a.put(file, guess), syscall.EACCES)
		s.refused("a staged version, with its receipts", a.put(file, other.stage(other.newVersion(), "theirs", 1, 2)), syscall.EINVAL)
		s.holds(shot+"/copy", "")
	})
}

func TestAnothersVersionsCannotBeWritten(t *testing.T) {
	inStudio(t, func(s *studio) {
		shared := s.holder(credential.Render, shot)
		a, victim := s.attacker("mallory", shared), s.honest("victim", shared)
		s.ok(victim.FS().WriteFile(s.ctx, shot+"/first", []byte("first")))
		shown, err := a.stat(0, s.ino(shot+"/first"))
		s.ok(err)
		written := shown.Objects[0].Version
		coming := &pb.Version{Group: written.Group, Shard: written.Shard, Session: victim.Session(), Number: written.Number + 1, Permit: a.pass}
		s.refused("one that was written", second(a.send(whole(written, "forged"), "forged", 1)), syscall.EACCES)
		s.refused("the next", second(a.send(whole(coming, "forged"), "forged", 1)), syscall.EACCES)
	})
}

func TestASnapshotCannotBeMadeToNameMissingData(t *testing.T) {
	inStudio(t, func(s *studio) {
		a := s.render()
		file := a.create("hollow")
		for what, forge := range map[string]func(*pb.Staged){
			"no receipts": func(staged *pb.Staged) { staged.Holders[0].Receipt, staged.Holders[1].Receipt = nil, nil },
			"another store's": func(staged *pb.Staged) {
				staged.Holders[1].Store, staged.Holders[1].Incarnation = 3, a.cluster.Store(3).Incarnation
			},
			"another version's": func(staged *pb.Staged) { staged.Object.Version.Number++ },
			"a greater length":  func(staged *pb.Staged) { staged.Object.Length++ },
		} {
			staged := a.stage(a.newVersion(), "data", 1, 2)
			forge(staged)
			s.refused(what, a.put(file, staged), syscall.EACCES)
		}
		s.refused("one store twice", a.put(file, a.stage(a.newVersion(), "data", 1, 1)), syscall.EAGAIN)
	})
}

func TestReplicasCannotBeGivenDifferentBytes(t *testing.T) {
	inStudio(t, func(s *studio) {
		a := s.render()
		file, version := a.create("twofaced"), a.newVersion()
		mixed := a.stage(version, "heads", 1)
		mixed.Holders = append(mixed.Holders, a.stage(version, "tails", 2).Holders...)
		s.refused("receipts for different bytes", a.put(file, mixed), syscall.EACCES)

		// The third store gets other bytes before the commit, and all of them after it.
		version = a.newVersion()
		staged := a.stage(version, "heads", 1, 2)
		a.stage(version, "tails", 3)
		s.ok(a.put(file, staged))
		s.snapshot(shot, "s")
		a.stage(staged.Object.Version, "edges", 1, 2, 3)
		a.wait(10)
		s.allStoresHold(shot+"/.snap/s/twofaced", "heads")
	})
}

func TestOneNumberForTwoFilesDoesNotPoisonACache(t *testing.T) {
	inStudio(t, func(s *studio) {
		a := s.render()
		version := a.newVersion()
		for _, name := range []string{"heads", "tails"} {
			s.ok(a.put(a.create(name), a.stage(version, name, 1, 2)))
			if got, err := s.fs.ReadFile(s.ctx, shot+"/"+name); string(got) != name {
				t.Errorf("%s reads as %q (%v)", name, got, err)
			}
		}
	})
}

// A version that is replaced would be released three seconds later.
func TestAHeldVersionCannotBeGotReleased(t *testing.T) {
	inStudio(t, func(s *studio) {
		a := s.render()
		file, first := a.create("doomed"), a.stage(a.newVersion(), "first", 1, 2, 3)
		s.ok(a.put(file, first), a.put(file, a.stage(a.newVersion(), "second", 1, 2, 3)), a.put(file, first))
		s.snapshot(shot, "s")
		a.wait(10)
		s.allStoresHold(shot+"/.snap/s/doomed", "first")

		// Nor may one come back that the session has given up.
		abandoned := a.stage(a.newVersion(), "third", 1, 2, 3)
		settle := &pb.Changes{Settled: 1 << 60, SettleOn: []uint32{uint32(s.home)}}
		s.ok(second(a.commit(&pb.Step{Op: &pb.Step_Changes{Changes: settle}})))
		s.refused("a settled version", a.put(file, abandoned), syscall.EINVAL)
		a.wait(60)
		s.allStoresHold(shot+"/.snap/s/doomed", "first")
	})
}

func TestFalseContextsAndPositionsHarmNobody(t *testing.T) {
	inStudio(t, func(s *studio) {
		a := s.render()
		file, request := a.create("early"), whole(a.newVersion(), "data")
		request.Context = &pb.Context{Realm: s.ino(shot), Sequence: 1 << 60}
		staged, err := a.send(request, "data", 1, 2)
		s.ok(err)
		s.refused("a context from the future", a.put(file, staged), syscall.EACCES)
		staged.Object.Sequence = 0
		s.refused("hiding that context", a.put(file, staged), syscall.EACCES)

		ahead := a.header(file.Ino)
		ahead.Position = 1 << 60
		leader := a.router.Leader(s.shardOf(shot))
		if _, err := wire.Stat.Call(s.ctx, a.router.Node, leader, &pb.StatRequest{Header: ahead, Ino: file.Ino}); !wire.Passing(err) {
			t.Errorf("a position from the future got %v", err)
		}
		began := time.Now()
		s.ok(s.fs.WriteFile(s.ctx, frame, []byte("new")))
		if took := time.Since(began); took > wire.LongPoll/2 {
			t.Errorf("another client's save took %v", took)
		}
		s.holds(".snap/all/"+frame, frame)
	})
}

func TestAnothersSessionCannotBeUsed(t *testing.T) {
	inStudio(t, func(s *studio) {
		shared := s.holder(credential.Render, shot)
		victim := s.honest("victim", shared)
		open, err := victim.FS().Open(s.ctx, frame, os.O_WRONLY, 0)
		s.ok(err)
		s.ok(second(open.Append(s.ctx, []byte("+"))))

		a, ino := s.attacker("mallory", shared), s.ino(frame)
		a.session = victim.Session()
		release := &pb.Step{Op: &pb.Step_Changes{Changes: &pb.Changes{Releases: []uint64{ino}, Settled: 1 << 60}}}
		for what, err := range map[string]error{
			"commit":    second(a.commit(release)),
			"acquire":   second(askShard(a, wire.Acquire, &pb.AcquireRequest{Header: a.header(ino), Ino: ino})),
			"attend":    second(askShard(a, wire.Attend, &pb.AttendRequest{Header: a.header(ino), UnpinBelow: 1 << 60, Leaving: true})),
			"heartbeat": second(askTimeline(a, wire.Heartbeat, &pb.HeartbeatRequest{Session: a.session, Pass: a.pass, Stuck: true})),
			"snapshot": second(askTimeline(a, wire.CreateSnapshot,
				&pb.CreateSnapshotRequest{Ticket: a.ticket(), Snapshot: &pb.Snapshot{Dir: s.ino(shot), Name: []byte("s")}})),
			"end": second(askTimeline(a, wire.EndSession, &pb.EndSessionRequest{Session: a.session, Pass: a.pass})),
		} {
			s.refused(what, err, syscall.EACCES)
		}
		s.ok(open.Close(s.ctx))
		s.holds(frame, frame+"+")
	})
}

func TestAPassServesOneCredential(t *testing.T) {
	inStudio(t, func(s *studio) {
		a, thief := s.render(), s.attacker("thief", s.holder(credential.Render))
		opening := &pb.OpenSessionRequest{Nonce: 7, Program: wire.ThisProgram()}
		s.ok(second(askTimeline(a, wire.OpenSession, opening)))
		s.refused("repeating a nonce", second(askTimeline(thief, wire.OpenSession, opening)), syscall.EACCES)
		thief.session, thief.pass = a.session, a.pass
		s.refused("a stolen pass", second(thief.stat(0, s.ino(frame))), syscall.EACCES)
	})
}

func TestAFencedSessionCannotWrite(t *testing.T) {
	inStudio(t, func(s *studio) {
		a := s.render()
		file, staged := a.create("late"), a.stage(a.newVersion(), "late", 1, 2, 3)
		admin := s.attacker("admin", s.holder(credential.Administrator))
		s.ok(second(askTimeline(admin, wire.EndSession, &pb.EndSessionRequest{Session: a.session, Reason: "test"})))
		time.Sleep(2 * wire.HeartbeatEvery)
		for what, err := range map[string]error{
			"commit":  a.put(file, staged),
			"mkdir":   second(a.commit(makeStep(s.place(shot, "dir"), syscall.S_IFDIR))),
			"acquire": second(askShard(a, wire.Acquire, &pb.AcquireRequest{Header: a.header(file.Ino), Ino: file.Ino})),
			"stage":   second(a.send(whole(a.newVersion(), "x"), "x", 1)),
			"snapshot": second(askTimeline(a, wire.CreateSnapshot,
				&pb.CreateSnapshotRequest{Ticket: a.ticket(), Snapshot: &pb.Snapshot{Dir: s.ino(shot), Name: []byte("s")}})),
		} {
			if !wire.Is(err, pb.Failure_FENCED) {
				t.Errorf("%s: got %v", what, err)
			}
		}
		// A new session does not bring the old one's writes back.
		again := s.render()
		leased, err := askShard(again, wire.Acquire, &pb.AcquireRequest{Header: again.header(file.Ino), Ino: file.Ino})
		s.ok(err)
		s.refused("the old session's version", again.put(leased.Inode, staged), syscall.EINVAL)
		if attr, err := s.owner.Stat(s.ctx, s.ref(shot+"/late"), client.Latest); err != nil || attr.Size != 0 {
			t.Errorf("the file has %d bytes (%v)", attr.Size, err)
		}
	})
}
