package engine

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

func TestWritesGoOnOnceAMissingSegmentHasDied(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newRig(t, vfs.NewMem(), "", 16<<20)
		lost, path := r.create(300<<10), r.segmentPath(1)
		r.close()
		must(t, r.config.FS.Remove(path))
		r.open()
		r.drop(lost)
		for range 5 {
			r.create(300 << 10) // A segment each, for which spares are kept.
			r.idle(time.Second)
		}
		r.check()
	})
}
