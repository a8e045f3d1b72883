package engine

import (
	"maps"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
)

func TestGroupSizesAreKeptAndAreCountedForAnOlderIndex(t *testing.T) {
	r := newRig(t, vfs.NewCrashableMem(), "", 0)
	base := r.create(100_000)
	r.write(base, 100_000, 100_000, Range{0, 1000}) // Shared bytes count once.
	other, _ := r.prepare(ID{}, 0, 5000, Range{0, 5000})
	other.ID.Group = 2
	must(t, r.Write(other))
	want := r.GroupSizes()
	if want[1]/1000 != 101 || want[2]/1000 != 5 {
		t.Fatalf("the sizes are %v", want)
	}
	for _, damage := range []func(){r.crash, func() {
		must(t, r.db.Delete(groupKey(1), pebble.NoSync))
		r.close()
		r.open()
	}} {
		if damage(); !maps.Equal(r.GroupSizes(), want) {
			t.Fatalf("the sizes were %v, and are now %v", want, r.GroupSizes())
		}
	}
	must(t, r.Drop([]ID{other.ID}))
	if sizes := r.GroupSizes(); len(sizes) != 1 {
		t.Errorf("with group 2 empty, the sizes are %v", sizes)
	}
}
