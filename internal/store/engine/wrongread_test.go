package engine

import (
	"errors"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// garbling is a disk whose reads of segments give zeros, and no error, while told to.
type garbling struct {
	vfs.FS
	on *atomic.Bool
}

func (g garbling) Open(name string, options ...vfs.OpenOption) (vfs.File, error) {
	file, err := g.FS.Open(name, options...)
	if err == nil && namesSegment(name) && g.on.Load() {
		return garbled{file}, nil
	}
	return file, err
}

type garbled struct{ vfs.File }

func (g garbled) ReadAt(into []byte, offset int64) (int, error) {
	defer clear(into)
	return g.File.ReadAt(into, offset)
}

func TestCompactionDoesNotMakeAWrongReadPermanent(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var wrong atomic.Bool
		r := newRig(t, garbling{vfs.NewMem(), &wrong}, "", 16<<20)
		r.create(20 << 10)
		r.drop(r.create(300 << 10))
		wrong.Store(true)
		for range 10 {
			_, _ = r.tend(t.Context())
			time.Sleep(tendEvery)
		}
		wrong.Store(false)
		if r.idle(10 * time.Second); r.segments[1] != nil {
			t.Error("the segment was never compacted")
		}
		r.check()
	})
}

func TestPatchesOfAnUnreadSegmentAreNotTakenForGarbage(t *testing.T) {
	starts := map[string]func(*rig, *vfs.MemFS, func(vfs.FS) vfs.FS){
		"rebuild": func(r *rig, _ *vfs.MemFS, _ func(vfs.FS) vfs.FS) { r.rebuildIndex() },
		"replay": func(r *rig, disk *vfs.MemFS, wrap func(vfs.FS) vfs.FS) {
			r.config.FS = wrap(disk.CrashClone(vfs.CrashCloneCfg{}))
			r.close()
			r.open()
		},
	}
	for name, start := range starts {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				var failing atomic.Bool
				wrap := func(disk vfs.FS) vfs.FS {
					return injecting(disk, func(kind, path string) error {
						if kind == "read segment" && strings.HasSuffix(path, "1.seg") && failing.Load() {
							return syscall.EIO
						}
						return nil
					})
				}
				disk := vfs.NewCrashableMem()
				r := newRig(t, wrap(disk), "", 16<<20)
				base := r.create(300 << 10) // A segment of its own.
				r.write(base, 300<<10, 310<<10, Range{300 << 10, 10 << 10})
				failing.Store(true)
				start(r, disk, wrap)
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
					t.Fatalf("all has been read and emptied, and there are still %v", paths)
				}
			})
		})
	}
}

func TestARebuildThatReadWrongBytesDeletesNothing(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var wrong atomic.Bool
		r := newRig(t, garbling{vfs.NewMem(), &wrong}, "", 16<<20)
		r.churn()
		wrong.Store(true)
		r.rebuildIndex()
		r.idle(10 * time.Second)
		wrong.Store(false)
		r.loseIndex()
		r.checkWhole()
	})
}

func TestAReplayThatReadWrongBytesDeletesNothing(t *testing.T) {
	for name, before := range map[string]func(*rig) (replaced []ID){
		"a new version": func(r *rig) []ID {
			r.create(5000)
			return nil
		},
		"a patch of a base from before an orderly stop": func(r *rig) []ID {
			base := r.create(300 << 10)
			r.close()
			r.open()
			r.write(base, 300<<10, 310<<10, Range{300 << 10, 10 << 10})
			return []ID{base}
		},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				var wrong atomic.Bool
				disk := vfs.NewCrashableMem()
				r := newRig(t, disk, "", 16<<20)
				replaced := before(r)
				r.config.FS = garbling{disk.CrashClone(vfs.CrashCloneCfg{}), &wrong}
				r.close()
				wrong.Store(true)
				r.open()
				wrong.Store(false)
				r.drop(replaced...)
				r.idle(10 * time.Second)
				r.close() // An orderly stop does not end the doubt.
				r.open()
				r.idle(10 * time.Second)
				r.loseIndex()
				r.check()
			})
		})
	}
}

func TestAnOlderIndexIsNotTakenForTheOneThatWasClosed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var wrong atomic.Bool
		disk := vfs.NewMem()
		r := newRig(t, garbling{disk, &wrong}, "", 16<<20)
		r.create(300 << 10)
		index := r.indexPath()
		r.close()
		_, err := vfs.Clone(disk, disk, index, "/older")
		must(t, err)
		r.open()
		r.create(5000)
		r.close()
		must(t, errors.Join(disk.RemoveAll(index), disk.Rename("/older", index)))
		wrong.Store(true)
		r.open()
		wrong.Store(false)
		r.idle(10 * time.Second)
		r.loseIndex()
		r.check()
	})
}

func TestAnOrderlyRestartHoldsNoSpaceBack(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newRig(t, vfs.NewMem(), "", 16<<20)
		id := r.create(5000)
		r.close()
		r.open()
		r.drop(id)
		r.idle(10 * time.Second)
		if paths, _ := r.files(segmentsDir); len(paths) > 0 {
			t.Fatalf("there are still %v", paths)
		}
	})
}

func TestRottenSegmentsDoNotKeepOthersFromBeingCompacted(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const rotten = 8
		r := newRig(t, vfs.NewMem(), "", 16<<20)
		for range rotten {
			r.create(10 << 10)
			r.drop(r.create(300 << 10))
		}
		r.create(40 << 10) // More to copy, so it would come last.
		r.drop(r.create(300 << 10))
		for id := range segmentID(rotten) {
			file, err := r.config.FS.OpenReadWrite(r.segmentPath(id+1), vfs.WriteCategoryUnspecified)
			must(t, err)
			_, err = file.WriteAt([]byte("rot!"), 5000)
			must(t, errors.Join(err, file.Close()))
		}
		for range 60 {
			_, _ = r.tend(t.Context())
			time.Sleep(tendEvery)
		}
		if r.segments[rotten] == nil || r.segments[rotten+1] != nil {
			t.Error("only the sound segment should have been compacted")
		}
	})
}
