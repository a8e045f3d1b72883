package replica

import (
	"context"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"github.com/realmfs/realmfs/internal/kv"
	"github.com/realmfs/realmfs/internal/wire"
)

func TestAFollowersScanSeesOneStateUntilATransferEndsIt(t *testing.T) {
	bubble(t, 3, 1, func(c *cluster) {
		c.up()
		leader := c.commit(0, "first")
		m, other := (leader+1)%3, (leader+2)%3
		began, ended := make(chan struct{}), make(chan error)
		go func() {
			ended <- c.node(m).Group(0).Scan(c.t.Context(), c.status(leader).Groups[0].Commit, func(ctx context.Context, state pebble.Reader) {
				close(began)
				<-ctx.Done()
				time.Sleep(time.Second) // The transfer has to wait.
				commands := 0
				for range kv.Under(state, Prefix(0)) {
					commands++
				}
				if commands != 1 {
					t.Errorf("the scan sees %d commands", commands)
				}
			})
		}()
		<-began
		c.cut([]int{m}, []int{leader, other})
		c.fill(0, 20, 1<<10)
		time.Sleep(2 * electionTicks * tickEvery) // The leader gives it up, and cuts the log.
		c.net.Heal()
		if err := <-ended; !wire.Passing(err) {
			t.Errorf("the scan ended with %v", err)
		}
		c.verify(c.all()...)
	})
}
