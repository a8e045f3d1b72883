//go:build knownbugs

package mounts

import (
	"errors"
	"os"
	"os/exec"
	"strings"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/realmfs/realmfs/internal/lab/known"
	"github.com/realmfs/realmfs/internal/lab/labtest"
	"github.com/realmfs/realmfs/internal/local"
)

// The mapping puts the file's release off until the mount is paused, so that the unmount overtakes it.
func TestAnUnmountRightAfterACloseLeavesTheFileFinished(t *testing.T) {
	t.Parallel()
	labtest.NeedFUSE(t)
	known.RacyBug(t, "mount-unmount-leaves-closed-file-unfinished", func(t *testing.T) {
		cluster := labtest.Start(t, local.Options{Metas: 1, Stores: 3, Mounts: 2})
		node, other := local.Node{Kind: local.Mount, Index: 1}, cluster.MountPath(0)
		file := open(t, cluster.MountPath(1)+"/cache.0001.vdb", os.O_CREATE|os.O_RDWR)
		_, err := file.WriteString("whole")
		check(t, err)
		mapping, err := unix.Mmap(int(file.Fd()), 0, 1, unix.PROT_READ, unix.MAP_PRIVATE)
		check(t, errors.Join(err, file.Close(), cluster.Pause(node)))
		check(t, errors.Join(unix.Munmap(mapping), unix.Unmount(cluster.MountPath(1), 0), cluster.Resume(node)))
		labtest.Eventually(t, 20*time.Second, func() error {
			if pid, _ := cluster.Process(node); pid != 0 {
				return errors.New("the mount's process has not ended")
			}
			return nil
		})
		check(t, os.Mkdir(other+"/.snap/after", 0o755))
		report, _ := exec.Command(labtest.Binary(t), "snapshot", "frames", other, "after").CombinedOutput()
		if strings.Contains(string(report), "being written") {
			t.Errorf("the file was closed before the unmount:\n%s", report)
		}
	})
}
