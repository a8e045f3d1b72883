package e2e

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/realmfs/realmfs/internal/lab/labtest"
	"github.com/realmfs/realmfs/internal/local"
	"github.com/realmfs/realmfs/internal/mount/control"
)

func TestARenderNodeNamesOnlySnapshotsThatPassTheirCheck(t *testing.T) {
	t.Parallel()
	cluster := labtest.Start(t, local.Options{Metas: 1, Stores: 3, Mounts: 1, TLS: true})
	shot, node, file := cluster.MountPath(0)+"/shot", labtest.Dir(t), filepath.Join(t.TempDir(), "node.pem")
	renderFrames(t, shot+"/beauty", 4)
	succeeds(t, "snapshot", "range", shot, "1-4")
	succeeds(t, "credential", "issue", "node", "--role", "render", "--out", file, "--dir", cluster.Dir)
	background(t, "mount", node, "--metas", strings.Join(cluster.MetaAddresses(), ","), "--credential", file)
	awaitText(t, "/proc/self/mounts", node)

	stopped := make(chan struct{})
	go func() {
		defer close(stopped)
		for from, to := shot+"/beauty.4.png", shot+"-aside"; t.Context().Err() == nil; from, to = to, from {
			if err := os.Rename(from, to); err != nil {
				t.Error(err)
				return
			}
		}
	}()
	t.Cleanup(func() { <-stopped })
	for n, began := 0, time.Now(); time.Since(began) < 30*time.Second; n++ {
		name := fmt.Sprint("take", n)
		labtest.Shell(t, node+"/shot", fmt.Sprintf(`if %[1]s snapshot create . %[2]s --when-complete --mixed --timeout 5s
			then %[1]s snapshot frames . %[2]s --mixed; else [[ ! -d .snap/%[2]s ]]; fi`, labtest.Binary(t), name))
	}
}

func TestAMirrorWaitsForASnapshotThatIsBeingChecked(t *testing.T) {
	t.Parallel()
	if os.Geteuid() != 0 {
		labtest.Skip(t, "only root can mirror")
	}
	cluster := labtest.Start(t, local.Options{Metas: 1, Stores: 3, Mounts: 2})
	shot, other := cluster.MountPath(0)+"/shot", cluster.MountPath(1)
	renderFrames(t, shot+"/beauty", 2)
	kept, err := control.OpenDraft(shot, "kept", 0)
	check(t, err)
	defer kept.Close()
	dropped, err := control.OpenDraft(shot, "dropped", time.Second)
	check(t, err)
	defer dropped.Close()
	labtest.Shell(t, other+"/shot", "rm beauty.2.png; mkdir .snap/later; [[ $(ls -A .snap) == later ]]")

	background(t, "mirror", other+"/shot", other+"/copy", "--every", "100ms")
	time.Sleep(time.Second) // A mirror that waits for nothing has now sent the later one.
	check(t, kept.Keep())
	dropped.Close()
	labtest.Eventually(t, time.Minute, func() error {
		_, err := os.Stat(other + "/copy/.snap/later")
		return err
	})
	labtest.Shell(t, other, "cmp {shot,copy}/.snap/kept/beauty.2.png; [[ ! -e shot/.snap/dropped ]]")
}

func TestACheckHeedsAnEarlierSnapshotThatHasYetToGetItsName(t *testing.T) {
	t.Parallel()
	cluster := labtest.Start(t, local.Options{Metas: 1, Stores: 3, Mounts: 2})
	show, shot := cluster.MountPath(0), cluster.MountPath(1)+"/shot"
	renderFrames(t, show+"/shot/beauty", 2)
	renderFrames(t, show+"/shot/fog", 2)
	draft, err := control.OpenDraft(show, "first", 0)
	check(t, err)
	defer draft.Close()
	labtest.Shell(t, shot, "rm fog.*; mkdir .snap/second")
	fails(t, "name a pass that was removed", "snapshot", "frames", shot, "second", "--range", "1-2")
	labtest.Shell(t, show, "rmdir shot/.snap/second; mv shot/* .; rmdir shot; mkdir shot; mv beauty.* shot; mkdir shot/.snap/remade")
	fails(t, "name a pass that was removed", "snapshot", "frames", shot, "remade", "--range", "1-2")
}

func TestALimitedMountReadsOnlyItsOwnSubtreeOfADraft(t *testing.T) {
	t.Parallel()
	cluster := labtest.Start(t, local.Options{Metas: 1, Stores: 3, Mounts: 2, TLS: true})
	show, limited, file := cluster.MountPath(0)+"/show", labtest.Dir(t), filepath.Join(t.TempDir(), "vendor.pem")
	labtest.Shell(t, cluster.MountPath(0), "mkdir -p show/{vendor,house/given}; touch show/{vendor/own,house/secret,house/given/secret}")
	succeeds(t, "credential", "issue", "vendor", "--role", "render", "--subtree", "/show/vendor", "--out", file, "--dir", cluster.Dir)
	background(t, "mount", limited, "--metas", strings.Join(cluster.MetaAddresses(), ","), "--credential", file)
	awaitText(t, "/proc/self/mounts", limited)
	draft, err := control.OpenDraft(show, "all", 0)
	check(t, err)
	defer draft.Close()

	inDraft := "draft=.snap/" + draft.Snapshot.Name + "\n"
	labtest.Shell(t, cluster.MountPath(1)+"/show", inDraft+"rm house/given/secret; mv house/given vendor; cat {$draft/house,house/$draft,vendor/given/$draft}/secret")
	labtest.Shell(t, limited+"/show", inDraft+`cat vendor/$draft/own
		for place in $draft/house house/$draft vendor/given/$draft; do [[ ! -e $place/secret ]] || exit 1; done`)
}
