package sim

import (
	"bytes"
	"fmt"
	"slices"
	"testing"
	"testing/synctest"
	"time"
)

// One segment file of a store is gone at its start, as after e2fsck. The store notices, and
// repair replaces the copies. Clients go on saving. The simulation fails the test if a store exits.
func TestAStoreOutlivesAMissingSegment(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		c := Start(t, Options{Stores: 3, Place: func(k int) (string, int64) { return fmt.Sprint(k), 256 << 20 }})
		fs := c.Connect("render").FS()
		save := func(prefix string, count int) {
			for i := range count {
				if err := fs.WriteFile(t.Context(), fmt.Sprint("/", prefix, i), bytes.Repeat([]byte{byte(i + 1)}, 200<<10)); err != nil {
					t.Fatal(err)
				}
				time.Sleep(100 * time.Millisecond)
			}
		}
		save("old", 50)
		c.Stores[0].Stop()
		names, err := c.Stores[0].Disk().List("/data/segments")
		if err == nil {
			err = c.Stores[0].Disk().Remove("/data/segments/" + slices.Min(names))
		}
		if err != nil {
			t.Fatal(err)
		}
		c.Stores[0].Start()
		save("new", 150)
	})
}
