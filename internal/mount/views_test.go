package mount

import (
	"testing"
	"testing/synctest"

	"github.com/realmfs/realmfs/client"
	"github.com/realmfs/realmfs/internal/lab/sim"
	"github.com/realmfs/realmfs/internal/realm"
)

func TestPruningSparesTheNamesOfViews(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := &fileSystem{client: sim.Start(t, sim.Options{}).Connect("a")}
		exists := func(id client.Node, v *view) bool {
			n := &node{view: v}
			n.ID = id
			return f.exists(t.Context(), n)
		}
		removed := client.Node{Ino: uint64(realm.DirIno(1, 1000))}
		if exists(removed, nil) || !exists(removed, &view{}) {
			t.Error("a removed directory must count as existing if it backs a view, and only then")
		}
		if !exists(madeUp, &view{}) {
			t.Error("a task's mount point counts as removed")
		}
		if exists(client.Node{Snapshot: madeUp.Snapshot, Ino: client.Root.Ino}, nil) {
			t.Error("a directory counts as existing in a snapshot that does not")
		}
	})
}
