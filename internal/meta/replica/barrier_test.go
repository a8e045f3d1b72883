package replica

import (
	"context"
	"sync"
	"testing"
	"time"
)

// Readers share barriers, but none that a majority was asked about before they came.
func TestNoReaderJoinsABarrierThatIsUnderWay(t *testing.T) {
	bubble(t, 3, 1, func(c *cluster) {
		c.up()
		c.commit(0, "first")
		g := c.node(0).groups[0]
		ctx, cancel := context.WithTimeout(c.t.Context(), 5*time.Second)
		defer cancel()
		var readers sync.WaitGroup
		const early, cut = 100, 1000
		for i := range cut + 100 {
			if i == cut { // Answers that are on their way still arrive.
				c.net.Cut("A", "B")
				c.net.Cut("A", "C")
			}
			readers.Go(func() {
				if err := g.Barrier(ctx); i < early && err != nil || i >= cut && err == nil {
					c.t.Errorf("reader %d got %v, with the leader cut off at %d", i, err, cut)
				}
			})
			time.Sleep(10 * time.Microsecond)
		}
		readers.Wait()
	})
}
