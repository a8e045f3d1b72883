package backup

import (
	"slices"
	"testing"

	"github.com/realmfs/realmfs/internal/wire/pb"
)

func TestRevocationIsSafeOnlyIfEveryListOfStoresMeetsIt(t *testing.T) {
	// The second store has been replaced at its address, and the third removed.
	stores := oldestFirst([]*pb.Store{
		{Id: 1, Address: "a"}, {Id: 2, Address: "b", Removed: true}, {Id: 3, Address: "x", Removed: true}, {Id: 4, Address: "c"},
		{Id: 5, Address: "d"}, {Id: 6, Address: "e"}, {Id: 7, Address: "f"}, {Id: 8, Address: "g"}, {Id: 9, Address: "b"},
	})
	for down, safe := range map[string]bool{"": true, "a": true, "ad": true, "efg": true, "ab": false, "bc": false, "cde": false, "defg": false} {
		notes := Notes{}
		for _, address := range stores {
			if notes[address] = nil; !slices.Contains([]byte(down), address[0]) {
				notes[address] = &pb.StoreNote{Revoked: []uint64{7}}
			}
		}
		if notes.meetEveryRestore(stores, revokes(7)) != safe {
			t.Errorf("without %q, it should be safe: %v", down, safe)
		}
	}
}
