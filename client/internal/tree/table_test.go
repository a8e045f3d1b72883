package tree

import (
	"runtime"
	"strconv"
	"testing"

	"github.com/realmfs/realmfs/internal/wire/pb"
)

func TestTheCacheOfNamesDoesNotGrowWithTheNamesThatPassThrough(t *testing.T) {
	liveHeap := func() int64 {
		var stats runtime.MemStats
		runtime.GC()
		runtime.GC() // The first only moves what is in pools aside.
		runtime.ReadMemStats(&stats)
		return int64(stats.HeapAlloc)
	}
	table := NewTable(newInode)
	for i := range 20 * maxCached {
		table.Remember(Name{root, strconv.Itoa(i)}, frame, table.Stamp())
	}
	with := liveHeap()
	table.hints = nil
	if size := with - liveHeap(); size > 4<<20 {
		t.Errorf("at most %d names take %d bytes", maxCached, size)
	}
	runtime.KeepAlive(table)
}

func TestOnlyANewEraTakesARecordBack(t *testing.T) {
	table := NewTable(newInode)
	n, first := table.Inode(frame), table.Stamp()
	absorb := func(sent Stamp, generation, want uint64) {
		t.Helper()
		table.Absorb(n, &pb.Inode{Generation: generation}, sent)
		if got := n.Record().Generation; got != want {
			t.Errorf("the generation is %d, want %d", got, want)
		}
	}
	absorb(first, 5, 5)
	absorb(table.Stamp(), 4, 5)
	table.EnterEra(1)
	absorb(table.Stamp(), 3, 3)
	absorb(first, 6, 3)
}

func TestAnAnswerFromBeforeADoubtIsNotRecent(t *testing.T) {
	table := NewTable(newInode)
	n, before := table.Inode(frame), table.Stamp()
	table.Doubt(n)
	table.Absorb(n, &pb.Inode{}, before)
	if n.IsRecent() {
		t.Error("the earlier answer counts")
	}
	after := table.Stamp()
	table.Absorb(n, &pb.Inode{}, after)
	if !n.Expiry().Equal(after.At.Add(MaxAge)) {
		t.Error("the later answer does not count")
	}
}

func TestARecordDoesNotOvertakeUncommittedWrites(t *testing.T) {
	table := NewTable(newInode)
	n := table.Inode(frame)
	table.Absorb(n, &pb.Inode{Generation: 1}, table.Stamp())
	n.dirty = true
	if table.Absorb(n, &pb.Inode{Generation: 2}, table.Stamp()) || n.Record().Generation != 1 {
		t.Error("the record was taken in")
	}
}

func TestTheTableIsBoundedButKeepsWhatIsInUse(t *testing.T) {
	table := NewTable(newInode)
	n := table.Inode(frame)
	n.open = true
	for i := range uint64(3 * maxCached) {
		table.Inode(ID{Snapshot: 1, Ino: i})
	}
	if len(table.inodes) > maxCached || table.Known(frame) != n {
		t.Errorf("it has %d inodes, and the open one is %v", len(table.inodes), table.Known(frame))
	}
}
