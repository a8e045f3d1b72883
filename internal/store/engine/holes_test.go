package engine

import (
	"os"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/realmfs/realmfs/internal/realm"
)

// holesRig has one sealed segment on a real disk, with large versions that do not end on a page.
func holesRig(t *testing.T) (r *rig, ids []ID, segment segmentID) {
	r = newRig(t, vfs.Default, t.TempDir(), 512<<20)
	for range 16 {
		ids = append(ids, r.create(500<<10+1))
	}
	segment = r.log.id
	must(t, r.append(&appending{}))
	must(t, r.checkpoint(t.Context()))
	return r, ids, segment
}

func (r *rig) wantPunched(segment segmentID, want bool) {
	r.t.Helper()
	if got := r.punch(r.t.Context(), segment); got != want {
		r.t.Fatalf("punched: %v; want %v", got, want)
	}
}

func TestANearlyFullStoreFreesRoomWithoutCopying(t *testing.T) {
	r, ids, segment := holesRig(t)
	r.drop(ids[0], ids[5], ids[6], ids[15])
	r.space.took(400 << 20)
	before := r.Stats().DiskBytes
	must(t, r.reclaim(t.Context(), segment, false))
	if freed := before - r.Stats().DiskBytes; freed < 1900<<10 || len(r.segments) != 1 {
		t.Fatalf("%d bytes were freed, and there are %d segments", freed, len(r.segments))
	}
	r.check()

	size := r.segments[segment].size
	r.close()
	r.open()
	if got := r.segments[segment].size; got != size {
		t.Errorf("after a restart the segment takes %d bytes; want %d", got, size)
	}
	r.rebuildIndex()
	r.dropStrays()
	r.check()
}

func TestACrashAfterHolesBringsNoDamagedVersionBack(t *testing.T) {
	r, ids, segment := holesRig(t)
	r.drop(ids[3], ids[9])
	r.wantPunched(segment, true)
	r.fail(os.ErrClosed) // Closing then saves nothing.
	r.close()
	r.open()
	if got := r.Stats().Versions; got != 14 {
		t.Errorf("%d versions are held; want 14", got)
	}
	r.check()
}

func TestASegmentThatIsBeingReadGetsNoHole(t *testing.T) {
	r, ids, segment := holesRig(t)
	reading, err := r.view(ids[3], Range{0, realm.ObjectSize})
	must(t, err)
	r.drop(ids[3], ids[4])
	r.wantPunched(segment, false)
	reading.close()
	r.wantPunched(segment, true)
}

func TestASegmentWithHolesIsCopiedOnceHalfDeadAndNeverReused(t *testing.T) {
	r, ids, segment := holesRig(t)
	r.drop(ids[:4]...)
	r.wantPunched(segment, true)
	r.drop(ids[4:10]...)
	r.wantPunched(segment, false)
	must(t, r.compact(t.Context(), segment, true))
	r.create(1) // A store that is being written to keeps a spare.
	must(t, r.remove(t.Context(), []segmentID{segment}))
	if _, err := os.Stat(r.segmentPath(segment)); !os.IsNotExist(err) {
		t.Errorf("the segment's file is kept: %v", err)
	}
	r.check()
}

func TestHolesLeaveTheWayToEveryRecord(t *testing.T) {
	const m = 1 << 20
	live := []span{{m, 2*m + 1}, {3*m + 5, 4 * m}, {4*m + pageSize, 5*m + 1}, {6 * m, 7 * m}}
	want := []span{{0, m}, {5*m + pageSize, 6 * m}, {7 * m, 8 * m}}
	if got, total := holesBetween(live, 8*m); !slices.Equal(got, want) || total != 3*m-pageSize {
		t.Errorf("the holes are %v, with %d bytes; want %v", got, total, want)
	}
}
