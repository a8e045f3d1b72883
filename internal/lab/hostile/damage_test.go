package hostile

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/realmfs/realmfs/client"
	"github.com/realmfs/realmfs/internal/admin"
	"github.com/realmfs/realmfs/internal/credential"
	"github.com/realmfs/realmfs/internal/lab/sim"
	"github.com/realmfs/realmfs/internal/realm"
	"github.com/realmfs/realmfs/internal/wire"
	"github.com/realmfs/realmfs/internal/wire/pb"
)

// damage poses as a shard, which no client can, to commit half of an operation.
func (s *studio) damage(shard realm.Shard, part *pb.Part, moves ...*pb.Decision_Move) {
	s.t.Helper()
	a := s.attacker("faulty", credential.Anyone())
	attempt, header := &pb.Attempt{Session: a.session, Number: a.next(), Home: uint32(shard)}, a.header(uint64(shard))
	prepared, err := askShard(a, wire.Prepare, &pb.PrepareRequest{Header: header, Prepared: &pb.Prepared{Attempt: attempt, Part: part}})
	if s.ok(err); prepared.Retry || prepared.Errno != 0 {
		s.t.Fatalf("preparing %v: %v", part, prepared)
	}
	s.ok(second(askTimeline(a, wire.Decide, &pb.Decision{Attempt: attempt, Commit: true, Planned: header.Position, Moves: moves})))
	s.ok(second(askShard(a, wire.ShardStatus, &pb.ShardStatusRequest{Header: a.header(uint64(shard))})))
}

// setEntry changes an entry and nothing else.
func (s *studio) setEntry(dir, name string, was uint64, entry *pb.Entry) {
	s.t.Helper()
	entry.Name = []byte(name)
	s.damage(s.shardOf(dir), &pb.Part{Entries: []*pb.Part_EntryEdit{{Dir: s.ino(dir), Was: was, Entry: entry}}})
}

// unlinkInode takes a link from an inode, and leaves the entry.
func (s *studio) unlinkInode(ino uint64, dir string) {
	s.t.Helper()
	s.damage(realm.Ino(ino).Shard(), &pb.Part{Links: []*pb.Part_LinkEdit{{Ino: ino, From: s.ino(dir)}}})
}

func TestFsckFindsNamesThatDisagree(t *testing.T) {
	for want, damage := range map[string]func(*studio){
		"names no inode of its type": func(s *studio) { s.setEntry(shot, "zero", 0, &pb.Entry{Type: syscall.S_IFDIR}) },
		"has no such entry":          func(s *studio) { s.setEntry("", "spare", s.ino("spare"), &pb.Entry{}) },
		"but is not there":           func(s *studio) { s.setEntry(shot, "frame", s.ino(frame), &pb.Entry{}) },
		"the tree has elsewhere": func(s *studio) {
			s.damage(s.home, &pb.Part{}, &pb.Decision_Move{Dir: s.ino("spare"), Parent: s.ino(shot), Name: []byte("moved")})
		},
		`called "s", is of directory`: func(s *studio) {
			s.snapshot("spare", "s")
			s.unlinkInode(s.ino("spare"), "")
		},
		`entry "link" of directory`: func(s *studio) {
			s.ok(s.fs.Link(s.ctx, frame, far+"/link"))
			s.unlinkInode(s.ino(frame), far)
		},
		"in snapshot": func(s *studio) {
			s.ok(s.fs.Link(s.ctx, frame, far+"/link"))
			ino := s.ino(frame)
			s.unlinkInode(ino, far)
			s.snapshot(far, "s")
			s.setEntry(far, "link", ino, &pb.Entry{})
		},
	} {
		t.Run(want, func(t *testing.T) {
			inStudio(t, func(s *studio) {
				s.sound()
				damage(s)
				report, err := admin.Fsck(s.ctx, s.Net.Node("operator"), sim.Names(s.Metas), admin.FsckOptions{})
				if s.ok(err); !slices.ContainsFunc(report.Problems, func(problem string) bool { return strings.Contains(problem, want) }) {
					t.Errorf("fsck found only %q", report.Problems)
				}
			})
		})
	}
}

func (s *studio) status() *admin.Report {
	s.t.Helper()
	report, err := admin.Status(s.ctx, s.Net.Node("operator"), admin.Target{Metas: sim.Names(s.Metas)})
	s.ok(err)
	return report
}

func (s *studio) abort(number uint64) error {
	return admin.AbortRestore(s.ctx, s.Net.Node("operator"), sim.Names(s.Metas), number)
}

// startRollback rolls the shot back, and returns a function that waits for the outcome.
func (s *studio) startRollback(to client.Snapshot) (wait func() error) {
	place, outcome := at(s.ref(shot), ""), make(chan error, 1)
	go func() { outcome <- second(s.owner.Rollback(s.ctx, place, to, client.RestoreOptions{UndoName: "undo"})) }()
	time.Sleep(time.Second)
	return func() error { return <-outcome }
}

func TestARollbackThatCannotFinishShowsInStatusAndCanBeAborted(t *testing.T) {
	inStudio(t, func(s *studio) {
		s.setEntry(shot, "nowhere", 0, &pb.Entry{Ino: uint64(realm.FileIno(999, 1)), Type: syscall.S_IFREG})
		taken := s.snapshot(shot, "s")
		s.setEntry(shot, "nowhere", uint64(realm.FileIno(999, 1)), &pb.Entry{})
		wait := s.startRollback(taken)

		report := s.status()
		if report.Healthy || len(report.Restores) != 1 || !strings.Contains(report.Problems[0], `at "/show/shot", cannot finish`) {
			t.Fatalf("status has %+v and %q", report.Restores, report.Problems)
		}
		other := s.Connect("other").FS()
		s.refused("a change during the rollback", other.WriteFile(s.ctx, shot+"/new", nil), syscall.EBUSY)
		outsider := s.attacker("outsider", s.holder(credential.Render, far))
		status, err := askTimeline(outsider, wire.TimelineStatus, &pb.Empty{})
		if s.ok(err); len(status.Restores[0].Path) > 0 {
			t.Errorf("a client of another subtree sees %v", status.Restores)
		}

		s.refused("aborting another number", s.abort(99), syscall.ESRCH)
		s.ok(s.abort(report.Restores[0].Number), other.WriteFile(s.ctx, shot+"/new", nil))
		s.refused("the rollback", wait(), syscall.ECANCELED)
		s.ok(s.owner.DeleteSnapshot(s.ctx, s.ref(shot), "s"), sim.Await(s.ctx, s.Tidy))
		if report := s.status(); !report.Healthy || len(report.Restores) > 0 {
			t.Errorf("afterwards, status has %+v and %q", report.Restores, report.Problems)
		}
	})
}

// buildHalfway starts a rollback that must bring back a tree, and holds it up once it
// has made some copies. It returns one of those that is a directory.
func (s *studio) buildHalfway() (copied uint64, release func(), wait func() error) {
	const files = 100
	s.ok(s.fs.Mkdir(s.ctx, shot+"/tree", 0o777), s.fs.Mkdir(s.ctx, shot+"/tree/sub", 0o777))
	for i := range files {
		s.ok(s.fs.WriteFile(s.ctx, fmt.Sprint(shot, "/tree/sub/", i), []byte("data")))
	}
	s.ok(s.fs.Link(s.ctx, far+"/secret", shot+"/tree/link"))
	taken := s.snapshot(shot, "s")
	copied = uint64(realm.CopyIno(realm.Ino(s.ino(shot+"/tree")), 1, 1))
	s.ok(s.fs.Rename(s.ctx, shot+"/tree", "spare/tree", 0))
	release = holdCalls(s, wire.Edits, func(request *pb.EditsRequest) bool { return request.First > 2*files })
	return copied, release, s.startRollback(taken)
}

func TestAnAbortedRollbackLeavesNothingBehind(t *testing.T) {
	inStudio(t, func(s *studio) {
		inodes := s.status().Inodes
		_, release, wait := s.buildHalfway()
		if built := s.status().Inodes; built < inodes+150 {
			t.Fatalf("the inodes went only from %d to %d", inodes, built)
		}
		s.sound()
		s.ok(s.abort(1))
		s.refused("the rollback", wait(), syscall.ECANCELED)
		for _, meta := range s.Metas {
			meta.CutPower(1)
		}
		release()
		for _, meta := range s.Metas {
			meta.Start()
		}
		s.ok(sim.Await(s.ctx, s.Tidy))
		s.sound()
		s.refused("the undo snapshot", second(s.fs.Resolve(s.ctx, shot+"/.snap/undo")), syscall.ENOENT)
		s.holds("spare/tree/sub/7", "data")
		s.ok(s.owner.DeleteSnapshot(s.ctx, s.ref(shot), "s"), sim.Await(s.ctx, s.Tidy))
	})
}

func TestARollbackThatIsSwitchingCannotBeAborted(t *testing.T) {
	inStudio(t, func(s *studio) {
		taken := s.snapshot(shot, "s")
		s.ok(s.fs.WriteFile(s.ctx, shot+"/new", nil))
		release := holdCalls(s, wire.Edits, func(*pb.EditsRequest) bool { return true })
		wait := s.startRollback(taken)
		s.refused("aborting", s.abort(1), syscall.EBUSY)
		release()
		s.ok(wait(), sim.Await(s.ctx, s.Tidy))
	})
}

// A directory that was moved in under a name that the rollback has yet to give would
// lose its entry, and its snapshots could not be reached any more.
func TestTheCopiesOfARollbackCannotBeChangedWhileItRuns(t *testing.T) {
	inStudio(t, func(s *studio) {
		copied, release, wait := s.buildHalfway()
		a := s.attacker("mallory", s.holder(credential.Render))
		inside := &pb.Place{Dir: copied, Name: []byte("planted")}
		for what, step := range map[string]*pb.Step{
			"create": makeStep(inside, syscall.S_IFREG),
			"rename": {Op: &pb.Step_Rename{Rename: &pb.Rename{From: s.place("show", "hidden"), To: inside}}},
			"chmod":  {Op: &pb.Step_SetAttr{SetAttr: &pb.SetAttr{Ino: copied, Mode: new(uint32(0))}}},
		} {
			s.refused(what, second(a.commit(step)), syscall.EBUSY)
		}
		ctx, cancel := context.WithTimeout(s.ctx, time.Second)
		defer cancel()
		request := &pb.CreateSnapshotRequest{Ticket: a.ticket(), Snapshot: &pb.Snapshot{Dir: copied, Name: []byte("half")}}
		if _, err := wire.CreateSnapshot.Ask(ctx, a.router, realm.Timeline, request); !errors.Is(err, context.DeadlineExceeded) {
			t.Errorf("a snapshot of a copy did not wait, but got %v", err)
		}
		release()
		s.ok(wait())
		s.sound()
	})
}
