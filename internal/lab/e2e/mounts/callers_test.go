package mounts

import (
	"os"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/realmfs/realmfs/internal/local"
)

func TestAMountThatCannotReachItselfCutsNoWrite(t *testing.T) {
	needProcfs(t)
	cluster, _ := startAsRoot(t, 2)
	testWriteOnDetachedMount(t, cluster)
}

func testWriteOnDetachedMount(t *testing.T, cluster *local.Cluster) {
	top := open(t, cluster.MountPath(1), unix.O_PATH)
	detachSecondMount(t, cluster)
	file := open(t, from(top, "/frame"), os.O_CREATE|os.O_WRONLY)
	source, play := stallingWrite(t)
	play(func() error { _, err := file.Write(source); return err }, func() error { return os.Mkdir(from(top, "/.snap/during"), 0o755) })
	if size := len(read(t, cluster.MountPath(0)+"/.snap/during/frame")); size != 0 {
		t.Errorf("the snapshot holds %d bytes of %d", size, len(source))
	}
}
