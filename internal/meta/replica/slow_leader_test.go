package replica

import (
	"sync"
	"testing"
	"time"

	"github.com/realmfs/realmfs/internal/lab/sim/simnet"
)

// wantRelieved checks that the preferred leader soon loses its group while each of
// a minute's steps afflicts it, and that it has it again afterwards.
func (c *cluster) wantRelieved(within time.Duration, step func(m int), cure func()) {
	c.up()
	time.Sleep(20 * time.Second)
	m := c.commit(0, "before")
	for began := time.Now(); time.Since(began) < time.Minute; {
		if step(m); time.Since(began) > within && c.leads(m) {
			c.t.Fatalf("it still leads after %v", time.Since(began))
		}
	}
	cure()
	c.await("the group's return", func() bool { return c.leads(m) })
}

func TestALeaderThatIsMostlyHeldUpHandsOver(t *testing.T) {
	bubble(t, 3, 1, func(c *cluster) {
		c.wantRelieved(5*time.Second, func(m int) {
			const stall = 3*tickEvery + tickEvery/2 // Too short for an election.
			time.Sleep(time.Millisecond)
			_, _ = inLoop(c.t.Context(), c.node(m).Host, func() bool { time.Sleep(stall); return true })
		}, func() {})
	})
}

func TestALeaderThatLosesLargePacketsIsReplaced(t *testing.T) {
	bubble(t, 3, 1, func(c *cluster) {
		var mu sync.Mutex
		blocked := map[string]time.Time{} // Until the connection is given up, and made anew.
		c.wantRelieved(5*time.Second, func(m int) {
			c.net.SetHook(func(call simnet.Call) simnet.Fate {
				mu.Lock()
				defer mu.Unlock()
				if call.From == c.names[m] && len(call.Request.Message) > 9000 && time.Now().After(blocked[call.To]) {
					blocked[call.To] = time.Now().Add(4 * time.Second)
				}
				return simnet.Fate{DropRequest: call.From == c.names[m] && time.Now().Before(blocked[call.To])}
			})
			time.Sleep(tickEvery)
		}, func() { c.net.SetHook(nil) })
	})
}

func TestALeaderWhoseBatchesOftenComeLateHandsOver(t *testing.T) {
	bubble(t, 3, 1, func(c *cluster) {
		c.wantRelieved(12*time.Second, func(m int) {
			// As after a lost packet, nothing that it sends arrives until TCP has timed out.
			resent := make(chan struct{})
			c.net.SetHook(func(call simnet.Call) (fate simnet.Fate) {
				if call.From == c.names[m] {
					fate.HoldRequest = resent
				}
				return fate
			})
			time.Sleep(4 * tickEvery)
			close(resent)
			time.Sleep(4 * tickEvery)
		}, func() { c.net.SetHook(nil) })
	})
}
