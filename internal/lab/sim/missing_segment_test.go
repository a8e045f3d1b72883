//go:build knownbugs

package sim_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/realmfs/realmfs/internal/lab/known"
	"github.com/realmfs/realmfs/internal/lab/sim"
)

// One segment file of a store is gone at its start, as after e2fsck. The store notices, and
// repair replaces the copies. Clients go on saving. The simulation fails the test if a store exits.
func TestAStoreOutlivesAMissingSegment(t *testing.T) {
	t.Parallel()
	known.Bug(t, "store-crash-after-a-missing-segment", func(t *testing.T) {
		for name, remove := range map[string]bool{"control: a plain restart": false, "a segment is gone": true} {
			t.Run(name, func(t *testing.T) {
				place := func(k int) (string, int64) { return fmt.Sprint(k), 256 << 20 }
				inFarm(t, sim.Options{Stores: 3, Place: place}, func(f *farm) {
					fs := f.Connect("render").FS()
					save := func(prefix string, count int) {
						for i := range count {
							f.setUp(fs.WriteFile(f.ctx, fmt.Sprint("/", prefix, i), noise(byte(i), 200<<10)))
							time.Sleep(100 * time.Millisecond)
						}
					}
					save("old", 50)
					f.Stores[0].Stop()
					if names, err := f.Stores[0].Disk().List("/data/segments"); remove {
						f.setUp(err)
						f.setUp(f.Stores[0].Disk().Remove("/data/segments/" + slices.Min(names)))
					}
					f.Stores[0].Start()
					save("new", 150)
				})
			})
		}
	})
}
