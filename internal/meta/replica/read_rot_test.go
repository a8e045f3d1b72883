package replica

import (
	"testing"
	"time"

	"github.com/realmfs/realmfs/internal/lab/known"
)

func TestRotBesideADeadMemberCostsNoDisk(t *testing.T) {
	bubble(t, 3, 1, func(c *cluster) {
		c.up()
		c.crash(b)
		c.commit(0, "on A and C")
		c.node(a).disk.meetRot("a compaction has read a bad block") // This is Pebble's report.
		c.crash(a)
		if c.start(a); c.setAside(a) {
			c.t.Error("A has given up all its data, though the others cannot do without it")
		}
	})
}

func TestAMemberThatReadsRotBesideADeadOneGoesOnVoting(t *testing.T) {
	for _, test := range []struct{ badBlock, compaction, stopped bool }{
		{}, {badBlock: true}, {compaction: true}, {badBlock: true, compaction: true}, {stopped: true}, {compaction: true, stopped: true},
	} {
		bubble(t, 3, 1, func(c *cluster) {
			patterns := c.unreadable()
			c.keepLogBytes = 4 << 20 // Without further flushes, no other compaction meets the rot first.
			c.up()
			c.crash(b)
			h := c.node(a).Host
			for range 2 {
				c.fillWithNoise(20, 1000)
				if err := h.flush(c.t.Context(), h.groups...); err != nil {
					c.t.Fatal(err)
				}
			}
			if time.Sleep(time.Second); test.badBlock {
				patterns[a].Store(new("state/*.sst"))
			} else {
				c.rot(a, "state/*.sst", 0.5)
			}
			c.commit(0, "for one more table")
			h.workers.Go(func() {
				if keys := span(0); test.compaction {
					_ = h.flush(h.life, h.groups...)
					_ = h.disk.state.Compact(h.life, keys.Start, keys.End, false)
				} else {
					_ = h.groups[0].sendState(h.life, "C", 0)
				}
			})
			c.await("the read", func() bool { return c.status(a).Rot != "" })
			time.Sleep(time.Minute)
			if c.fill(0, 100, 100); c.commit(0, "by its vote") != cc {
				c.t.Errorf("%+v: A still serves", test)
			}
			if test.stopped {
				c.stopCleanly(a)
				if _, err := c.disks[a].Stat(h.disk.path(damagedFile)); err == nil {
					c.t.Errorf("%+v: a stop has cost A its data", test)
				}
				return
			}
			c.start(b)
			c.await("A to make way", func() bool { return h.life.Err() != nil })
			c.replaceDisk(a, c.copyDisk(a))
			if c.verify(c.all()...); !c.setAside(a) {
				c.t.Errorf("%+v: A has kept its rot", test)
			}
		})
	}
}

func TestAMemberThatReadsRotInItsLogBesideADeadOneGoesOnVoting(t *testing.T) {
	known.Bug(t, "rot-beside-a-dead-meta-stops-the-crew", func(t *testing.T) {
		bubble(t, 3, 1, func(c *cluster) {
			c.up()
			c.crash(b)
			c.commit(0, "on A and C")
			disk := c.node(a).disk
			go disk.readRot(disk.path("log/000001.sst"), "an old entry has a bad block") // This is Pebble's report.
			time.Sleep(5 * time.Second)
			c.commit(0, "by its vote")
		})
	})
}
