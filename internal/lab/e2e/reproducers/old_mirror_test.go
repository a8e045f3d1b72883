//go:build knownbugs

package reproducers

import (
	"os"
	"os/exec"
	"testing"
	"time"

	"github.com/realmfs/realmfs/internal/lab/known"
	"github.com/realmfs/realmfs/internal/lab/labtest"
	"github.com/realmfs/realmfs/internal/local"
	"github.com/realmfs/realmfs/internal/mount/control"
)

func TestAMirrorOfTheLastReleaseWaitsForASnapshotThatIsBeingChecked(t *testing.T) {
	t.Parallel()
	// A checkout may lack the history from which this builds the last release.
	known.RacyBug(t, "old-mirror-skips-a-checked-snapshot", func(t *testing.T) {
		check := func(err error) {
			if err != nil {
				t.Skip(err)
			}
		}
		source := t.TempDir()
		check(exec.Command("sh", "-c", `git -C ../../../.. archive ced2b657 | tar -xC "$0" && go build -C "$0" -trimpath ./cmd/realmfs`, source).Run())
		top := labtest.Start(t, local.Options{Metas: 1, Stores: 3, Mounts: 1}).MountPath(0)
		labtest.Shell(t, top, "mkdir shot; echo 1 >shot/file")
		draft, err := control.OpenDraft(top+"/shot", "checked", 0)
		check(err)
		defer draft.Close()
		mirror := exec.CommandContext(t.Context(), source+"/realmfs", "mirror", top+"/shot", top+"/copy", "--every", "100ms")
		check(mirror.Start())
		t.Cleanup(func() { _ = mirror.Wait() })
		// A mirror that waits for the draft uses up these tries.
		labtest.Shell(t, top, "mkdir shot/.snap/later; for _ in {1..200}; do [[ -e copy/.snap/later ]] || sleep 0.1; done")
		check(draft.Keep())
		check(os.Mkdir(top+"/shot/.snap/last", 0o755))
		labtest.Eventually(t, time.Minute, func() error {
			_, err := os.Stat(top + "/copy/.snap/last")
			return err
		})
		if _, err := os.Stat(top + "/copy/.snap/checked"); err != nil {
			t.Fatal("the mirror has skipped a snapshot:", err)
		}
	})
}
