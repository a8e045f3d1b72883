package archive

import (
	"fmt"
	"os"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// Each directory has the entries 11 to 20: as ced2b657 wrote them, and as its parent did, in Pebble's row format.
func TestEarlierFilesAreReadAlongWithNewOnes(t *testing.T) {
	for _, name := range []string{"ced2b657", "rows"} {
		t.Run(name, func(t *testing.T) {
			dir := t.TempDir()
			if err := os.CopyFS(dir, os.DirFS("testdata/"+name)); err != nil {
				t.Fatal(err)
			}
			a, err := Open(&sizedFS{vfs.Default, vfs.DiskUsage{TotalBytes: 1 << 40, AvailBytes: 1 << 40}}, dir, 1<<30)
			if err == nil {
				err = a.Add(1, 20, 2, 21, func(add func(uint64, []byte)) error { add(2, []byte("command 21")); return nil })
			}
			if err != nil {
				t.Fatal(err)
			}
			for after := uint64(10); after <= 20; after++ {
				run, err := a.Read(1, after, 1<<20)
				if err != nil || run.After != after || run.AfterTerm != after/8 || uint64(len(run.Entries)) != 21-after {
					t.Fatalf("after entry %d, the archive gives %+v (%v)", after, run, err)
				}
				for i, entry := range run.Entries {
					if index := after + 1 + uint64(i); entry.Term != index/8 || string(entry.Command) != fmt.Sprint("command ", index) {
						t.Errorf("entry %d is %q of term %d", index, entry.Command, entry.Term)
					}
				}
			}
		})
	}
}
