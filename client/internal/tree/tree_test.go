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

var (
	root  = ID{Ino: uint64(realm.Root)}
	frame = ID{Ino: uint64(realm.FileIno(root.Shard(), 7))}
)

type inode struct {
	Inode
	open, dirty bool
}

func newInode(ID) *inode                  { return &inode{} }
func (n *inode) InUse() bool              { return n.open }
func (n *inode) HasChanges() bool         { return n.dirty }
func (n *inode) Changed() <-chan struct{} { return nil }

// emptyShard is a Host whose root has no entries, and is always leased. It has no lock, since
// it runs a task only when the caller waits.
type emptyShard struct {
	Host
	tree       *Tree[*inode]
	recalled   []uint64
	calls      []string
	unfinished int
	task       func(context.Context)
}

func (s *emptyShard) query(method string) Query {
	s.calls, s.unfinished = append(s.calls, method), s.unfinished+1
	q := s.tree.NewQuery(root)
	q.InSession = true
	return q
}

func (s *emptyShard) leases(granted ...uint64) *pb.Leases {
	return &pb.Leases{Term: 1, Granted: granted, Recalled: s.recalled, Latest: uint64(len(s.recalled))}
}

func (s *emptyShard) Lookup(context.Context, ID, bool, func(*pb.Header) *pb.LookupRequest) (*pb.LookupReply, Query, error) {
	return &pb.LookupReply{Leases: s.leases(uint64(wire.ContentsLease(root.Ino)))}, s.query("Lookup"), nil
}

func (s *emptyShard) Renew(context.Context, realm.Shard) (*pb.Leases, Query, error) {
	return s.leases(), s.query("Renew"), nil
}

func (s *emptyShard) Await(ctx context.Context, event <-chan struct{}) error {
	for s.task != nil {
		task := s.task
		s.task = nil
		task(ctx)
	}
	<-event
	return nil
}

func (s *emptyShard) Go(task func(context.Context)) { s.task = task }
func (s *emptyShard) Finish(Query)                  { s.unfinished-- }
func (s *emptyShard) Err() error                    { return nil }

func TestWhatASecondLookupAsksOfItsShard(t *testing.T) {
	lease := wire.ContentsLease(root.Ino)
	for name, c := range map[string]struct {
		meanwhile func(*emptyShard)
		want      []string
	}{
		"within the term": {func(*emptyShard) {}, nil},
		"after the term":  {func(*emptyShard) { time.Sleep(2 * wire.ClientTerm) }, []string{"Renew"}},
		"after a recall": {func(s *emptyShard) {
			s.recalled = []uint64{uint64(lease)}
			s.tree.HearRecalls(root.Shard(), s.leases())
		}, []string{"Lookup"}},
		"after a recall that only the renewal brings": {func(s *emptyShard) {
			s.recalled = []uint64{uint64(lease)}
			time.Sleep(2 * wire.ClientTerm)
		}, []string{"Renew", "Lookup"}},
		"after its own change has failed": {func(s *emptyShard) {
			step := &pb.Step{Op: &pb.Step_Make{Make: &pb.Make{Place: &pb.Place{Dir: root.Ino, Name: []byte("other")}}}}
			s.tree.BeginCommit(&pb.Header{Shard: uint32(root.Shard())}, []*pb.Step{step})([]*pb.Outcome{{Errno: uint32(syscall.EEXIST)}}, nil)
		}, []string{"Lookup"}},
		"in a new session": {func(s *emptyShard) { s.tree.ResetCache() }, []string{"Lookup"}},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				s := &emptyShard{}
				s.tree = New(s, Config{CacheBytes: 1 << 20, Term: wire.ClientTerm}, newInode)
				lookup := func() {
					if err := s.tree.Lookup(t.Context(), Name{root, "absent"}, Intent[*inode]{}); !errors.Is(err, syscall.ENOENT) {
						t.Fatalf("got %v", err)
					}
				}
				lookup()
				c.meanwhile(s)
				lookup()
				if !slices.Equal(s.calls[1:], c.want) || s.unfinished != 0 {
					t.Errorf("called %v, want %v; %d queries are unfinished", s.calls[1:], c.want, s.unfinished)
				}
			})
		})
	}
}

// refusingShard gives no leases, as to a holder that has been late.
type refusingShard struct{ emptyShard }

func (s *refusingShard) Lookup(context.Context, ID, bool, func(*pb.Header) *pb.LookupRequest) (*pb.LookupReply, Query, error) {
	return &pb.LookupReply{}, s.query("Lookup"), nil
}

func (s *refusingShard) RenewAtOnce(context.Context, []realm.Shard, func(*pb.Leases, Query)) {}

func TestAWalkDoesNotUseAnAnswerThatARefusalHasOvertaken(t *testing.T) {
	s, lease := &refusingShard{}, uint64(wire.ContentsLease(root.Ino))
	s.tree = New(s, Config{CacheBytes: 1 << 20, Term: wire.ClientTerm}, newInode)
	delayed, granted := s.query("Lookup"), s.leases(lease)
	s.recalled = []uint64{lease} // Another client makes the name that the delayed answer denies.

	ctx := new(Walk).Context(t.Context())
	if err := s.tree.Lookup(ctx, Name{root, "first"}, Intent[*inode]{}); !errors.Is(err, syscall.ENOENT) {
		t.Fatalf("got %v", err)
	}
	s.tree.accept(t.Context(), delayed, granted).Name(root.Ino, "made", nil)
	if _, done, err := s.tree.lookupCached(ctx, Name{root, "made"}, Intent[*inode]{}); done {
		t.Errorf("the cache answers: %v", err)
	}
}
