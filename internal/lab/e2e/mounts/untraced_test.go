package mounts

import (
	"errors"
	"os"
	"os/exec"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"github.com/realmfs/realmfs/internal/lab/labtest"
	"github.com/realmfs/realmfs/internal/local"
	"github.com/realmfs/realmfs/internal/mount/caller"
)

// An untraced mount knows its callers' ids, but may not look at their calls, descriptors or mappings. A user's mount
// is in that state under Yama, and any mount is for the calls of io_uring.

// untrace takes that right from a node, if it is a mount and root runs it.
func untrace(node local.Node, cmd *exec.Cmd) {
	if node.Kind == local.Mount && os.Geteuid() == 0 {
		caller.Untrace(cmd)
	}
}

func startUntraced(t *testing.T) *local.Cluster {
	return labtest.Start(t, local.Options{Metas: 1, Stores: 3, Mounts: 2, Prepare: untrace})
}

func playUntraced(t *testing.T, scenarios ...scenario) {
	needProcfs(t)
	playOn(t, startUntraced(t), scenarios...)
}

// mountUntraced adds such a mount to a cluster.
func mountUntraced(t *testing.T, cluster *local.Cluster) string {
	dir := labtest.Dir(t)
	mount := exec.Command(labtest.Binary(t), "mount", dir, "--metas", cluster.MetaAddresses()[0])
	untrace(local.Node{Kind: local.Mount}, mount)
	check(t, mount.Start())
	t.Cleanup(func() {
		check(t, errors.Join(syscall.Unmount(dir, syscall.MNT_DETACH), mount.Process.Kill()))
		_ = mount.Wait() // It was killed.
	})
	labtest.Eventually(t, time.Minute, func() error {
		_, err := os.Stat(filepath.Join(dir, ".snap"))
		return err
	})
	return dir
}
