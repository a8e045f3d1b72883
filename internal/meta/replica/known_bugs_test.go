//go:build knownbugs

package replica

import (
	"sync/atomic"
	"testing"
	"time"

	"github.com/realmfs/realmfs/internal/lab/known"
)

func TestALeaderWhoseDiskCrawlsHandsOver(t *testing.T) {
	known.Bug(t, "meta-with-a-crawling-disk-keeps-leading", func(t *testing.T) {
		bubble(t, 3, 1, func(c *cluster) {
			var crawls atomic.Bool
			c.onLogSync(func(m int) error {
				if m == a && crawls.Load() {
					time.Sleep(4 * time.Second)
				}
				return nil
			})
			c.up()
			crawls.Store(true)
			for range 120 {
				if time.Sleep(time.Second); c.commit(0, "x") != a {
					return
				}
			}
			c.t.Error("after two minutes of syncs that take 4 s, A still leads")
		})
	})
}

func TestRotBesideADeadMemberCostsNoDisk(t *testing.T) {
	known.Bug(t, "rot-beside-a-dead-meta-stops-the-crew", func(t *testing.T) {
		bubble(t, 3, 1, func(c *cluster) {
			c.up()
			c.crash(b)
			c.commit(0, "on A and C")
			c.node(a).disk.meetRot("a compaction has read a bad block") // This is Pebble's report.
			c.crash(a)
			if c.start(a); c.setAside(a) {
				c.t.Error("A has given up all its data, though the others cannot do without it")
			}
		})
	})
}
