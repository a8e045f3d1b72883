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
		r.proofs.add(0, through, control.Claim{Writable: true, Token: 1}, 0)
		if got := r.UseProof(1); got != want {
			t.Errorf("a proof through %+v counts: %v", through, got)
		}
	}
}

func TestNoProofIsDroppedWhileItsCommandRuns(t *testing.T) {
	const commands = 10 * spareProofs
	var all proofs
	for group := range uint32(2) {
		for token := range uint64(commands) {
			all.add(1000, client.Root, control.Claim{Group: group, Token: token}, commands)
		}
	}
	for token := range uint64(commands) {
		if groups := all.take(1000, token).groups; len(groups) != 2 {
			t.Fatalf("command %d has proved the groups %v", token, groups)
		}
	}
	for token := range uint64(commands) {
		all.add(1000, client.Root, control.Claim{Token: token}, 1)
	}
	if kept := len(all.byUser[1000]); kept > spareProofs+1 {
		t.Errorf("killed commands have left %d proofs", kept)
	}
}
