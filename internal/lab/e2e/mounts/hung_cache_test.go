package mounts

import (
	"os/exec"
	"strings"
	"testing"
	"time"

	"github.com/realmfs/realmfs/internal/lab/labtest"
	"github.com/realmfs/realmfs/internal/local"
)

func TestARemountWaitsForNoHungCacheDisk(t *testing.T) {
	t.Parallel()
	needRoot(t)
	labtest.NeedTool(t, "fsfreeze")
	dir := t.TempDir()
	labtest.Shell(t, dir, "truncate -s 64M image; mkfs.ext4 -q image; mkdir disk; mount -o loop image disk")
	t.Cleanup(func() { check(t, exec.Command("umount", "-l", dir+"/disk").Run()) })
	cluster := labtest.Start(t, local.Options{Metas: 1, Stores: 3, Mounts: 2, Prepare: func(node local.Node, cmd *exec.Cmd) {
		if node == remountedMount {
			cmd.Args = append(cmd.Args, "--cache-dir", dir+"/disk/cache")
		}
	}})
	top, contents := cluster.MountPath(0), random(1<<20)
	write(t, cluster.MountPath(1)+"/texture", contents)
	labtest.Shell(t, dir, "fsfreeze -f disk")
	t.Cleanup(func() { check(t, exec.Command("fsfreeze", "-u", dir+"/disk").Run()) })
	for range 2 { // The first may find the cache idle. Its successor then has a call under way.
		var output []byte
		within(t, time.Minute, "the remount", func() error {
			output, _ = exec.Command(labtest.Binary(t), "remount", top).CombinedOutput() // It may be refused.
			return nil
		})
		wantFile(t, top+"/texture", contents)
		if strings.Contains(string(output), "the disk of its cache") {
			return
		}
	}
}
