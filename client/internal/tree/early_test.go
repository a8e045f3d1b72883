package tree

import (
	"context"
	"errors"
	"slices"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/realmfs/realmfs/internal/realm"
	"github.com/realmfs/realmfs/internal/wire"
	"github.com/realmfs/realmfs/internal/wire/pb"
)

// busyShard is a Host that leases nothing. It runs each task at once, and answers only about the root.
type busyShard struct {
	emptyShard
	answer  func(name string) *pb.LookupReply
	lookups int
}

func (s *busyShard) Go(task func(context.Context)) { task(context.Background()) }

func (s *busyShard) Lookup(_ context.Context, _ ID, _ bool, build func(*pb.Header) *pb.LookupRequest) (*pb.LookupReply, Query, error) {
	s.lookups++
	return s.answer(string(build(&pb.Header{}).Place.Name)), s.query("Lookup"), nil
}

func (s *busyShard) RenewAtOnce(_ context.Context, _ []realm.Shard, renewed func(*pb.Leases, Query)) {
	renewed(&pb.Leases{Term: 2}, s.query("RenewAtOnce"))
	s.unfinished--
}

func TestWhichEarlyAnswersAWalkUses(t *testing.T) {
	type answers = map[string]*pb.LookupReply
	removal := func(name string, isAnswered bool) func(*Tree[*inode], *Walk) {
		return func(t *Tree[*inode], _ *Walk) {
			step := &pb.Step{Op: &pb.Step_Remove{Remove: &pb.Remove{Place: &pb.Place{Dir: root.Ino, Name: []byte(name)}}}}
			if end := t.BeginCommit(&pb.Header{Shard: uint32(root.Shard())}, []*pb.Step{step}); isAnswered {
				end([]*pb.Outcome{{}}, nil)
			}
		}
	}
	for name, c := range map[string]struct {
		spoil     func(answers)
		meanwhile func(*Tree[*inode], *Walk)
		unrenewed bool
		again     int // How many of a rename's two names are asked for again.
	}{
		"both":                                {},
		"none without a majority":             {unrenewed: true, again: 2},
		"none of a deposed leader":            {spoil: func(a answers) { a["old"].Leases.Term, a["new"].Leases.Term = 1, 1 }, again: 2},
		"none from a directory that was lost": {spoil: func(a answers) { a["old"].Dir.Tag, a["new"].Dir.Tag = 8, 8 }, again: 2},
		"no absence from before the source":   {spoil: func(a answers) { a["new"].Dir.Revision-- }, again: 1},
		"no target from before the source": {spoil: func(a answers) {
			a["new"].Entry, a["new"].Inode, a["new"].Dir.Revision = a["old"].Entry, a["old"].Inode, 4
		}, again: 1},
		"none after a newer record":         {meanwhile: func(t *Tree[*inode], w *Walk) { w.noteStep(root.Shard(), t.tick()) }, again: 2},
		"none that this client has changed": {again: 2, meanwhile: removal("old", true)},
		"none that it is changing":          {again: 1, meanwhile: removal("new", false)},
		"both beside its other changes":     {meanwhile: removal("other", true)},
	} {
		t.Run(name, func(t *testing.T) {
			truth := func(name string) *pb.LookupReply {
				reply := &pb.LookupReply{Dir: &pb.Inode{Ino: root.Ino, Revision: 5, Tag: 7}, Leases: &pb.Leases{Term: 2, NoTerm: true}}
				if name == "old" {
					reply.Entry, reply.Inode = &pb.Entry{Ino: frame.Ino}, &pb.Inode{Ino: frame.Ino}
				}
				return reply
			}
			early := answers{"old": truth("old"), "new": truth("new")}
			if c.spoil != nil {
				c.spoil(early)
			}
			s := &busyShard{answer: func(name string) *pb.LookupReply { return early[name] }}
			s.tree = New(s, Config{CacheBytes: 1 << 20}, newInode)
			walk := s.tree.BeginWalk(root)
			s.tree.LookAhead(walk.NewForecast(), []string{"old", "/mnt/new", ""})
			s.answer, s.lookups = truth, s.lookups-2
			if !c.unrenewed {
				if err := s.tree.renew(t.Context(), root.Shard(), &walk); err != nil {
					t.Fatal(err)
				}
			}
			if c.meanwhile != nil {
				c.meanwhile(s.tree, &walk)
			}
			lookup := func(name string) error {
				return s.tree.LookupMeant(walk.Context(t.Context()), Name{root, name}, 7, Intent[*inode]{Use: func(*inode) {}})
			}
			if source, target := lookup("old"), lookup("new"); source != nil || !errors.Is(target, syscall.ENOENT) {
				t.Errorf("the lookups gave %v and %v", source, target)
			}
			if s.lookups != c.again || s.unfinished != 0 {
				t.Errorf("%d further lookups, want %d; %d queries are unfinished", s.lookups, c.again, s.unfinished)
			}
		})
	}
}

// renewingShards is a busyShard that notes which shards are asked to renew.
type renewingShards struct {
	busyShard
	asked []realm.Shard
}

func (s *renewingShards) RenewAtOnce(_ context.Context, shards []realm.Shard, renewed func(*pb.Leases, Query)) {
	for _, shard := range shards {
		q := s.tree.NewQuery(ID{Ino: uint64(realm.DirIno(shard, 1))})
		q.InSession, s.asked = true, append(s.asked, shard)
		renewed(&pb.Leases{Term: 2}, q)
	}
}

func TestWhatAToldPathHasAskedAhead(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		shot, s := realm.DirIno(root.Shard()+1, 9), &renewingShards{}
		s.tree = New(s, Config{CacheBytes: 1 << 20}, newInode)
		s.answer = func(string) *pb.LookupReply { return &pb.LookupReply{Leases: &pb.Leases{Term: 2}} }
		leases := &pb.Leases{Term: 2, Granted: []uint64{uint64(wire.ContentsLease(root.Ino))}}
		cached := s.tree.acceptLeases(s.query("Lookup"), leases)
		cached.Name(root.Ino, "shot", &pb.Entry{Ino: uint64(shot)})
		cached.Name(root.Ino, "absent", nil)
		want := func(when, path string, lookups int, renewals ...realm.Shard) {
			s.lookups, s.asked = 0, nil
			walk := s.tree.BeginWalk(root)
			if s.tree.LookAhead(walk.NewForecast(), []string{path}); s.lookups != lookups || !slices.Equal(s.asked, renewals) {
				t.Errorf("%s: %d lookups and renewals at %v, want %d and %v", when, s.lookups, s.asked, lookups, renewals)
			}
		}
		want("on another shard", "/mnt/shot/frame", 1, shot.Shard())
		want("by a way that is not known to its end", "/mnt/shot/unknown/frame", 0)
		want("under a lease that may have been recalled", "absent", 1)
		step := &pb.Step{Op: &pb.Step_Remove{Remove: &pb.Remove{Place: &pb.Place{Dir: root.Ino, Name: []byte("shot")}}}}
		s.tree.BeginCommit(&pb.Header{Shard: uint32(root.Shard())}, []*pb.Step{step})([]*pb.Outcome{{}}, nil)
		want("in a run of changes", "absent", 0)
		time.Sleep(time.Second)
		want("after that run", "absent", 1)
	})
}
