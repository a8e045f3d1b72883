package replica

import (
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
)

func TestAStateTransferVoidsWhatWasHeldBack(t *testing.T) {
	bubble(t, 3, 1, func(c *cluster) {
		c.up()
		leader := c.commit(0, "held back")
		m, other := (leader+1)%3, (leader+2)%3
		c.await("the follower to apply", func() bool { return len(c.commands(m, 0)) == 1 })
		g := c.node(m).Group(0)
		var before pebble.Reader
		g.View(func(state pebble.Reader) { before = state })

		c.cut([]int{m}, []int{leader, other})
		c.fill(0, 20, 1<<10)
		time.Sleep(2 * electionTicks * tickEvery) // The leader gives it up, and cuts the log.
		c.net.Heal()
		c.await("the transfer", func() bool { return len(c.commands(m, 0)) == 21 })
		g.View(func(state pebble.Reader) {
			if _, index, err := readPair(state, appliedKey(0)); err != nil || index != g.applied || state == before {
				c.t.Errorf("the state ends at %d, and %d is applied (%v); it was kept: %v", index, g.applied, err, state == before)
			}
		})
		c.verify(c.all()...)
	})
}
