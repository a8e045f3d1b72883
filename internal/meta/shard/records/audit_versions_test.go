package records

import (
	"fmt"
	"runtime"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2"

	"github.com/realmfs/realmfs/internal/meta/kv"
	"github.com/realmfs/realmfs/internal/realm"
	"github.com/realmfs/realmfs/internal/wire/pb"
)

func numbered(i uint64) *pb.Version { return &pb.Version{Group: 1, Session: 1, Number: i} }

// withVersions returns a sound shard with one file, whose objects each name a version of their own.
func withVersions(t *testing.T, versions uint64) (*Records, *kv.State) {
	records, state := newRecords(t)
	w, file := records.Write(state, 1), &pb.Inode{Ino: uint64(realm.FileIno(1, 1))}
	for i := range versions {
		w.SetObject(file, &pb.Object{Index: i, Length: 1, Version: numbered(i)})
	}
	w.Put(file)
	return records, state
}

func problemsOf(records *Records, state pebble.Reader) []string {
	return Audit(state, records.prefix, 1, func(Reader, realm.Ino) bool { return false }).Problems
}

func TestAnAuditNamesEachWrongCount(t *testing.T) {
	records, state := withVersions(t, 1000)
	key := func(i uint64) kv.Key { return records.versionKey(numbered(i)) }
	kv.PutUint(state, key(1), 2)
	kv.PutUint(state, key(2), 0) // With the one before, it leaves the total right.
	kv.PutUint(state, key(3), 1|givenUp)
	kv.Delete(state, key(4))
	kv.PutUint(state, key(1000), 1)
	want := []string{
		fmt.Sprintf("version %x is counted 2 times, but named 1 times", key(1)),
		fmt.Sprintf("version %x is counted 0 times, but named 1 times", key(2)),
		fmt.Sprintf("version %x is counted 1 times, but named 0 times", key(1000)),
		fmt.Sprintf("version %x is named, but not counted", key(4)),
	}
	if got := problemsOf(records, state); !slices.Equal(got, want) {
		t.Errorf("the audit found %q, not %q", got, want)
	}
}

// weighed notes the most memory that was in use at the start of any scan.
type weighed struct {
	pebble.Reader
	most int
}

func (w *weighed) NewIter(options *pebble.IterOptions) (*pebble.Iterator, error) {
	w.most = max(w.most, liveBytes())
	return w.Reader.NewIter(options)
}

func liveBytes() int {
	runtime.GC()
	runtime.GC() // The second empties the pools.
	var stats runtime.MemStats
	runtime.ReadMemStats(&stats)
	return int(stats.HeapAlloc)
}

func TestAnAuditDoesNotHoldEveryVersionInMemory(t *testing.T) {
	const versions, room = 50_000, 2 << 20
	records, state := withVersions(t, versions)
	check := func(shard string, problems int) {
		before, reader := liveBytes(), &weighed{Reader: state}
		if found := problemsOf(records, reader); len(found) != problems {
			t.Errorf("the audit of a %s shard found %d problems, not %d", shard, len(found), problems)
		}
		if held := reader.most - before; held > room || reader.most == 0 {
			t.Errorf("the audit of a %s shard held %d bytes for %d versions", shard, held, versions)
		}
	}
	check("sound", 0)
	kv.DeleteUnder(state, records.prefix.Byte(versionKeys))
	check("ruined", maxProblems)
}
