package records

import (
	"fmt"
	"runtime"
	"slices"
	"testing"

	"github.com/realmfs/realmfs/internal/realm"
	"github.com/realmfs/realmfs/internal/wire/pb"
)

// linkedFile makes a file that is in so many directories and snapshots, and returns what locates its one object.
// It changes after every tenth snapshot.
func linkedFile(t *testing.T, links, snapshots uint64) func(after []byte) *pb.LocateReply {
	records, state := newRecords(t)
	w, ino, version := records.Write(state, 1), realm.FileIno(1, 1), &pb.Version{Number: 1}
	file := &pb.Inode{Ino: uint64(ino)}
	for i := range links {
		file.Parents = append(file.Parents, uint64(realm.Root)+1+i)
		w.Move(&pb.Decision_Move{Dir: file.Parents[i], Parent: uint64(realm.Root)})
	}
	w.SetObject(file, &pb.Object{Length: 1, Version: version})
	w.Put(file)
	for i := range snapshots {
		w.CreateSnapshot(&pb.Snapshot{Dir: uint64(realm.Root), Sequence: 2 + i, Name: fmt.Append(nil, i)})
		if w.Now = realm.Position(2 + i); i%10 == 9 && i < 100 {
			w.Put(w.Edit(ino))
		}
	}
	w.Finish()
	return func(after []byte) *pb.LocateReply {
		return Locate(state, records.prefix, 1, &pb.LocateRequest{Versions: []*pb.Version{version}, After: after})
	}
}

func TestAPageOfUsesIsNotBuiltFromAllOfThem(t *testing.T) {
	const links, snapshots = 2000, 5000
	locate := linkedFile(t, links, snapshots)
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	page := locate(locate(nil).Resume)
	runtime.ReadMemStats(&after)
	if made := after.Mallocs - before.Mallocs; len(page.Uses) == 0 || made > links*snapshots/2 {
		t.Errorf("two pages of %d uses took %d allocations, of %d MiB", len(page.Uses), made, (after.TotalAlloc-before.TotalAlloc)>>20)
	}
}

func TestPagesNameEachUseOnce(t *testing.T) {
	const links, snapshots = 250, 300
	locate := linkedFile(t, links, snapshots)
	page := locate(nil)
	uses := page.Uses
	for page.Resume != nil {
		page = locate(page.Resume)
		uses = append(uses, page.Uses...)
	}
	found := len(uses)
	slices.SortFunc(uses, byPlace)
	distinct := len(slices.CompactFunc(uses, func(a, b *pb.LocateReply_Use) bool { return byPlace(a, b) == 0 }))
	if want := links * (snapshots + 1); found != want || distinct != want {
		t.Errorf("the pages have %d uses, and %d different ones, of %d", found, distinct, want)
	}
}
