package replica

import (
	"fmt"
	"testing"
	"time"
)

func TestAMemberThatHasHandedOverStopsWithoutAnElection(t *testing.T) {
	const groups = 4
	bubble(t, 3, groups, func(c *cluster) {
		c.up()
		for m := range 3 {
			time.Sleep(20 * time.Second) // Each gets its own groups back.
			began := time.Now()
			c.node(m).HandOver(c.t.Context())
			c.crash(m)
			for group := range groups {
				c.commit(group, fmt.Sprint("without ", m))
			}
			if took := time.Since(began); took >= tickEvery {
				t.Errorf("stopping member %d held up commits for %v", m, took)
			}
			c.start(m)
			c.awaitHealthy(c.all()...)
		}
		c.verify(c.all()...)

		leader := c.commit(0, "last")
		c.crash((leader+1)%3, (leader+2)%3)
		c.node(leader).HandOver(c.t.Context()) // It returns, though nobody can take over.
	})
}
