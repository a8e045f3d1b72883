package e2e

import (
	"io/fs"
	"os"
	"path/filepath"
	"testing"

	"github.com/realmfs/realmfs/internal/lab/labtest"
	"github.com/realmfs/realmfs/internal/local"
)

// Whoever can open a lock file can lock it, and so keep its node from starting.
func TestNoOtherUserCanOpenANodesLocks(t *testing.T) {
	t.Parallel()
	cluster := labtest.Start(t, local.Options{Metas: 1, Stores: 3})
	// openToOthers returns the locks that are open to others, and then leaves all as earlier releases made them.
	openToOthers := func() (open []string) {
		check(t, cluster.Down())
		locks := 0
		check(t, filepath.WalkDir(filepath.Join(cluster.Dir, "data"), func(path string, entry fs.DirEntry, err error) error {
			check(t, err)
			info, err := entry.Info()
			check(t, err)
			if entry.IsDir() && info.Mode()&0o011 == 0 {
				return fs.SkipDir
			} else if entry.Name() != "LOCK" {
				return nil
			}
			if locks++; info.Mode()&0o066 != 0 {
				open = append(open, path)
			}
			return os.Chmod(path, 0o644)
		}))
		if locks < 4 {
			t.Fatalf("only %d locks were found", locks)
		}
		return open
	}
	if open := openToOthers(); len(open) > 0 {
		t.Errorf("a new cluster has %q", open)
	}
	check(t, cluster.Up(t.Context()))
	if open := openToOthers(); len(open) > 0 {
		t.Errorf("an older cluster keeps %q", open)
	}
}
