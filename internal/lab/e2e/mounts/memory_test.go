package mounts

import (
	"fmt"
	"os"
	"os/exec"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/realmfs/realmfs/internal/lab/labtest"
	"github.com/realmfs/realmfs/internal/local"
	"github.com/realmfs/realmfs/internal/mount/control"
)

func TestAMountForgetsTheInodesOfDeletedSnapshots(t *testing.T) {
	t.Parallel()
	const files, snapshots, room = 50, 60, 1024
	cluster := labtest.Start(t, local.Options{Metas: 1, Shards: 1, Stores: 3, Mounts: 2, Prepare: func(node local.Node, cmd *exec.Cmd) {
		if node.Kind == local.Mount {
			cmd.Args = append(cmd.Args, "--cache", "4M")
		}
	}})
	a, b := cluster.MountPath(0)+"/shot", cluster.MountPath(1)+"/shot"
	check(t, os.Mkdir(a, 0o755))
	for i := range files {
		write(t, fmt.Sprint(a, "/", i), "")
	}
	// Nothing tells the mount that this one is in use, as nothing does of a working directory.
	check(t, os.Mkdir(b+"/held", 0o755))
	held := open(t, b+"/held", unix.O_PATH)

	for i := range snapshots {
		snapshot := fmt.Sprint("/.snap/", i)
		check(t, os.Mkdir(a+snapshot, 0o755))
		_, err := os.ReadDir(b + snapshot)
		check(t, err)
		wantMissing(t, b+snapshot+"/missing")
		check(t, syscall.Rmdir(a+snapshot))
	}
	labtest.Eventually(t, time.Minute, func() error {
		counters, err := control.Counters(b)
		if err == nil && (counters.KernelInodes > room || counters.KernelInodes == 0) {
			err = fmt.Errorf("the kernel holds %d inodes", counters.KernelInodes)
		}
		return err
	})
	if path, err := os.Readlink(fmt.Sprint("/proc/self/fd/", held.Fd())); err != nil || path != b+"/held" {
		t.Errorf("the directory that was in use is now %q, %v", path, err)
	}
}
