package replica

import (
	"testing"

	"github.com/realmfs/realmfs/internal/process/durable"
	"github.com/realmfs/realmfs/internal/wire/roster"
)

func TestARequestFoundsOneCluster(t *testing.T) {
	bubble(t, 3, 1, func(c *cluster) {
		c.noRequests = true
		c.start(c.all()...)
		c.expectWaiting(a, "create the file /data/meta/FOUND at A")
		if err := durable.WriteFile(c.disks[a], "/data/meta", roster.FoundFile, nil); err != nil {
			c.t.Fatal(err)
		}
		c.commit(0, "x")
		if _, err := c.disks[a].Stat("/data/meta/FOUND"); err == nil {
			c.t.Error("the request is still there")
		}

		// One empty disk needs no request.
		c.awaitEqualLogs()
		c.crash(a)
		c.replaceDisk(a, nil)
		c.verify(c.all()...)

		c.crash(c.all()...)
		for _, m := range c.all() {
			c.replaceDisk(m, nil)
		}
		c.expectWaiting(a, "put their directories back")
	})
}

func TestACrewThatHasFormedKeepsItsSizeOnItsFirstRoster(t *testing.T) {
	bubble(t, 6, 1, func(c *cluster) {
		c.seats = 3
		seats := c.seats
		c.adjust = func(_ int, config *Config) { config.Founding, _ = roster.Found(c.names, 0, seats) }
		c.start(a, b, cc)
		c.verify(a, b, cc)
		c.crash(a, b, cc)
		seats = 0
		c.start(a, b)
		c.replaceDisk(cc, nil)
		c.awaitReseated(cc)
		c.crash(cc)
		c.start(cc)
		c.verify(a, b, cc)
	})
}
