package metacache

import (
	"fmt"
	"testing"
	"time"

	"github.com/realmfs/realmfs/internal/realm"
	"github.com/realmfs/realmfs/internal/wire"
	"github.com/realmfs/realmfs/internal/wire/pb"
)

// leasedRoot is a cache that has the first page of the root, with the names b and d.
type leasedRoot struct {
	*Cache
	dir    ID
	leases []wire.ReadLease
	made   uint64
}

func newLeasedRoot() *leasedRoot {
	dir := ID{Ino: uint64(realm.Root)}
	r := &leasedRoot{Cache: New(1<<20, time.Hour), dir: dir, leases: []wire.ReadLease{wire.ContentsLease(dir.Ino)}}
	r.addPage("", true, "b", "d")
	return r
}

func (r *leasedRoot) addPage(after string, more bool, names ...string) {
	page := &pb.ListReply{Dir: &pb.Inode{Ino: r.dir.Ino}, More: more}
	for _, name := range names {
		page.Entries = append(page.Entries, &pb.Entry{Name: []byte(name), Ino: 1})
	}
	Answer{cache: r.Cache, tree: treeOf(r.dir), granted: wire.EncodeLeases(r.leases)}.Page(after, page)
}

// begin begins to make or to remove a name.
func (r *leasedRoot) begin(name string, makes bool) (end func()) {
	at, outcome, victim := &pb.Place{Dir: r.dir.Ino, Name: []byte(name)}, &pb.Outcome{}, uint64(0)
	step := &pb.Step{Op: &pb.Step_Make{Make: &pb.Make{Place: at}}}
	if r.made++; makes {
		outcome.Inodes = []*pb.Inode{{Ino: uint64(realm.FileIno(r.dir.Shard(), r.made)), Links: 1, Parents: []uint64{r.dir.Ino}}}
	} else {
		step.Op = &pb.Step_Remove{Remove: &pb.Remove{Place: at}}
		victim, _ = r.Occupant(at)
	}
	outcome.Inodes = append(outcome.Inodes, &pb.Inode{Ino: r.dir.Ino, Links: 2, Revision: r.made})
	kept := r.Keep(r.dir.Shard(), r.leases, []*pb.Step{step}, []uint64{r.dir.Ino, victim})
	return func() { kept.End(1, []*pb.Outcome{outcome}, nil) }
}

func (r *leasedRoot) expectListing(t *testing.T, want string) {
	t.Helper()
	entries, more, known := r.Listing(r.dir, "", 100)
	var names []byte
	for _, entry := range entries {
		names = append(names, entry.Name...)
	}
	if got := fmt.Sprintf("%s more=%v known=%v", names, more, known); got != want {
		t.Errorf("listed %q, want %q", got, want)
	}
}

func TestOwnChangesJoinAPartOfAListing(t *testing.T) {
	r := newLeasedRoot()
	earlier, _, _ := r.Listing(r.dir, "", 100)
	end := r.begin("a", true)
	r.expectListing(t, " more=false known=false")
	end()
	r.begin("z", true)()
	r.begin("d", false)()
	r.expectListing(t, "ab more=true known=true")
	if _, _, _, known := r.Name(r.dir, "m"); known {
		t.Error("a name beyond the page is known")
	}
	r.addPage("b", false, "m", "z")
	r.begin("c", true)()
	r.expectListing(t, "abcmz more=false known=true")
	if string(earlier[0].Name)+string(earlier[1].Name) != "bd" {
		t.Errorf("a caller's page has become %v", earlier)
	}
}

func TestNamesThatComeAndGoTakeNoRoom(t *testing.T) {
	r := newLeasedRoot()
	r.begin("a", true)()
	before := r.Bytes()
	for i := range 100 {
		r.begin(fmt.Sprint(i), true)()
		r.begin(fmt.Sprint(i), false)()
	}
	if r.Bytes() != before {
		t.Errorf("the cache has grown from %d bytes to %d", before, r.Bytes())
	}
}

func TestChangesThatOverlapLeaveNoOldRecord(t *testing.T) {
	r := newLeasedRoot()
	for _, end := range []func(){r.begin("x", true), r.begin("y", true)} {
		if end(); r.File(r.dir) != nil && r.File(r.dir).Inode.Revision != 2 {
			t.Errorf("the cache has %v", r.File(r.dir).Inode)
		}
	}
	if r.begin("z", true)(); r.File(r.dir) == nil {
		t.Error("a change that was alone has left no record")
	}
}
