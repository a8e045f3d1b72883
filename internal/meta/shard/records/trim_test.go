package records

import (
	"testing"

	"github.com/realmfs/realmfs/internal/realm"
	"github.com/realmfs/realmfs/internal/wire/pb"
)

// A recovery can give a shard a snapshot that is older than some that it has.
func TestAnOlderSnapshotThatIsAddedLateHidesNoNewerOne(t *testing.T) {
	records, state := newRecords(t)
	w, ino := records.Write(state, 7), realm.FileIno(1, 1)
	w.Put(&pb.Inode{Ino: uint64(ino), Parents: []uint64{uint64(realm.Root)}})
	w.CreateSnapshot(&pb.Snapshot{Dir: uint64(realm.Root), Sequence: 9, Name: []byte("newer")})
	w.CreateSnapshot(&pb.Snapshot{Dir: uint64(realm.Root), Sequence: 5, Name: []byte("older")})
	w.Now = 10
	w.Drop(w.Edit(ino))
	if w.Inode(ino, 9) == nil {
		t.Error("the newer snapshot has lost its file")
	}
}

// One recovery can delete a snapshot, and the next find the rest of it on other disks.
func TestASnapshotThatReturnsBeforeItIsTrimmedKeepsItsRecords(t *testing.T) {
	records, state := newRecords(t)
	w, ino := records.Write(state, 1), realm.FileIno(1, 1)
	w.Put(&pb.Inode{Ino: uint64(ino), Parents: []uint64{uint64(realm.Root)}})
	snapshot := &pb.Snapshot{Dir: uint64(realm.Root), Sequence: 2, Name: []byte("rescue")}
	w.CreateSnapshot(snapshot)
	w.Now = 3
	w.Drop(w.Edit(ino))
	w.DeleteSnapshot(2)
	w.CreateSnapshot(snapshot)
	w.Trim(100)
	if w.Inode(ino, 2) == nil {
		t.Error("the snapshot has lost its file")
	}

	w.DeleteSnapshot(2)
	w.Trim(100)
	if all, _ := records.Old(); all > 0 || w.Inode(ino, 2) != nil {
		t.Errorf("%d old versions outlast it", all)
	}
}
