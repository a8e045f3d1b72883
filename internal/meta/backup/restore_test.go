package backup

import (
	"strings"
	"testing"

	"github.com/realmfs/realmfs/internal/wire/pb"
)

func TestOnlyStoresThatHeldAnUnrepairedBackupCountAsLost(t *testing.T) {
	// Each letter is a store.
	for name, test := range map[string]struct {
		manifest, holders, old, fresh string
		lost                          int
	}{
		"drained stores are off":       {"abcdef", "abc", "abc", "", 0},
		"holders are off":              {"abcdef", "abcdef", "abc", "", 3},
		"added stores have new disks":  {"abc", "abcdef", "abc", "def", 3},
		"stores are added afterwards":  {"abc", "abc", "abc", "def", 0},
		"the holders are an older map": {"abcdef", "abc", "abc", "def", 3},
		"every disk is new":            {"abc", "", "", "abc", 3},
	} {
		dropped, notes := &pb.Backups{Position: 9}, Notes{}
		for _, store := range strings.Split(test.old, "") {
			notes[store] = &pb.StoreNote{Cluster: 1, Repaired: dropped, Holders: strings.Split(test.holders, "")}
		}
		for _, store := range strings.Split(test.fresh, "") {
			notes[store] = &pb.StoreNote{Cluster: 1, Repaired: dropped, First: dropped}
		}
		manifest := &pb.BackupManifest{Backup: &pb.Backup{Position: 5}, Roster: &pb.Cluster{Id: 1}, Stores: strings.Split(test.manifest, "")}
		restore := Restore{Backup: &Backup{Manifest: manifest}, Notes: notes, ByAddress: notes}
		if lost := restore.lostWithoutRepair(); lost != test.lost {
			t.Errorf("%s: %d count as lost, not %d", name, lost, test.lost)
		}
	}
}
