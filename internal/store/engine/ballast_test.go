package engine

import (
	"bytes"
	"os"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// unreservingFS accepts fallocate and reserves nothing, as ZFS does.
type unreservingFS struct{ vfs.FS }

type unreservingFile struct{ vfs.File }

func (fs unreservingFS) OpenReadWrite(name string, category vfs.DiskWriteCategory, options ...vfs.OpenOption) (vfs.File, error) {
	file, err := fs.FS.OpenReadWrite(name, category, options...)
	return unreservingFile{file}, err
}

func (unreservingFile) Preallocate(int64, int64) error { return nil }

func TestTheBallastTakesRoomWhereFallocateReservesNone(t *testing.T) {
	e := &Engine{config: Config{FS: unreservingFS{vfs.Default}, Dir: t.TempDir()}}
	for _, want := range []int{minBallast, 3 * minBallast} {
		e.setAside(ballastFile, int64(want), true, false)
		contents, err := os.ReadFile(e.path(ballastFile))
		if zeros := bytes.Count(contents, []byte{0}); err != nil || len(contents) != want || zeros > want/100 {
			t.Fatalf("a ballast of %d bytes has %d, with %d zeros: %v", want, len(contents), zeros, err)
		}
	}
}
