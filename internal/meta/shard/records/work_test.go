package records

import (
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/realmfs/realmfs/internal/meta/kv"
	"github.com/realmfs/realmfs/internal/realm"
	"github.com/realmfs/realmfs/internal/wire"
	"github.com/realmfs/realmfs/internal/wire/pb"
)

func newRecords(t testing.TB) (*Records, *kv.State) {
	db, err := pebble.Open("", &pebble.Options{FS: vfs.NewMem(), FormatMajorVersion: pebble.FormatNewest})
	if err != nil {
		t.Fatal(err)
	}
	state := kv.NewState(db)
	t.Cleanup(func() {
		state.Close()
		_ = db.Close()
	})
	return Load(state, kv.Key("r"), 1), state
}

func TestTheObjectsOfAFileShareOneSearch(t *testing.T) {
	const depth, objects = 500, 200
	records, state := newRecords(t)

	w, bottom := records.Write(state, 1), uint64(realm.Root)
	for range depth {
		w.Move(&pb.Decision_Move{Dir: bottom + 1, Parent: bottom})
		bottom++
	}
	ino := realm.FileIno(1, 1)
	file := &pb.Inode{Ino: uint64(ino), Parents: []uint64{bottom}}
	for i := range uint64(objects) {
		w.SetObject(file, &pb.Object{Index: i, Length: 1, Version: &pb.Version{Number: i}})
	}
	w.Put(file)
	w.CreateSnapshot(&pb.Snapshot{Dir: uint64(realm.Root), Sequence: 2, Name: []byte("older")})
	w.CreateSnapshot(&pb.Snapshot{Dir: uint64(realm.Root), Sequence: 3, Name: []byte("newer")})
	w.Now = 3
	w.Put(w.Edit(ino))
	w.DeleteSnapshot(3)

	w = records.Write(state, 4)
	file = w.Edit(ino)
	for i := range uint64(objects) {
		w.SetObject(file, &pb.Object{Index: i})
	}
	if w.Work() > 2*depth*wire.AncestorWeight {
		t.Errorf("dropping %d objects at depth %d took the work of %d steps", objects, depth, w.Work()/wire.AncestorWeight)
	}
	if records.filed[2] != objects {
		t.Errorf("the older snapshot has %d records filed under it", records.filed[2])
	}
}
