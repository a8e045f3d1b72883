package store

import (
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
)

// watchSegments restarts a store on a disk that takes so long for each read of a segment.
// It returns the count of those reads.
func (r *rig) watchSegments(id uint32, read time.Duration) *atomic.Int64 {
	var reads atomic.Int64
	r.restartOn(id, errorfs.Wrap(r.disks[id], errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpFileReadAt && strings.HasSuffix(op.Path, ".seg") {
			reads.Add(1)
			time.Sleep(read)
		}
		return nil
	})))
	return &reads
}

func TestALongScrubGoesOnAfterARestartAndThenRests(t *testing.T) {
	inRig(t, func(r *rig) {
		const versions = 100
		r.commit(versions, 1, 2, 3)
		reads := r.watchSegments(1, 2*time.Second)
		time.Sleep(150 * time.Second)
		r.restartOn(1, r.disks[1])
		time.Sleep(100 * time.Second)
		// Only what was read since the place was last saved is read again.
		pass := reads.Load()
		r.restartOn(1, r.disks[1])
		time.Sleep(2 * time.Minute)
		if pass < versions || pass > versions+20 || reads.Load() != pass {
			t.Errorf("the pass took %d reads for %d versions, and %d more came after it", pass, versions, reads.Load()-pass)
		}
		time.Sleep(12 * time.Minute)
		if reads.Load() == pass {
			t.Error("no other pass has begun")
		}
	})
}
