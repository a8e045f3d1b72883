package replica

import (
	"fmt"
	"testing"
	"time"
)

func TestCommitAndRestart(t *testing.T) {
	for _, members := range []int{1, 3, 5} {
		t.Run(fmt.Sprint(members), func(t *testing.T) {
			bubble(t, members, 4, func(c *cluster) {
				if took := c.up(); took > 200*time.Millisecond {
					t.Errorf("the first start took %v", took)
				}
				for g := range c.groups {
					if leader := c.commit(g, "first"); leader != g%members {
						t.Errorf("%d leads group %d", leader, g)
					}
					if err := c.node(g % members).groups[g].Barrier(c.t.Context()); err != nil {
						t.Error(err)
					}
					c.fill(g, 20, 10)
				}
				c.crash(c.all()...)
				c.up()
				c.verify(c.all()...)
			})
		})
	}
}
