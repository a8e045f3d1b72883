package shard

import (
	"testing"

	"github.com/realmfs/realmfs/internal/meta/kv"
	"github.com/realmfs/realmfs/internal/meta/shard/records"
	"github.com/realmfs/realmfs/internal/realm"
	"github.com/realmfs/realmfs/internal/wire/pb"
)

func TestSearchesShareTheirCopyOfTheSnapshots(t *testing.T) {
	w := newWorld(t)
	var catalog records.Catalog
	freeze := func() func() records.Reader {
		open, frozen := catalog.Freeze(w.shards[1].records.Read(kv.NewState(w.db)))
		t.Cleanup(func() { _ = frozen.Close() })
		return open
	}
	var all []*pb.Snapshot
	take := func() { all = append(all, w.snapshot("/")) }
	find := func(r records.Reader, i int) *pb.Snapshot {
		return r.Holder(realm.Root, realm.Position(all[i].Sequence))
	}
	expect := func(r records.Reader, live string) {
		t.Helper()
		for i := range all {
			if has := find(r, i) != nil; has != (live[i] == '+') {
				t.Errorf("snapshot %d of %s: found is %v", i, live, has)
			}
		}
	}
	take()
	take()
	first, late := freeze()(), freeze()
	w.delete(all[0])
	take()
	second := freeze()()
	expect(first, "++-")
	expect(second, "-++")
	expect(late(), "++-")
	if find(first, 1) != find(second, 1) || find(second, 2) != find(freeze()(), 2) {
		t.Error("a search has loaded a snapshot that the last one had")
	}
	w.restart()
	w.delete(all[1])
	expect(freeze()(), "--+")
	for range 2100 { // The copy falls too far behind.
		w.delete(w.snapshot("/"))
	}
	take()
	last := freeze()()
	expect(last, "--++")
	catalog.Expire()
	catalog.Expire()
	if find(last, 2) == find(freeze()(), 2) {
		t.Error("the copy is kept though nobody uses it")
	}
}
