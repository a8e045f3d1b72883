package replica

import (
	"testing"

	"github.com/cockroachdb/pebble/v2"
)

func TestAPrefetchRunsOnlyOnALargeStateAndKeepsNoCommandWaiting(t *testing.T) {
	bubble(t, 1, 1, func(c *cluster) {
		c.up()
		g, calls := c.node(0).groups[0], 0
		prefetch := func() {
			g.Prefetch(func(pebble.Reader) {
				calls++
				c.commit(0, "meanwhile")
			})
		}
		c.commit(0, "first")
		if err := g.host.flush(c.t.Context(), g); err != nil {
			c.t.Fatal(err)
		}
		prefetch()
		g.host.disk.measureState(1)
		if prefetch(); calls != 1 {
			c.t.Errorf("%d of the prefetches ran; want the second", calls)
		}
	})
}
