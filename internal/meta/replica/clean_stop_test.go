package replica

import (
	"context"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// To A and B this looks just like a restart of B beside a dead C. So no shortcut for that case can be safe.
func TestR15ACleanStopDoesNotLetAnOldDiskUndoAForcedRecovery(t *testing.T) {
	for _, disk := range []string{"empty", "copied before the stop", "copied during the stop"} {
		t.Run(disk, func(t *testing.T) {
			bubble(t, 3, 1, func(c *cluster) {
				c.up()
				var old *vfs.MemFS
				if disk == "copied before the stop" {
					old = c.copyDisk(b)
				}
				c.abandonA(func() {
					if disk == "copied during the stop" {
						old = c.copyDisk(b)
					}
				})
				c.replaceDisk(b, old)
				c.expectWaiting(b, "an answer from C")
			})
		})
	}
}

// stopCleanly does what a meta node does on SIGTERM.
func (c *cluster) stopCleanly(m int) {
	n := c.node(m)
	if n == nil {
		return
	}
	ctx, cancel := context.WithTimeout(c.t.Context(), 2*time.Second)
	defer cancel()
	n.HandOver(ctx)
	n.stop(errStopped)
	<-n.ended
	c.crash(m)
}

// abandonA has B stop cleanly beside A alone. B and C then go on in a new era, and die as A comes back.
func (c *cluster) abandonA(whileStopped func()) {
	c.commit(0, "everywhere")
	c.awaitEqualLogs()
	c.crash(cc)
	time.Sleep(2 * time.Second)
	c.stopCleanly(b)
	whileStopped()
	c.cut([]int{a}, []int{b, cc})
	c.start(b, cc)
	c.mustForce(b)
	c.verify(b, cc)
	c.crash(b, cc)
	c.net.Heal()
}
