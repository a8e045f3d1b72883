package mounts

import (
	"os"
	"syscall"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/realmfs/realmfs/internal/lab/labtest"
	"github.com/realmfs/realmfs/internal/local"
)

// Its shard reaps it only a while after the fence.
func TestAnUnnamedFileThatHasLostWritesGetsNoName(t *testing.T) {
	cluster := labtest.Start(t, local.Options{Metas: 1, Stores: 3, Mounts: 1})
	dir := cluster.MountPath(0)
	file := open(t, dir, os.O_WRONLY|unix.O_TMPFILE)
	path := open(t, reopen(file), unix.O_PATH)
	loseDuring(t, cluster, func() { writeAt(t, file, 0, "lost") })
	wantErrno(t, file.Sync(), syscall.EIO)
	wantErrno(t, unix.Linkat(unix.AT_FDCWD, reopen(path), unix.AT_FDCWD, dir+"/frame", unix.AT_SYMLINK_FOLLOW), syscall.EIO)
	for range 2 { // The second time it is closed.
		if unix.Linkat(unix.AT_FDCWD, reopen(path), unix.AT_FDCWD, dir+"/frame", unix.AT_SYMLINK_FOLLOW) == nil {
			t.Fatal("it has been linked")
		}
		_ = file.Close() // It reports the loss again.
	}
	wantMissing(t, dir+"/frame")
}
