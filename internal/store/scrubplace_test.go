package store

import (
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// watchedDisk calls a function before each read of a segment, except those of one page, which the probe makes.
type watchedDisk struct {
	vfs.FS
	reading func()
}

func (d watchedDisk) Open(name string, options ...vfs.OpenOption) (vfs.File, error) {
	file, err := d.FS.Open(name, options...)
	if err == nil && strings.HasSuffix(name, ".seg") {
		return watchedFile{file, d.reading}, nil
	}
	return file, err
}

type watchedFile struct {
	vfs.File
	reading func()
}

func (f watchedFile) ReadAt(into []byte, offset int64) (int, error) {
	if len(into) != 4096 {
		f.reading()
	}
	return f.File.ReadAt(into, offset)
}

// watchSegments restarts a store on a disk that takes so long for each such read.
// It returns the count of those reads.
func (r *rig) watchSegments(id uint32, read time.Duration) *atomic.Int64 {
	var reads atomic.Int64
	r.restartOn(id, watchedDisk{r.disks[id], func() {
		reads.Add(1)
		time.Sleep(read)
	}})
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
