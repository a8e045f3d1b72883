package store

import (
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
)

func TestAStoreThatCanWriteButNotReadSaysSo(t *testing.T) {
	inRig(t, func(r *rig) {
		var failing atomic.Bool
		r.restartOn(1, errorfs.Wrap(r.disks[1], errorfs.InjectorFunc(func(op errorfs.Op) error {
			if op.Kind == errorfs.OpFileReadAt && strings.HasSuffix(op.Path, ".seg") && failing.Load() {
				return syscall.EIO
			}
			return nil
		})))
		r.commit(3, 1, 2, 3)
		for _, fails := range []bool{true, false} {
			failing.Store(fails)
			if time.Sleep(hungAfter + 2*probeEvery); r.status(1).HungSeconds > 0 != fails {
				r.t.Errorf("with failing reads %v, its status is %v", fails, r.status(1))
			}
		}
	})
}

func TestASegmentThatIsCutShortIsRepairedLongBeforeTheNextScrub(t *testing.T) {
	inRig(t, func(r *rig) {
		versions := r.commit(3, 1, 2, 3)
		r.stop(1)
		dir, err := openDirectory(r.disks[1], "/data/store")
		r.must(err)
		(&store{}).saveScrubPlace(dir, scrubPlace{resumes: time.Now().Add(24 * time.Hour)})
		r.must(dir.lock.Close())
		r.start(1)
		time.Sleep(time.Minute)

		emptied, err := r.disks[1].Create("/data/store/segments/00000001.seg", vfs.WriteCategoryUnspecified)
		r.must(err)
		r.must(emptied.Close())
		if time.Sleep(5 * probeEvery); r.status(1).Repaired != uint64(len(versions)) {
			r.t.Errorf("its status is %v", r.status(1))
		}
	})
}
