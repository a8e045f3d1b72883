package archive

import (
	"errors"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// sizedFS reports a disk of one size with so much free.
type sizedFS struct {
	vfs.FS
	usage vfs.DiskUsage
}

func (fs *sizedFS) GetDiskUsage(string) (vfs.DiskUsage, error) { return fs.usage, nil }

func TestTheOldestFileGoesWhenTheDiskRunsLow(t *testing.T) {
	fs := &sizedFS{vfs.NewMem(), vfs.DiskUsage{TotalBytes: 1 << 40, AvailBytes: keepFree}}
	a, err := Open(fs, "", 1<<30)
	if err != nil {
		t.Fatal(err)
	}
	add := func(after uint64) {
		if err := a.Add(1, after, 1, after+1, func(add func(uint64, []byte)) error { add(1, []byte("command")); return nil }); err != nil {
			t.Fatal(err)
		}
	}
	add(0)
	add(1)
	if run, err := a.Read(1, 0, 1<<10); err != nil || run.After != 0 || len(run.Entries) != 2 {
		t.Errorf("with room, the archive gives %+v (%v)", run, err)
	}
	fs.usage.AvailBytes--
	add(2)
	if run, err := a.Read(1, 0, 1<<10); err != nil || run.After != 1 || len(run.Entries) != 2 {
		t.Errorf("without room, the archive gives %+v (%v)", run, err)
	}
}

func TestNoFlippedBitInAFooterCrashesAReader(t *testing.T) {
	for bit := range 60 * 8 {
		fs := &sizedFS{vfs.NewMem(), vfs.DiskUsage{TotalBytes: 1 << 40, AvailBytes: 1 << 40}}
		a, err := Open(fs, "", 1<<30)
		if err == nil {
			err = a.Add(1, 0, 1, 1, func(add func(uint64, []byte)) error { add(1, []byte("command")); return nil })
		}
		if err != nil {
			t.Fatal(err)
		}
		file, err := fs.OpenReadWrite(a.path(a.files[0]), vfs.WriteCategoryUnspecified)
		if err != nil {
			t.Fatal(err)
		}
		one, at := make([]byte, 1), int64(a.files[0].bytes)-1-int64(bit/8)
		_, unread := file.ReadAt(one, at)
		one[0] ^= 1 << (bit % 8)
		if _, err := file.WriteAt(one, at); errors.Join(unread, err, file.Close()) != nil {
			t.Fatal(unread, err)
		}
		if run, err := a.Read(1, 0, 1<<10); !errors.Is(err, ErrMissing) && (len(run.Entries) != 1 || string(run.Entries[0].Command) != "command") {
			t.Errorf("with bit %d flipped, the archive gives %+v (%v)", bit, run, err)
		}
	}
}
