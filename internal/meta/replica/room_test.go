package replica

import (
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

type crampedFS struct{ vfs.FS }

func (crampedFS) GetDiskUsage(string) (vfs.DiskUsage, error) {
	return vfs.DiskUsage{AvailBytes: 10 << 20, TotalBytes: 1 << 30}, nil
}

func TestALeaderThatIsShortOfRoomKeepsNoLogForAStuckFollower(t *testing.T) {
	bubble(t, 3, 1, func(c *cluster) {
		var frozen atomic.Bool
		thawed := make(chan struct{})
		c.onLogSync(func(m int) error {
			if m == cc && frozen.Load() {
				<-thawed
			}
			return nil
		})
		c.adjustAlso(func(_ int, config *Config) { config.FS = crampedFS{config.FS} })
		c.up()
		frozen.Store(true)
		for range 4 {
			c.fill(0, 10, 2<<10)
			time.Sleep(time.Second)
		}
		if size := c.status(a).Groups[0].LogBytes; size > 20<<10 {
			c.t.Errorf("the leader's log has %d bytes", size)
		}
		close(thawed)
		c.verify(c.all()...)
	})
}
