package engine

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/realmfs/realmfs/internal/realm"
)

func TestAMuchPatchedObjectIsGatheredOnceBeforeItsRewrite(t *testing.T) {
	const size = realm.ObjectSize
	r := newRig(t, vfs.NewMem(), "store", 1<<30)
	id, gathered := r.write(ID{}, 0, size, Range{0, size}), []uint32{}
	for patch := uint32(1); patch <= maxExtents/2+10; patch++ {
		if id = r.write(id, size, size, Range{patch * 8192, 100}); len(r.patched) > 0 && <-r.patched == id {
			gathered = append(gathered, patch)
		}
	}
	if len(gathered) != 1 || gathered[0] != maxExtents/2-4 {
		t.Errorf("it was gathered after the patches %v, and patch %d rewrites it", gathered, maxExtents/2)
	}
}
