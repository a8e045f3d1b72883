//go:build knownbugs

// Package reproducers shows the known issues that take real processes and mounts.
// Each is a script in testdata, under the bug's name, and can also be run by
// hand from the project's root, with realmfs on the path. Once a bug is fixed, its script gives way to a
// test beside the code. Those that no test can replace stay in testdata/fixed, to be run by hand.
package reproducers

import (
	"errors"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"testing"

	"github.com/realmfs/realmfs/internal/lab/known"
	"github.com/realmfs/realmfs/internal/lab/labtest"
)

func TestMain(m *testing.M) { labtest.Main(m) }

// certain lists the bugs that show however busy the machine is. The other
// scripts judge time, or depend on who wins a race.
var certain = []string{
	"access-calls-a-snapshot-writable", "fix-remote-rename-drops-directory-lock", "fix-rollback-frees-a-remade-lock-file",
	"mount-append-goes-to-wrong-place", "old-modes-and-facts-above-a-subtree", "writer-deletes-snapshots",
}

func TestReproducers(t *testing.T) {
	labtest.NeedFUSE(t)
	if os.Geteuid() != 0 {
		labtest.Skip(t, "only root can act as several users, and make namespaces")
	}
	scripts, err := filepath.Glob("testdata/*/run")
	if err != nil {
		t.Fatal(err)
	}
	// The children inherit this, and so build nothing. t.Setenv would forbid running them at once.
	os.Setenv("REALMFS_TEST_BINARY", labtest.Binary(t))
	os.Setenv("PATH", filepath.Dir(labtest.Binary(t))+":"+os.Getenv("PATH"))
	os.Setenv("PYTHONDONTWRITEBYTECODE", "1")
	for _, script := range scripts {
		name := filepath.Base(filepath.Dir(script))
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			mark := known.RacyBug
			if slices.Contains(certain, name) {
				mark = known.Bug
			}
			mark(t, name, func(t *testing.T) { reproduce(t, script) })
		})
	}
}

func reproduce(t *testing.T, script string) {
	cmd := exec.Command(filepath.Join("internal/lab/e2e/reproducers", script))
	cmd.Dir = "../../../.."
	output, err := cmd.CombinedOutput()
	var exit *exec.ExitError
	if errors.As(err, &exit) && exit.ExitCode() == 1 {
		t.Fatalf("%s", output)
	} else if err != nil {
		t.Skipf("%v\n%s", err, output)
	}
}
