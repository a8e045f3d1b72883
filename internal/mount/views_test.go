package mount

import (
	"testing"
	"testing/synctest"

	"github.com/realmfs/realmfs/client"
	"github.com/realmfs/realmfs/internal/lab/sim"
)

func TestPruningSparesTheNamesOfViews(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := &fileSystem{client: sim.Start(t, sim.Options{}).Connect("a")}
		if !f.exists(t.Context(), madeUp) {
			t.Error("a task's mount point counts as removed")
		}
		if f.exists(t.Context(), client.Node{Snapshot: madeUp.Snapshot, Ino: client.Root.Ino}) {
			t.Error("a directory counts as existing in a snapshot that does not")
		}
	})
}
