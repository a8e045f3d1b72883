package kv

import (
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/realmfs/realmfs/internal/wire/pb"
)

func TestTheHashDependsOnMeaningAndNotOnEncoding(t *testing.T) {
	db, err := pebble.Open("", &pebble.Options{FS: vfs.NewMem()})
	if err != nil {
		t.Fatal(err)
	}
	defer db.Close()
	hash := func(key string, parts ...[]byte) [32]byte {
		state := NewState(db)
		Set(state, Key("p"+key), slices.Concat(parts...))
		return Schema{"i": {Head: 1, Message: &pb.Inode{}}}.Hash(state, Key("p"))
	}
	head, size := []byte{7}, Encode(nil, &pb.Inode{Size: 5})
	parents := func(list ...uint64) []byte { return Encode(nil, &pb.Inode{Parents: list}) }
	want := hash("i1", head, size, parents(1, 2))
	if hash("i1", head, parents(1), size, parents(2)) != want {
		t.Error("another encoding of the same record has another hash")
	}
	for name, other := range map[string][32]byte{
		"key": hash("i2", head, size, parents(1, 2)), "head": hash("i1", []byte{8}, size, parents(1, 2)),
		"order": hash("i1", head, size, parents(2, 1)), "list": hash("i1", head, size, parents(12)), "field": hash("i1", head, parents(1, 2)),
	} {
		if other == want {
			t.Errorf("a record with another %s has the same hash", name)
		}
	}
	if hash("x", head) == hash("x", size) {
		t.Error("plain values do not count")
	}
}
