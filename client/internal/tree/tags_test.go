package tree

import (
	"context"
	"errors"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/realmfs/realmfs/internal/realm"
	"github.com/realmfs/realmfs/internal/wire"
	"github.com/realmfs/realmfs/internal/wire/pb"
)

// forgetfulShard has one directory with one name. A test changes them, and no lease is recalled, as when a crew is put back with its memory.
type forgetfulShard struct {
	emptyShard
	dir, file *pb.Inode
	untagged  bool // Its name is as a clone makes it.
	lookups   int
}

func (s *forgetfulShard) Lookup(_ context.Context, _ ID, _ bool, build func(*pb.Header) *pb.LookupRequest) (*pb.LookupReply, Query, error) {
	request, reply := build(&pb.Header{}), &pb.LookupReply{Dir: s.dir, Leases: s.leases(uint64(wire.ContentsLease(s.dir.Ino)))}
	if wire.TagsDiffer(request.DirTag, s.dir.Tag) {
		return nil, Query{}, syscall.ESTALE
	} else if string(request.Place.Name) == string(s.file.Name) {
		if reply.Entry = (&pb.Entry{Name: s.file.Name, Ino: s.file.Ino}); !s.untagged {
			reply.Entry.Tag = s.file.Tag
		}
	}
	s.lookups++
	return reply, s.query("Lookup"), nil
}

func (s *forgetfulShard) Stat(context.Context, ID, bool, func(*pb.Header) *pb.StatRequest) (*pb.StatReply, Query, error) {
	return &pb.StatReply{Inode: s.file, Leases: s.leases()}, s.query("Stat"), nil
}

func (s *forgetfulShard) List(context.Context, ID, func(*pb.Header) *pb.ListRequest) (*pb.ListReply, Query, error) {
	return nil, Query{}, syscall.EIO
}

func TestANameUnderALeaseThatTheShardHasLostReachesNoOtherInode(t *testing.T) {
	testLostLease(t, false)
}

func TestANameThatIsStoredWithoutItsTagReachesNoOtherInode(t *testing.T) { testLostLease(t, true) }

func testLostLease(t *testing.T, untagged bool) {
	synctest.Test(t, func(t *testing.T) {
		dir := ID{Ino: uint64(realm.DirIno(root.Shard(), 9))}
		file := func(name string, tag uint64) *pb.Inode {
			return &pb.Inode{Ino: uint64(realm.FileIno(root.Shard()+1, 7)), Name: []byte(name), Tag: tag, Links: 1, Parents: []uint64{dir.Ino}}
		}
		s := &forgetfulShard{dir: &pb.Inode{Ino: dir.Ino, Links: 2, Tag: 1}, file: file("mine", 3), untagged: untagged}
		s.tree = New(s, Config{CacheBytes: 1 << 20, Term: time.Second}, newInode)
		expect := func(dirTag uint64, name string, wantTag uint64, want error) {
			t.Helper()
			var tag uint64
			err := s.tree.LookupMeant(t.Context(), Name{dir, name}, dirTag, Intent[*inode]{Use: func(n *inode) { tag = n.Record().Tag }})
			if tag != wantTag || !errors.Is(err, want) {
				t.Errorf("%s in directory %d: got inode %d and %v, want %d and %v", name, dirTag, tag, err, wantTag, want)
			}
		}
		expect(1, "mine", 3, nil)
		s.file = file("theirs", 5)
		expect(1, "mine", 0, syscall.ENOENT)
		expect(1, "cache", 0, syscall.ENOENT)

		s.dir, s.file = &pb.Inode{Ino: dir.Ino, Links: 2, Tag: 7}, file("cache", 9)
		expect(7, "cache", 9, nil)
		before := s.lookups
		if expect(7, "cache", 9, nil); s.lookups != before {
			t.Error("the shard was asked again about a name that is cached")
		}
		expect(1, "cache", 0, syscall.ESTALE)
	})
}
