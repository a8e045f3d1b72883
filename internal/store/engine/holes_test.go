package engine

import (
	"errors"
	"maps"
	"os"
	"slices"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"

	"github.com/realmfs/realmfs/internal/realm"
)

// dirWithHoles skips the test on a file system that has none.
func dirWithHoles(t *testing.T) string {
	file, err := os.CreateTemp(t.TempDir(), "")
	must(t, err)
	defer file.Close()
	if err := unix.Fallocate(int(file.Fd()), unix.FALLOC_FL_PUNCH_HOLE|unix.FALLOC_FL_KEEP_SIZE, 0, pageSize); errors.Is(err, errors.ErrUnsupported) {
		t.Skip("the temporary directory's file system has no holes")
	}
	return t.TempDir()
}

// holesRig has one sealed segment on a real disk, with large versions that do not end on a page.
func holesRig(t *testing.T) (r *rig, ids []ID, segment segmentID) {
	r = newRig(t, vfs.Default, dirWithHoles(t), 512<<20)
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
	r.kill()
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

// kill restarts an engine on a real disk, without the checkpoint of an orderly stop.
func (r *rig) kill() {
	r.fail(os.ErrClosed)
	r.close()
	r.open()
}

// keepIndex copies the index. The function that it returns restarts the engine with that copy.
func (r *rig) keepIndex() (putBack func()) {
	index, old := r.indexPath(), r.t.TempDir()
	r.close()
	must(r.t, os.CopyFS(old, os.DirFS(index)))
	r.open()
	return func() {
		r.close()
		must(r.t, errors.Join(os.RemoveAll(index), os.CopyFS(index, os.DirFS(old))))
		r.open()
	}
}

// The last version shares bytes of the second, which a replay enters only if it has found the first.
func TestAnIndexFromBeforeHolesLosesNothing(t *testing.T) {
	const size = 500 << 10
	r := newRig(t, vfs.Default, dirWithHoles(t), 512<<20)
	putBack := r.keepIndex()
	first := r.create(size)
	second := r.write(first, size, size, Range{0, size / 2})
	r.write(second, size, size, Range{size / 2, size / 2})
	r.create(2 * size)
	r.drop(first, second)
	must(t, r.append(&appending{}))
	r.wantPunched(r.log.id, true)
	putBack()
	r.check()

	r.Reassure()
	r.close()
	if r.open(); r.Wary() {
		t.Error("the next start rebuilt the index again")
	}
}

func TestAnIndexThatDoesNotAddUpGetsNoHoles(t *testing.T) {
	r, ids, segment := holesRig(t)
	r.drop(ids[5])
	must(t, r.update(func(c *change) { c.delete(blobKey(blobID(placeAt(segment, 0)))) }))
	r.wantPunched(segment, false)
	r.rebuildIndex()
	r.check()
}

// compressingFS says that files take a quarter of their blocks.
type compressingFS struct{ vfs.FS }

func (c compressingFS) Stat(name string) (vfs.FileInfo, error) {
	info, err := c.FS.Stat(name)
	if err == nil {
		info.Sys().(*syscall.Stat_t).Blocks /= 4
	}
	return info, err
}

func TestCompressionHidesNoGarbage(t *testing.T) {
	r, ids, segment := holesRig(t)
	r.drop(ids[:10]...)
	r.close()
	r.config.FS = compressingFS{vfs.Default}
	if r.open(); r.survey(true).victim != segment {
		t.Errorf("a segment that is mostly dead is not compacted: %+v", r.Stats())
	}
}

// createTogether writes versions in one batch, so that most of their records start within a page.
func (r *rig) createTogether(count int) {
	var batch []*appending
	for range count {
		length := 1 + r.random.Uint32N(600<<10)>>r.random.UintN(3)
		w, want := r.prepare(ID{}, 0, length, Range{0, length})
		l := &layout{length: length, extents: overlay(nil, 0, w.Ranges, length)}
		written := &record{id: w.ID, layout: l, contents: contents{length: length, present: blocksOf(0, length)}}
		copy(written.sums[:], w.Sums)
		batch, r.model[w.ID] = append(batch, newAppending(written, w.Data)), want
	}
	must(r.t, r.append(batch...))
}

// reclaimAll treats every segment as a full store would, and returns how many got holes.
func (r *rig) reclaimAll() (punched int) {
	must(r.t, r.append(&appending{}))
	for _, id := range slices.Sorted(maps.Keys(r.segments)) {
		if s := r.segments[id]; s.reclaimable() == 0 {
			continue
		} else if r.punch(r.t.Context(), id) {
			punched++
		} else if s.footprint() < s.end/2 {
			must(r.t, r.compact(r.t.Context(), id, true))
		}
	}
	return punched
}

func TestRandomWritesSurviveHoles(t *testing.T) {
	r := newRig(t, vfs.Default, dirWithHoles(t), 256<<20)
	putBack, punched := r.keepIndex(), 0
	for round := range 12 {
		r.createTogether(3)
		for range 8 {
			id := r.create(minHole + r.random.Uint32N(minHole))
			if r.random.IntN(2) == 0 {
				id = r.ids()[r.random.IntN(len(r.model))]
			}
			if length := uint32(len(r.model[id])); r.random.IntN(2) == 0 {
				r.write(id, length, length, Range{r.random.Uint32N(2) * (length / 2), length - length/2})
			}
		}
		for range 9 {
			r.drop(r.ids()[r.random.IntN(len(r.model))])
		}
		switch punched += r.reclaimAll(); round % 4 {
		case 0:
			r.kill()
		case 1:
			must(t, r.checkpoint(t.Context()))
			must(t, r.remove(t.Context(), r.survey(true).dead))
			r.rebuildIndex()
		case 2:
			putBack = r.keepIndex()
		case 3:
			putBack()
		}
		r.check()
		r.dropStrays()
		r.Reassure()
		for scrubber := r.NewScrubber(r.BeginScrub()); !scrubber.Done(); {
			if _, suspects, err := scrubber.Step(MaxScrubStep); err != nil || len(suspects) > 0 {
				t.Fatalf("in round %d the scrub suspects %v, with the error %v", round, suspects, err)
			}
		}
	}
	if t.Logf("holes were made %d times", punched); punched == 0 {
		t.Error("no segment got a hole")
	}
}
