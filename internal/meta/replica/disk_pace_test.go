package replica

import (
	"sync/atomic"
	"testing"
	"time"
)

func TestALeaderWhoseDiskCrawlsHandsOver(t *testing.T) {
	for _, delay := range []time.Duration{4 * time.Second, 400 * time.Millisecond} {
		bubble(t, 3, 1, func(c *cluster) {
			var crawls atomic.Bool
			c.onLogSync(func(m int) error {
				if m == a && crawls.Load() {
					time.Sleep(delay)
				}
				return nil
			})
			c.up()
			crawls.Store(true)
			leader := func() int { time.Sleep(time.Second); return c.commit(0, "x") }
			c.await("another leader", func() bool { return leader() != a })
			term := c.status(b).Groups[0].Term
			for range 120 {
				if leader() == a || c.status(b).Groups[0].Term != term {
					c.t.Fatalf("the group has moved again, though A's syncs still take %v", delay)
				}
			}
			crawls.Store(false)
			for range 30 {
				leader()
			}
			c.await("A to get its group back", func() bool { return leader() == a })
		})
	}
}

func TestDisksThatAllCrawlMoveNoGroup(t *testing.T) {
	bubble(t, 3, 1, func(c *cluster) {
		var crawl atomic.Bool
		c.onLogSync(func(int) error {
			if crawl.Load() {
				time.Sleep(time.Second)
			}
			return nil
		})
		c.up()
		c.await("A to lead", func() bool { return c.leads(a) })
		crawl.Store(true)
		defer crawl.Store(false)
		for range 60 {
			if err := c.try(a, 0, "x", time.Minute); err != nil {
				c.t.Fatal(err)
			}
		}
	})
}
