package replica

import (
	"fmt"
	"strings"
	"testing"
	"time"
)

func archiveOf(m int) string { return fmt.Sprintf("/data/meta/raft/archive/%d/", m+1) }

func (c *cluster) archived(m int) (bytes uint64) {
	for _, group := range c.status(m).Groups {
		bytes += group.ArchiveBytes
	}
	return bytes
}

// leaveBehind crashes a member, and lets the others cut their logs far beyond its end.
func (c *cluster) leaveBehind(absent int) {
	c.up()
	c.fill(0, 30, 200)
	time.Sleep(time.Second)
	c.crash(absent)
	for range 4 {
		c.fill(0, 10, replayBytes/8)
		time.Sleep(time.Second)
	}
	for m := range c.names {
		if m != absent && c.status(m).Groups[0].LogBytes > replayBytes {
			c.t.Fatalf("%s has not cut its log", c.names[m])
		}
	}
}

// wantTransfers restarts a member, and checks how often it takes a whole state.
func (c *cluster) wantTransfers(m, want int) {
	c.t.Helper()
	c.start(m)
	c.verify(c.all()...)
	if got := c.node(m).ledgers[0].loads - 1; got != want {
		c.t.Errorf("%s took the whole state %d times, not %d", c.names[m], got, want)
	}
}

func TestAnAbsentMemberCatchesUpFromTheArchive(t *testing.T) {
	for absent := range 3 { // One of them is the leader.
		bubble(t, 3, 1, func(c *cluster) {
			c.archiveBytes = 1 << 30
			c.leaveBehind(absent)
			c.wantTransfers(absent, 0)
			c.await("the space to come back", func() bool { return c.archived(a)+c.archived(b)+c.archived(cc) == 0 })
			for m, disk := range c.disks {
				if names, err := disk.List(archiveOf(m)); err != nil || len(names) > 0 {
					t.Errorf("%s still has %v (%v)", c.names[m], names, err)
				}
			}
		})
	}
}

func TestTheArchiveOutlastsRestartsAndLeaders(t *testing.T) {
	bubble(t, 5, 1, func(c *cluster) {
		c.archiveBytes = 1 << 30
		c.leaveBehind(4)
		for m := range 4 {
			c.crash(m)
			c.fill(0, 10, 1<<10)
			c.start(m)
			c.awaitHealthy(m)
		}
		c.wantTransfers(4, 0)
	})
}

func TestNothingIsArchivedWhileAllAreCurrent(t *testing.T) {
	bubble(t, 3, 1, func(c *cluster) {
		c.archiveBytes = 1 << 30
		c.up()
		for range 100 {
			c.fill(0, 1, 200)
			time.Sleep(tickEvery)
			if bytes := c.archived(a) + c.archived(b) + c.archived(cc); bytes > 0 {
				t.Fatalf("%d bytes are archived", bytes)
			}
		}
	})
}

func TestAnArchiveThatOverflowsGivesWayToAStateTransfer(t *testing.T) {
	bubble(t, 3, 1, func(c *cluster) {
		const limit = 40 << 10 // The commands compress well.
		c.archiveBytes = limit
		c.leaveBehind(cc)
		if bytes := c.archived(a); bytes == 0 || bytes > limit {
			t.Errorf("the archive has %d bytes", bytes)
		}
		c.wantTransfers(cc, 1)
	})
}

func TestRotInTheArchiveGivesWayToAStateTransfer(t *testing.T) {
	bubble(t, 3, 1, func(c *cluster) {
		c.archiveBytes = 1 << 30
		c.leaveBehind(cc)
		for m, disk := range c.disks[:cc] {
			names, _ := disk.List(archiveOf(m))
			for _, name := range names {
				file, err := disk.OpenReadWrite(archiveOf(m)+name, "")
				if err != nil {
					t.Fatal(err)
				}
				_, _ = file.WriteAt([]byte(strings.Repeat("?", 4)), 40)
				_ = file.Close()
			}
		}
		c.wantTransfers(cc, 1)
	})
}

// This is TestRandomFaults with a log so short that most absences need the archive.
func TestRandomFaultsWithAnArchive(t *testing.T) {
	for seed := *firstSeed; seed < *firstSeed+(*seeds+1)/2; seed++ {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			t.Parallel()
			seededBubble(t, seed, 3+2*int(seed%2), 2, func(c *cluster) {
				c.keepLogBytes, c.archiveBytes = 200, 16<<10<<(seed%3*4)
				c.torment(seed)
			})
		})
	}
}

func TestAReplayGoesAtTheSpeedOfASlowLink(t *testing.T) {
	bubble(t, 3, 1, func(c *cluster) {
		const calls, each = 5, 20 * time.Second
		c.archiveBytes = 1 << 30
		c.up()
		c.commit(0, "first")
		time.Sleep(time.Second)
		c.crash(cc)
		c.fillWithNoise(4*calls, replayBytes/4)
		c.await("truncation", func() bool { return c.status(a).Groups[0].LogBytes < replayBytes })
		c.net.Throttle(c.names[cc], replayBytes/int(each/time.Second))
		c.start(cc)
		time.Sleep(calls * each * 3 / 2)
		if got, loads := len(c.commands(cc, 0)), c.node(cc).ledgers[0].loads; got <= 4*calls || loads != 1 {
			t.Fatalf("it has %d of %d commands, and has loaded %d states", got, 4*calls+1, loads)
		}
		c.verify(c.all()...)
	})
}
