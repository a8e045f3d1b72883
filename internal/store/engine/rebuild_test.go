package engine

import (
	"errors"
	"maps"
	"math/rand/v2"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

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
}

func (r *rig) rebuildIndex() {
	r.close()
	must(r.t, r.config.FS.RemoveAll(r.config.FS.PathJoin(r.config.Dir, indexDir)))
	r.open()
}

// loseIndex also lets the upkeep go on, as a store would that has caught up.
func (r *rig) loseIndex() {
	r.rebuildIndex()
	r.Reassure()
}

// checkWhole also makes sure that the engine's upkeep deletes nothing that is needed.
func (r *rig) checkWhole() {
	r.t.Helper()
	r.check()
	r.dropStrays()
	r.Reassure()
	r.idle(10 * time.Second)
	r.check()
}

func TestALostIndexLosesNothing(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newRig(t, vfs.NewMem(), "", 16<<20)
		r.churn()
		r.loseIndex()
		r.checkWhole()
	})
}

func TestAVersionThatBroughtNoBytesOutlastsItsSegmentAndTheIndex(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newRig(t, vfs.NewMem(), "", 16<<20)
		base := r.create(300 << 10) // A segment of its own.
		r.write(base, 200<<10, 200<<10)
		r.write(base, 300<<10, 400<<10)
		r.drop(base, r.create(300<<10))
		if r.idle(10 * time.Second); r.segments[2] != nil {
			t.Fatal("their segment is still there")
		}
		r.loseIndex()
		r.checkWhole()
	})
}

func TestRandomWritesSurviveRebuilds(t *testing.T) {
	for seed := range uint64(4) {
		synctest.Test(t, func(t *testing.T) {
			r := newRig(t, vfs.NewMem(), "", 32<<20)
			r.random = rand.New(rand.NewPCG(seed, 0))
			for range 200 {
				switch r.randomStep(); r.random.IntN(30) {
				case 0:
					// A version of no length has nothing to lose, and nothing to be found by.
					for id, data := range r.model {
						if len(data) == 0 {
							r.drop(id)
						}
					}
					r.loseIndex()
					r.check()
					r.dropStrays()
				case 1, 2, 3:
					r.idle(time.Duration(r.random.IntN(6)) * time.Second)
				}
			}
			r.drop(r.ids()...)
			r.idle(6 * time.Second)
			if paths, _ := r.files(segmentsDir); len(paths) > 0 || r.Stats().Versions != 0 {
				t.Fatalf("seed %d: with everything dropped, there are still %v and %+v", seed, paths, r.Stats())
			}
		})
	}
}

// Pebble opens an older state without a word if the end of its manifest is damaged.
func TestAnIndexFromBeforeACompactionLosesNothing(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		disk := vfs.NewMem()
		r := newRig(t, disk, "", 16<<20)
		r.create(1000)
		r.close()
		_, err := vfs.Clone(disk, disk, indexDir, "old")
		must(t, err)
		r.open()
		r.churn()
		r.close()
		must(t, errors.Join(disk.RemoveAll(indexDir), disk.Rename("old", indexDir)))
		r.open()
		r.checkWhole()
	})
}

func TestPowerCutDuringARebuild(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		disk := vfs.NewCrashableMem()
		var recording atomic.Bool
		cuts := make(chan vfs.FS, 1000)
		r := newRig(t, injecting(disk, func(kind, _ string) error {
			if recording.Load() && (kind == "sync" || kind == "remove") {
				cuts <- disk.CrashClone(vfs.CrashCloneCfg{})
			}
			return nil
		}), "", 16<<20)
		r.churn()
		r.close()
		must(t, disk.RemoveAll(indexDir))
		recording.Store(true)
		r.open()
		recording.Store(false)
		for len(cuts) > 0 {
			after := newRig(t, <-cuts, "", 16<<20)
			after.model = maps.Clone(r.model)
			after.checkWhole()
			after.drop(after.ids()...)
			after.wantStored(0)
			after.close()
		}
	})
}

func TestARebuildKeepsTheSoundBlocksOfADamagedVersion(t *testing.T) {
	r := newRig(t, vfs.NewMem(), "", 0)
	id := r.create(2 * blockSize)
	r.close()
	paths, _ := r.files(segmentsDir)
	r.flip(paths[0], 1000)
	r.loseIndex()
	r.wantSound(id, false)
	must(t, r.checkRange(id, Range{blockSize, blockSize}))
}

// failingReads returns a disk on which reads of segments fail while told to.
func failingReads(errno syscall.Errno) (vfs.FS, *atomic.Bool) {
	var failing atomic.Bool
	return injecting(vfs.NewMem(), func(kind, _ string) error {
		if kind == "read segment" && failing.Load() {
			return errno
		}
		return nil
	}), &failing
}

func TestASegmentThatCouldNotBeReadIsNotTakenForGarbage(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		disk, failing := failingReads(syscall.EIO)
		r := newRig(t, disk, "", 0)
		r.create(5000)
		failing.Store(true)
		r.loseIndex()
		r.idle(10 * time.Second)
		r.close()
		r.open()
		r.idle(10 * time.Second)
		failing.Store(false)
		r.loseIndex()
		r.checkWhole()
		r.drop(r.ids()...)
		r.idle(10 * time.Second)
		if paths, _ := r.files(segmentsDir); len(paths) > 0 {
			t.Fatalf("it has been read and emptied, and there are still %v", paths)
		}
	})
}

func TestEveryErrorOfTheDiskIsDamage(t *testing.T) {
	for _, errno := range []syscall.Errno{syscall.EIO, syscall.EUCLEAN, syscall.ENODATA, syscall.EILSEQ, syscall.EBADMSG} {
		disk, failing := failingReads(errno)
		r := newRig(t, disk, "", 0)
		id := r.create(10)
		failing.Store(true)
		if _, err := r.Verify(id, &Pass{}); !errors.Is(err, ErrDamaged) {
			t.Errorf("%v gave %v", errno, err)
		}
		r.wantSound(id, false)
	}
}
