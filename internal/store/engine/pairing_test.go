package engine

import (
	"errors"
	"io/fs"
	"math"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/realmfs/realmfs/internal/realm"
)

// inTwoDirectories runs a test on an engine that has its segments in "disk" and its index in "ssd".
func inTwoDirectories(t *testing.T, test func(*rig)) {
	synctest.Test(t, func(t *testing.T) {
		r := newRig(t, vfs.NewMem(), "disk", 16<<20)
		must(t, r.config.FS.MkdirAll("ssd", 0o700))
		r.close()
		r.config.IndexDir = "ssd"
		r.open()
		test(r)
	})
}

// churn patches and replaces versions, with enough garbage that their bytes are moved.
func (r *rig) churn() {
	const size = 100 << 10
	for range 6 {
		first := r.create(size)
		r.drop(r.create(2 * size))
		second := r.write(first, size, size, Range{5, 5})
		r.create(size)
		r.write(second, size, size, Range{70 << 10, 5})
		r.drop(first, second)
		r.idle(4 * time.Second)
	}
	r.idle(10 * time.Second)
	must(r.t, r.checkpoint(r.t.Context()))
}

// dropMost leaves so little in each segment that the rest is moved.
func (r *rig) dropMost() {
	for i, id := range r.ids() {
		if i%3 > 0 {
			r.drop(id)
		}
	}
}

// copyTree replaces a directory with a copy of another.
func (r *rig) copyTree(from, to string) {
	must(r.t, r.config.FS.RemoveAll(to))
	_, err := vfs.Clone(r.config.FS, r.config.FS, from, to)
	must(r.t, err)
}

// checkWhole also makes sure that the engine's upkeep deletes nothing that is needed.
func (r *rig) checkWhole() {
	r.t.Helper()
	r.dropStrays()
	r.churn()
	r.check()
	for _, id := range r.ids() {
		r.wantSound(id, true)
	}
}

func TestAnIndexIsMovedToItsOwnDiskAndNotRebuilt(t *testing.T) {
	r := newRig(t, vfs.NewMem(), "disk", 0)
	dropped := r.create(1000)
	r.create(1000)
	r.drop(dropped)
	r.close()
	r.config.IndexDir = "ssd"
	for range 2 {
		r.open()
		r.check()
		r.wantSound(dropped, false) // A rebuild would bring it back.
		r.close()
	}
	if _, err := r.config.FS.Stat("disk/index"); !errors.Is(err, fs.ErrNotExist) {
		t.Errorf("the old index is still there: %v", err)
	}
}

func TestALostIndexLosesNothing(t *testing.T) {
	inTwoDirectories(t, func(r *rig) {
		r.churn()
		r.close()
		must(r.t, r.config.FS.RemoveAll(r.config.indexPath()))
		r.open()
		r.checkWhole()
	})
}

func TestAnOldIndexLosesNothing(t *testing.T) {
	for _, sameRun := range []bool{true, false} {
		inTwoDirectories(t, func(r *rig) {
			r.churn()
			r.copyTree("ssd", "backup")
			if !sameRun {
				r.close()
				r.open()
			}
			r.dropMost()
			r.churn()
			r.close()
			r.copyTree("backup", "ssd")
			r.open()
			r.checkWhole()
		})
	}
}

func TestAnotherStoresIndexLosesNothing(t *testing.T) {
	inTwoDirectories(t, func(r *rig) {
		r.create(1000)
		r.close()
		// The other has a version of the same name at the same place, and its files are no shorter.
		other := &rig{t: r.t, config: r.config, model: map[ID][]byte{}}
		other.config.Dir, other.config.Salt = "other disk", 8
		other.open()
		other.create(2000)
		other.close()
		r.open()
		r.check()
		r.close()
		r.copyTree(other.config.indexPath(), r.config.indexPath())
		r.open()
		r.checkWhole()
		other.open()
		defer other.close()
		other.check()
	})
}

// The store must not claim a copy that it lacks, or repair would never make one.
func TestAnIndexThatIsNewerThanItsSegmentsClaimsNothingMore(t *testing.T) {
	for _, spareLength := range []int{0, 200 << 10} {
		inTwoDirectories(t, func(r *rig) {
			r.create(1000)
			r.copyTree("disk", "backup")
			later := r.create(1000)
			r.close()
			r.copyTree("backup", "disk")
			if spareLength > 0 { // A reused segment is longer than its records.
				file, err := r.config.FS.OpenReadWrite("disk/segments/00000001.seg", vfs.WriteCategoryUnspecified)
				must(r.t, err)
				_, err = file.WriteAt(make([]byte, spareLength), pageSize)
				must(r.t, errors.Join(err, file.Close()))
			}
			r.open()
			r.wantSound(later, false)
			delete(r.model, later)
			r.checkWhole()
		})
	}
}

func TestAnIndexThatMissedARunElsewhereIsNotUsed(t *testing.T) {
	inTwoDirectories(t, func(r *rig) {
		r.churn()
		r.close()
		r.copyTree(r.config.indexPath(), "backup")
		r.config.IndexDir = "" // Somebody has forgotten the flag.
		r.open()
		r.dropStrays()
		r.dropMost()
		r.churn()
		r.close()
		r.copyTree("backup", "disk/index")
		r.open()
		r.checkWhole()
	})
}

func TestARebuildFindsEveryVersionThatHasBytesOfItsOwn(t *testing.T) {
	inTwoDirectories(t, func(r *rig) {
		r.config.Capacity = 64 << 20
		r.close()
		r.open()
		for step := range 300 {
			if r.randomStep(); step%20 == 0 {
				r.idle(5 * time.Second)
			}
		}
		held, err := r.List(ID{}, LastOf(1), math.MaxInt)
		must(r.t, err)
		for _, h := range held {
			v, err := r.view(h.ID, Range{0, realm.ObjectSize})
			must(r.t, err)
			v.close()
			own := false
			for _, b := range v.blobs {
				own = own || b.origin == h.ID
			}
			if !own {
				r.drop(h.ID)
			}
		}
		r.close()
		must(r.t, r.config.FS.RemoveAll(r.config.indexPath()))
		r.open()
		r.check()
	})
}
