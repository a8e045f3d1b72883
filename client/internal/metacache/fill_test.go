package metacache

import (
	"testing"
	"time"
)

func TestOnlyTheSnapshotsThatWereUsedLastAreKept(t *testing.T) {
	const dir, inUse, last = 1, 1, 3 * maxSnapshots
	c := New(1<<30, time.Second)
	knows := func(snapshot uint64) bool {
		_, _, known := c.Name(ID{snapshot, dir}, "frame")
		return known
	}
	for snapshot := uint64(1); snapshot <= last; snapshot++ {
		c.InSnapshot(snapshot).Name(dir, "frame", nil)
		if !knows(inUse) {
			t.Fatalf("snapshot %d has pushed out the one that is in use", snapshot)
		}
	}
	for snapshot := uint64(inUse + 1); snapshot <= last; snapshot++ {
		if want := snapshot > last-maxSnapshots+1; knows(snapshot) != want {
			t.Errorf("snapshot %d of %d is kept: %t", snapshot, last, !want)
		}
	}
}
