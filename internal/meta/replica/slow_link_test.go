package replica

import (
	"crypto/rand"
	"testing"
	"time"
)

// fillWithNoise commits what no disk can compress.
func (c *cluster) fillWithNoise(commands, size int) {
	c.t.Helper()
	for range commands {
		noise := make([]byte, size)
		rand.Read(noise)
		c.commit(0, string(noise))
	}
}

func TestAStateTransferGoesAtTheSpeedOfASlowLink(t *testing.T) {
	bubble(t, 3, 1, func(c *cluster) {
		const chunks, each = 5, 20 * time.Second
		c.up()
		c.crash(cc)
		c.fillWithNoise(4*chunks, chunkBytes/4)
		c.await("truncation", func() bool { return c.status(a).Groups[0].LogBytes < chunkBytes })
		c.net.Throttle(c.names[cc], chunkBytes/int(each/time.Second))
		c.start(cc)
		time.Sleep(chunks * each * 3 / 2)
		if got := len(c.commands(cc, 0)); got < 4*chunks {
			c.t.Fatalf("it has %d of %d commands", got, 4*chunks)
		}
		c.verify(c.all()...)
	})
}

func TestAnHeirCopiesItsSeatOverASlowLink(t *testing.T) {
	bubble(t, 4, 1, func(c *cluster) {
		c.crewOf(3)
		c.fillWithNoise(10, pieceBytes)
		c.await("tables", func() bool { return c.status(a).Groups[0].LogBytes < chunkBytes })
		c.net.Throttle(c.names[d], pieceBytes/int(2*pieceTimeout/time.Second))
		c.start(d)
		seat := c.node(a).Roster().Crews[0].Seats[a]
		_ = c.node(d).Learn(c.t.Context(), c.node(a).Roster())
		c.node(d).CopyAhead(seat)
		time.Sleep(100 * pieceTimeout)
		if _, done := c.node(d).Copying(); !done {
			c.t.Fatal("the copy is not done")
		}
	})
}
