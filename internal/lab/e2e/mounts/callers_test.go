package mounts

import (
	"os"
	"syscall"
	"testing"

	"golang.org/x/sys/unix"
)

func TestAMountThatCannotReachItselfCutsNoWrite(t *testing.T) {
	needProcfs(t)
	cluster, _ := startAsRoot(t, 2)
	top := open(t, cluster.MountPath(1), unix.O_PATH)
	detachSecondMount(t, cluster)
	file := open(t, from(top, "/frame"), os.O_CREATE|os.O_WRONLY)
	source, play := stallingWrite(t)
	play(func() error { _, err := file.Write(source); return err }, func() error { return os.Mkdir(from(top, "/.snap/during"), 0o755) })
	if size := len(read(t, cluster.MountPath(0)+"/.snap/during/frame")); size != 0 {
		t.Errorf("the snapshot holds %d bytes of %d", size, len(source))
	}
}

// This process has a capability that the mount lacks, so the mount may not look at its descriptors.
func TestAnUntracedMountThatCannotReachItselfRefusesWritesThatItCouldCut(t *testing.T) {
	t.Parallel()
	needRoot(t)
	cluster := startUntraced(t)
	top := open(t, cluster.MountPath(1), unix.O_PATH)
	detachSecondMount(t, cluster)
	file := open(t, from(top, "/frame"), os.O_CREATE|os.O_WRONLY)
	for _, size := range []int{256, 4 << 20} {
		n, err := file.WriteString(random(size))
		if wantErrno(t, err, syscall.EIO); n != 0 {
			t.Errorf("%d bytes of %d were taken", n, size)
		}
	}
	short := random(255)
	writeAt(t, file, 0, short)
	check(t, file.Sync())
	check(t, os.Mkdir(from(top, "/.snap/after"), 0o755))
	wantFile(t, cluster.MountPath(0)+"/.snap/after/frame", short)
}
