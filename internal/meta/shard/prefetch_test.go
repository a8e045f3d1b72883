package shard

import (
	"io"
	"testing"

	"github.com/cockroachdb/pebble/v2"

	"github.com/realmfs/realmfs/internal/meta/shard/records"
	"github.com/realmfs/realmfs/internal/realm"
	"github.com/realmfs/realmfs/internal/wire/pb"
)

// watchedState notes the keys that are read one by one.
type watchedState struct {
	pebble.Reader
	keys map[string]bool
}

func (s watchedState) Get(key []byte) ([]byte, io.Closer, error) {
	s.keys[string(key)] = true
	return s.Reader.Get(key)
}

func TestAPrefetchReadsWhatALookupWill(t *testing.T) {
	w := newWorld(t)
	w.mkdir("a")
	w.write("a/f")
	w.restart()
	place := w.place("a/f")
	m := w.shards[realm.Ino(place.Dir).Shard()]
	before, during := watchedState{w.db, map[string]bool{}}, watchedState{w.db, map[string]bool{}}
	prefetchFor(records.NewPrefetcher(before, m.keys.records, m.id), &pb.LookupRequest{Place: place})

	r := m.records.Read(during)
	entry, _ := lookup(r, place, realm.Live)
	r.Inode(realm.Ino(entry.Ino), realm.Live)
	r.Inode(realm.Ino(place.Dir), realm.Live)
	r.Path(realm.Ino(place.Dir))
	missed := 0
	for key := range during.keys {
		if !before.keys[key] {
			missed++
		}
	}
	if missed != 1 || len(during.keys) != 5 { // The path goes on to the root.
		t.Errorf("%d of %d keys were not prefetched", missed, len(during.keys))
	}
}

func TestAPrefetchTakesRequestsThatMakeNoSense(t *testing.T) {
	w := newWorld(t)
	changes := &pb.Changes{Files: []*pb.FileChange{{Objects: []*pb.Staged{{}}}}}
	for _, request := range []any{
		&pb.LookupRequest{Listings: true}, &pb.StatRequest{Ino: 1<<64 - 1, Listings: true},
		&pb.ListRequest{Dir: 1<<64 - 1}, &pb.ListRequest{Dir: uint64(realm.Root), After: []byte{0, 255}},
		&pb.CommitRequest{Steps: []*pb.Step{{}, {Op: &pb.Step_Rename{}}, {Op: &pb.Step_Make{}}, {Op: &pb.Step_Changes{Changes: changes}}}},
	} {
		prefetchFor(records.NewPrefetcher(w.db, w.shards[1].keys.records, 1), request)
	}
}
