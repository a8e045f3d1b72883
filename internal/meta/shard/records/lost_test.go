package records

import (
	"fmt"
	"runtime"
	"slices"
	"testing"

	"github.com/realmfs/realmfs/internal/level"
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

// The file is rendered again between two pages, and the snapshots go on holding what was lost.
func TestPagesMissNoSnapshotOfAFileThatIsRewrittenMeanwhile(t *testing.T) {
	const snapshots, objects = 200, 100
	records, state := newRecords(t)
	w, ino, lost := records.Write(state, 1), realm.FileIno(1, 1), &pb.Version{Number: 1}
	w.Put(&pb.Inode{Ino: uint64(ino), Parents: []uint64{uint64(realm.Root)}})
	write := func(version *pb.Version) {
		file := w.Edit(ino)
		for index := range uint64(objects) {
			w.SetObject(file, &pb.Object{Index: index, Length: 1, Version: version})
		}
		w.Put(file)
		w.Finish()
	}
	write(lost)
	for range snapshots {
		w.Now++
		w.CreateSnapshot(&pb.Snapshot{Dir: uint64(realm.Root), Sequence: uint64(w.Now), Name: fmt.Append(nil, w.Now)})
	}
	request, named := &pb.LocateRequest{Versions: []*pb.Version{lost}}, map[[2]uint64]bool{}
	for pages := 0; pages == 0 || request.After != nil; pages++ {
		if pages == 1 {
			write(&pb.Version{Number: 2})
		}
		page := Locate(state, records.prefix, 1, request)
		for _, use := range page.Uses {
			if use.Snapshot != 0 {
				named[[2]uint64{use.Snapshot, use.Offset}] = true
			}
		}
		if request.After = page.Resume; pages == 0 && page.Resume == nil {
			t.Fatal("one page has them all")
		}
	}
	if len(named) != snapshots*objects {
		t.Errorf("the pages name %d uses in snapshots, of %d", len(named), snapshots*objects)
	}
}

func TestLossesFromBeforeTheCountAreCounted(t *testing.T) {
	records, state := newRecords(t)
	w, version := records.Write(state, 1), &pb.Version{Number: 1}
	w.Level = level.Disk6
	w.SetObject(&pb.Inode{Ino: uint64(realm.FileIno(1, 1))}, &pb.Object{Length: 1, Version: version})
	w.SetGivenUp(version, true)
	w.Level = level.Two
	if w.RecountGivenUp(); !w.HasLosses() {
		t.Error("the loss is not counted")
	}
	if w.SetGivenUp(version, false); w.HasLosses() {
		t.Error("the loss was counted twice")
	}
}
