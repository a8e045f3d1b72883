package mounts

import (
	"os"
	"slices"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/realmfs/realmfs/client"
	"github.com/realmfs/realmfs/internal/mount/control"
)

// testProofs makes more changes at once than a mount keeps proofs for. It then has the kernel ask
// again for the attributes of the made-up files, as it does when it is evicting inodes.
func testProofs(t *testing.T, d dirs) {
	check(t, os.Mkdir(d.a+"/.snap/s", 0o755))
	release := func() (err error) {
		for i := 0; i < 3 && err == nil; i++ {
			_, err = control.Release(d.a, client.Snapshot{Name: "s"})
		}
		return err
	}
	together(t, slices.Repeat([]func() error{release}, 100)...)
	for _, claim := range []string{"_writable:1", "_group:1:1"} {
		var stat unix.Statx_t
		check(t, unix.Statx(unix.AT_FDCWD, d.a+"/.snap/"+claim, unix.AT_STATX_FORCE_SYNC, unix.STATX_MODE, &stat))
	}
}
