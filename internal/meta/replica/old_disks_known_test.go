package replica

import (
	"testing"

	"github.com/realmfs/realmfs/internal/lab/known"
)

// The four that start see what they would if A, B and C had never made their commit, and C had died.
func TestR15TwoOldDisksBesideASilentMemberLoseNothingAfterAPowerCut(t *testing.T) {
	known.Bug(t, "two-old-disks-beside-a-silent-meta", func(t *testing.T) {
		bubble(t, 5, 1, func(c *cluster) {
			c.up()
			c.commit(0, "everywhere")
			oldA, oldB := c.copyDisk(a), c.copyDisk(b)
			c.cut([]int{a, b, cc}, []int{d, e})
			c.commit(0, "on A, B and C")
			c.crash(c.all()...)
			c.net.Heal()
			c.replaceDisk(a, oldA)
			c.replaceDisk(b, oldB)
			c.start(d, e)
			c.expectNoCommit(a, b, d, e)
			c.start(cc)
			c.verify(c.all()...)
		})
	})
}
