package e2e

import (
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/realmfs/realmfs/internal/lab/labtest"
)

// A change that fails this test needs code that reads the old format. No fixture may be made anew.
func TestTheDataOfEveryReleaseOpens(t *testing.T) {
	t.Parallel()
	labtest.NeedFUSE(t)
	labtest.NeedTool(t, "getfattr")
	labtest.NeedTool(t, "jq")
	if os.Geteuid() != 0 {
		labtest.Skip(t, "the fixtures' files belong to several users")
	}
	archives, err := filepath.Glob("testdata/releases/*.tar.gz")
	if err != nil || len(archives) == 0 {
		t.Fatal("there is no fixture", err)
	}
	for _, archive := range archives { // One at a time, since they have the same ports.
		dir := labtest.Dir(t)
		labtest.Adopt(t, dir)
		cmd := exec.CommandContext(t.Context(), "testdata/releases/fixture.sh", "check", archive, dir)
		cmd.Env = append(os.Environ(), "PATH="+filepath.Dir(labtest.Binary(t))+":"+os.Getenv("PATH"))
		if output, err := cmd.CombinedOutput(); err != nil {
			t.Errorf("%s: %v\n%s", archive, err, output)
		}
	}
}
