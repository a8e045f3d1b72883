package shard

import (
	"fmt"
	"syscall"
	"testing"

	"github.com/realmfs/realmfs/internal/meta/kv"
	"github.com/realmfs/realmfs/internal/realm"
	"github.com/realmfs/realmfs/internal/wire"
	"github.com/realmfs/realmfs/internal/wire/pb"
)

// saver applies the commits of saves by rename in one directory, as a replica does.
type saver struct {
	*world
	m     *Machine
	state *kv.State
	dir   realm.Ino
}

func newSaver(t testing.TB) *saver {
	w := newWorld(t)
	w.mkdir("show", "show/shot")
	dir := w.ino("show/shot")
	s := &saver{world: w, m: w.shards[dir.Shard()], state: kv.NewState(w.db), dir: dir}
	t.Cleanup(s.writeBack)
	return s
}

func (s *saver) writeBack() {
	s.state.Cut()
	if err := s.state.WriteBack(); err != nil {
		s.Fatal(err)
	}
}

// commands returns the three commits that save the nth file from now.
func (s *saver) commands(n uint64) (create, write, rename []byte) {
	ino := uint64(realm.FileIno(s.m.id, s.m.totals.Serial+n))
	recalled := wire.EncodeLeases([]wire.ReadLease{wire.ContentsLease(uint64(s.dir))})
	encode := func(step *pb.Step) []byte {
		step.Time, step.DatesPredecessors = 1.8e18, true
		request := &pb.CommitRequest{Header: &pb.Header{Session: s.session}, Number: s.next(), Steps: []*pb.Step{step}}
		return kv.Encode(nil, &pb.ShardCommand{Recalled: recalled, What: &pb.ShardCommand_Commit{Commit: request}})
	}
	temporary := &pb.Place{Dir: uint64(s.dir), Name: fmt.Appendf(nil, "frame.%d.tmp", ino)}
	final := &pb.Place{Dir: uint64(s.dir), Name: fmt.Appendf(nil, "frame.%d", ino)}
	create = encode(&pb.Step{Op: &pb.Step_Make{Make: &pb.Make{Place: temporary, Mode: syscall.S_IFREG | 0o644, Lease: true, Tag: ino}}})

	version := &pb.Version{Group: 1, Shard: uint32(s.m.id), Session: s.session, Number: s.next()}
	file := &pb.FileChange{Ino: ino, Size: 1, Objects: []*pb.Staged{{
		Object:  &pb.Object{Version: version, Length: 1},
		Holders: []*pb.Staged_Holder{{Store: 1, Incarnation: 1}, {Store: 2, Incarnation: 2}},
	}}}
	write = encode(&pb.Step{Op: &pb.Step_Changes{Changes: &pb.Changes{Files: []*pb.FileChange{file}, Releases: []uint64{ino}, Settled: version.Number + 1}}})

	recalled = append(recalled, wire.EncodeLeases(wire.LeasesOn(&pb.Inode{Ino: ino, Parents: []uint64{uint64(s.dir)}}))...)
	return create, write, encode(&pb.Step{Op: &pb.Step_Rename{Rename: &pb.Rename{From: temporary, To: final}}})
}

// prepare returns a function that applies one more of so many creates, or of whole saves.
func (s *saver) prepare(count int, whole bool) func() {
	var files [][][]byte
	for n := range uint64(count) {
		if create, write, rename := s.commands(n + 1); whole {
			files = append(files, [][]byte{create, write, rename})
		} else {
			files = append(files, [][]byte{create})
		}
	}
	return func() {
		for _, command := range files[0] {
			result := s.m.Apply(s.state, s.next(), command)
			if done, ok := result.(*answer); !ok || done.outcomes[0].Errno != 0 {
				s.Fatalf("a commit came to %v", result)
			}
		}
		if files = files[1:]; s.state.Held() > 1<<20 {
			s.writeBack()
		}
	}
}

// Each replica applies each commit, and allocating is most of what that costs. See journal/cheaper-apply.md.
func TestACreateAllocatesLittle(t *testing.T) {
	const runs, most = 200, 95
	if got := testing.AllocsPerRun(runs, newSaver(t).prepare(runs+1, false)); got > most {
		t.Errorf("a create allocates %v times, want at most %d", got, most)
	} else {
		t.Logf("a create allocates %v times", got)
	}
}

func TestACommandDecodesAnInodeOnceUntilItChanges(t *testing.T) {
	s := newSaver(t)
	w := s.m.records.Write(kv.NewState(s.db), realm.Position(s.m.totals.Position))
	defer s.restart() // The change below is not kept.
	first := w.Peek(s.dir, realm.Live)
	if w.Peek(s.dir, realm.Live) != first {
		t.Error("the directory was decoded twice")
	}
	edited := w.Edit(s.dir)
	edited.Uid = 7
	w.Put(edited)
	if now := w.Peek(s.dir, realm.Live); now.Uid != 7 || first.Uid != 0 {
		t.Errorf("the owner has gone from %d to %d, want from 0 to 7", first.Uid, now.Uid)
	}
	r := s.read(s.dir)
	if own := r.Peek(s.dir, realm.Live); r.Peek(s.dir, realm.Live) == own {
		t.Error("readers, who run side by side, share an inode")
	}
}

func BenchmarkApply(b *testing.B) {
	for _, work := range []string{"create", "save"} {
		b.Run(work, func(b *testing.B) {
			apply := newSaver(b).prepare(b.N, work == "save")
			b.ReportAllocs()
			b.ResetTimer()
			for range b.N {
				apply()
			}
		})
	}
}
