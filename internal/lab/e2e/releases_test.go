package e2e

import (
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"testing"

	"github.com/realmfs/realmfs/internal/lab/labtest"
)

// A change that fails this test needs code that reads the old format. No fixture may be made anew.
func TestTheDataOfEveryReleaseOpens(t *testing.T) { checkFixtures(t, "") }

func TestTheBackupOfEveryReleaseCanBeRestored(t *testing.T) { checkFixtures(t, "restored") }

// withoutBackups are the fixtures of the releases that could make none.
var withoutBackups = []string{"d6cd3c2.tar.xz", "34e1abb.tar.xz", "5a6ff27.tar.xz"}

// checkFixtures takes one of the variants that fixture.sh lists.
func checkFixtures(t *testing.T, variant string) {
	t.Parallel()
	labtest.NeedFUSE(t)
	for _, tool := range []string{"getfattr", "ip", "unshare", "xz"} {
		labtest.NeedTool(t, tool)
	}
	if os.Geteuid() != 0 {
		labtest.Skip(t, "a fixture needs a network namespace, and its files belong to several users")
	}
	archives, err := filepath.Glob("testdata/releases/*.tar.xz")
	if err != nil || len(archives) == 0 {
		t.Fatal("there is no fixture", err)
	}
	for _, archive := range archives {
		if variant == "restored" && slices.Contains(withoutBackups, filepath.Base(archive)) {
			continue
		}
		t.Run(filepath.Base(archive), func(t *testing.T) {
			t.Parallel()
			dir := labtest.Dir(t)
			labtest.Adopt(t, dir)
			cmd := exec.CommandContext(t.Context(), "testdata/releases/fixture.sh", "check", archive, dir, variant)
			cmd.Env = append(os.Environ(), "PATH="+filepath.Dir(labtest.Binary(t))+":"+os.Getenv("PATH"))
			if output, err := cmd.CombinedOutput(); err != nil {
				t.Errorf("%v\n%s", err, output)
			}
		})
	}
}
