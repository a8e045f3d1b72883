package mount

import (
	"testing"

	"github.com/realmfs/realmfs/client"
	"github.com/realmfs/realmfs/internal/mount/control"
)

// A directory may be bound read-only below a writable one, whose snapshots then hold it too.
func TestAWritableWayIntoASnapshotProvesNothingOfTheLiveDirectory(t *testing.T) {
	live := client.Node{Ino: 7}
	r := controlled{request: &request{fileSystem: &fileSystem{}, node: newTable().Permanent(client.Attr{Node: live})}}
	for through, want := range map[client.Node]bool{{Ino: 7, SnapDir: true}: true, {Ino: 7, Snapshot: 3}: false, {Ino: 8, SnapDir: true}: false} {
		r.proofs.add(0, through, control.Claim{Writable: true, Token: 1})
		if got := r.UseProof(1); got != want {
			t.Errorf("a proof through %+v counts: %v", through, got)
		}
	}
}
