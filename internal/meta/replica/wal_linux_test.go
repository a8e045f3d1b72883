package replica

import (
	"bytes"
	"os"
	"path/filepath"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
)

// A copy of the files, taken while Pebble runs, is what a crash would leave.
func TestALogWithZerosAheadIsReadToItsEnd(t *testing.T) {
	check := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	dir := t.TempDir()
	db, err := pebble.Open(dir, &pebble.Options{FS: walFS{vfs.Default}, FormatMajorVersion: pebble.FormatNewest})
	check(err)
	defer func() { check(db.Close()) }()
	sizes := []int{1, 400, 40_000, zerosAhead, 1}
	value := func(i int) []byte { return bytes.Repeat([]byte{byte(i + 1)}, sizes[i]) }
	for i := range sizes {
		check(db.Set([]byte{byte(i)}, value(i), pebble.Sync))
		logs, _ := filepath.Glob(filepath.Join(dir, "*.log"))
		data, err := os.ReadFile(logs[len(logs)-1])
		check(err)
		if zeros := len(data) - len(bytes.TrimRight(data, "\x00")); zeros < zerosAhead/2 {
			t.Errorf("after write %d the log ends in %d zeros", i, zeros)
		}
		crashed := t.TempDir()
		check(os.CopyFS(crashed, os.DirFS(dir)))
		again, err := pebble.Open(crashed, &pebble.Options{FormatMajorVersion: pebble.FormatNewest})
		check(err)
		for j := range i + 1 {
			got, closer, err := again.Get([]byte{byte(j)})
			check(err)
			if !bytes.Equal(got, value(j)) {
				t.Errorf("after write %d, write %d has changed", i, j)
			}
			check(closer.Close())
		}
		check(again.Close())
	}
}
