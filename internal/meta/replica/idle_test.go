package replica

import (
	"math/rand/v2"
	"sync/atomic"
	"testing"
	"time"

	"github.com/realmfs/realmfs/internal/lab/sim/simnet"
)

func TestIdleCrewSaysLessAndStillReplacesItsLeader(t *testing.T) {
	bubble(t, 3, 3, func(c *cluster) {
		c.up()
		time.Sleep(5 * time.Second)
		var batches atomic.Int64
		c.net.SetHook(func(simnet.Call) simnet.Fate { batches.Add(1); return simnet.Fate{} })
		time.Sleep(10 * time.Second)
		if perLink := batches.Load() / 6; perLink > 55 {
			c.t.Errorf("a member sent a peer %d batches in 10 s", perLink)
		}

		for range 6 {
			time.Sleep(time.Second + rand.N(time.Second))
			c.net.Pause("A")
			if took := c.await("another leader", func() bool { return c.leads(b) || c.leads(cc) }); took > 1100*time.Millisecond {
				c.t.Errorf("replacing the leader took %v", took)
			}
			c.net.Resume("A")
			c.await("the hand-back", func() bool { return c.commit(0, "x") == a })
		}
	})
}
