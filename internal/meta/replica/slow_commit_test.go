package replica

import (
	"fmt"
	"sync/atomic"
	"testing"
	"time"
)

// No stall is long enough for the group to count as stuck.
func TestAGroupIsSlowWhileItsEntriesWait(t *testing.T) {
	bubble(t, 3, 1, func(c *cluster) {
		var stall atomic.Int64
		c.onLogSync(func(int) error {
			time.Sleep(time.Duration(stall.Load()))
			return nil
		})
		c.up()
		c.await("A's lead", func() bool { return c.leads(a) })
		slowAfterCommits := func(each time.Duration) bool {
			stall.Store(int64(each))
			for i := range 3 {
				if err := c.try(a, 0, fmt.Sprint(each, i), time.Minute); err != nil {
					t.Fatal(err)
				}
			}
			return c.node(a).groups[0].Slow()
		}
		if slowAfterCommits(slowAfter / 10) {
			t.Error("a group with sound disks is slow")
		}
		if !slowAfterCommits(slowAfter * 3 / 2) {
			t.Error("a group whose disks crawl is not slow")
		}
		stall.Store(0)
		time.Sleep(2 * hangAfter)
		if slowAfterCommits(0) {
			t.Error("it has stayed slow")
		}
	})
}
