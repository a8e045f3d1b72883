package mounts

import (
	"os"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/realmfs/realmfs/internal/lab/labtest"
	"github.com/realmfs/realmfs/internal/local"
)

func TestAnUnseenRootNeedsItsCapabilityToo(t *testing.T) {
	t.Parallel()
	needRoot(t)
	needHostProc(t)
	cluster := labtest.Start(t, local.Options{Metas: 1, Stores: 3, Mounts: 1})
	proc := t.TempDir()
	check(t, unix.Mount("/proc", proc, "", unix.MS_BIND, ""))
	d := dirs{cluster.MountPath(0), mountInPidNamespace(t, cluster, "--host-proc", proc)}
	t.Run("with the host's procfs", func(t *testing.T) {
		check(t, os.Mkdir(d.a+"/seen", 0o755))
		testRootAsFormerOwner(t, dirs{d.a + "/seen", d.b + "/seen"})
	})
	t.Run("a true root is not refused", func(t *testing.T) {
		write(t, d.a+"/given", "")
		given := open(t, d.b+"/given", os.O_RDONLY)
		check(t, os.Chown(d.a+"/given", newOwner, newOwner))
		check(t, given.Chmod(0o640))
	})
	check(t, unix.Unmount(proc, unix.MNT_DETACH))
	testRootAsFormerOwner(t, d)
}
