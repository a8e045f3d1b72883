package durable

import (
	"errors"
	"io"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
)

func TestWhatIsAppendedCanBeRead(t *testing.T) {
	for path, fs := range map[string]vfs.FS{filepath.Join(t.TempDir(), "real"): vfs.Default, "memory": vfs.NewMem()} {
		file, err := fs.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
		if err != nil {
			t.Fatal(err)
		}
		for _, pieces := range [][][]byte{{[]byte("one "), nil, []byte("two ")}, nil, {[]byte("three")}} {
			if err := errors.Join(Append(file, pieces...)); err != nil {
				t.Fatal(err)
			}
		}
		got := make([]byte, 20)
		if n, err := ReadAt(file, got[:3], 4); err != nil || string(got[:n]) != "two" {
			t.Errorf("%s has %q in the middle: %v", path, got[:n], err)
		}
		if n, err := ReadAt(file, got, 0); !errors.Is(err, io.EOF) || string(got[:n]) != "one two three" {
			t.Errorf("%s has %q: %v", path, got[:n], err)
		}
		_ = file.Close()
	}
}

// Neither device can be synced, and one takes no bytes.
func TestAppendTellsAFailedWriteFromAFailedSync(t *testing.T) {
	for path, want := range map[string]error{"/dev/null": nil, "/dev/full": syscall.ENOSPC} {
		file, err := vfs.Default.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
		if err != nil {
			t.Fatal(err)
		}
		if unwritten, unsynced := Append(file, []byte("lost")); !errors.Is(unwritten, want) || !errors.Is(unsynced, syscall.EINVAL) {
			t.Errorf("%s: the write gave %v, and the sync %v", path, unwritten, unsynced)
		}
		_ = file.Close()
	}
}
