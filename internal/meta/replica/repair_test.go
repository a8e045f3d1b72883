package replica

import (
	"errors"
	"log/slog"
	"path"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/realmfs/realmfs/internal/process/durable"
	"github.com/realmfs/realmfs/internal/wire/pb"
)

// rot flips a byte in each of a member's files that a pattern matches.
func (c *cluster) rot(m int, pattern string, at float64) {
	c.t.Helper()
	flipped := false
	for _, name := range files(c.t, c.disks[m], "/data/meta/raft") {
		if matches, _ := path.Match("/data/meta/raft/"+pattern, name); matches {
			flipped = flipByte(c.t, c.disks[m], name, at) || flipped
		}
	}
	if !flipped {
		c.t.Fatalf("%s has no %s", c.names[m], pattern)
	}
}

func (c *cluster) setAside(m int) bool {
	_, err := c.disks[m].Stat("/data/meta/damaged-1")
	return err == nil
}

func (c *cluster) keepWholeLogs() {
	c.adjust = func(_ int, config *Config) { config.KeepLogBytes = 0 }
}

func TestR15TwoRottenLogsDoNotAgreeOnAShorterOne(t *testing.T) {
	for name, test := range map[string]struct {
		rest time.Duration
		harm func(c *cluster, m int)
	}{
		"in the middle":  {0, func(c *cluster, m int) { c.rot(m, "log/*.log", 0.6) }},
		"the last write": {3 * restAfter, func(c *cluster, m int) { c.rot(m, "log/*.log", 0.999) }},
		// Rot in the manifest can do this, though it mostly leaves plainer traces.
		"a lost table": {0, func(c *cluster, m int) {
			db, err := pebble.Open("/data/meta/raft/log", &pebble.Options{FS: c.disks[m], Logger: durable.Logger{Log: slog.New(slog.DiscardHandler)}})
			if err != nil {
				c.t.Fatal(err)
			}
			log := groupLog{}
			if err := errors.Join(db.DeleteRange(log.key(10), log.key(100), pebble.Sync), db.Close()); err != nil {
				c.t.Fatal(err)
			}
		}},
	} {
		t.Run(name, func(t *testing.T) {
			bubble(t, 3, 1, func(c *cluster) {
				c.keepWholeLogs()
				c.up()
				c.cut([]int{cc}, []int{a, b})
				c.fill(0, 20, 100)
				time.Sleep(test.rest)
				c.crash(c.all()...)
				c.net.Heal()
				test.harm(c, a)
				test.harm(c, b)
				c.start(c.all()...)
				c.expectWaiting(a, "2 of the 3 meta nodes have lost their data")
			})
		})
	}
}

func TestTornWriteIsNoDamage(t *testing.T) {
	bubble(t, 3, 1, func(c *cluster) {
		c.keepWholeLogs()
		c.up()
		c.fill(0, 5, 1000)
		c.crash(a)
		c.rot(a, "log/*.log", 0.95) // Its stamp is whole, and what comes before that is not.
		c.start(a)
		if c.verify(c.all()...); c.setAside(a) {
			c.t.Error("A has given up its data")
		}
	})
}

func TestScrubMendsTheLogFromMemory(t *testing.T) {
	bubble(t, 3, 1, func(c *cluster) {
		c.keepWholeLogs()
		c.up()
		c.cut([]int{cc}, []int{a, b})
		c.fill(0, 20, 100)
		c.rot(a, "log/*.log", 0.5)
		c.rot(b, "log/*.log", 0.5)
		for _, m := range []int{a, b} {
			if _, err := Scrub.Call(c.t.Context(), c.client, c.names[m], &pb.Empty{}); err != nil {
				c.t.Fatal(err)
			}
		}
		c.crash(c.all()...)
		c.net.Heal()
		c.up()
		c.verify(c.all()...)
	})
}

func TestScrubFindsRotInEveryFile(t *testing.T) {
	for _, pattern := range []string{"identity", "synced", "*/OPTIONS*", "log/MANIFEST*", "state/MANIFEST*", "log/*.sst", "state/*.sst"} {
		bubble(t, 1, 1, func(c *cluster) {
			c.up()
			c.fill(0, 100, 100)
			c.replaceDisk(a, c.copyDisk(a))
			c.fill(0, 100, 100)
			time.Sleep(3 * restAfter)
			if _, err := Scrub.Call(c.t.Context(), c.client, "A", &pb.Empty{}); err != nil {
				c.t.Fatal(err)
			}
			c.rot(a, pattern, 0.1)
			if _, err := Scrub.Call(c.t.Context(), c.client, "A", &pb.Empty{}); err == nil || !strings.Contains(c.status(a).Rot, "rotted") {
				c.t.Errorf("rot in %s was not found: %v", pattern, err)
			}
		})
	}
}

func TestRottenMembersMakeWayInTurnAndOnlyWhenTheyCanRecover(t *testing.T) {
	bubble(t, 3, 1, func(c *cluster) {
		c.up()
		c.crash(cc)
		c.fill(0, 100, 100)
		c.rot(a, "*/MANIFEST*", 0.5)
		c.rot(b, "*/MANIFEST*", 0.5)
		time.Sleep(scrubEvery + 5*makeWayAfter)
		if c.status(a).Rot == "" || c.status(b).Rot == "" {
			c.t.Fatal("the scrub has found nothing")
		}
		c.commit(0, "still possible")
		c.start(cc)
		for _, m := range []int{a, b} {
			if <-c.node(m).ended; !errors.Is(c.node(m).err, ErrDamaged) {
				c.t.Fatalf("%s stopped with %v", c.names[m], c.node(m).err)
			}
			c.replaceDisk(m, c.copyDisk(m))
			if !c.setAside(m) {
				c.t.Errorf("%s has kept its data", c.names[m])
			}
		}
		c.verify(c.all()...)
	})
}

// Whoever meets rot in the state goes on to panic, so none may return early.
func TestNobodyPassesDamageBeforeItIsRecorded(t *testing.T) {
	bubble(t, 1, 1, func(c *cluster) {
		c.adjust = func(_ int, config *Config) {
			config.FS = errorfs.Wrap(config.FS, errorfs.InjectorFunc(func(op errorfs.Op) error {
				if op.Kind == errorfs.OpCreate && strings.Contains(op.Path, damagedFile) {
					time.Sleep(time.Second)
				}
				return nil
			}))
		}
		c.up()
		disk := c.node(a).disk
		var readers sync.WaitGroup
		for range 2 {
			readers.Go(func() {
				_ = disk.condemn("rot")
				if _, err := disk.readFile(damagedFile); err != nil {
					c.t.Error(err)
				}
			})
		}
		readers.Wait()
	})
}

// A leader that sent its state to the first to make way would meet its own rot.
func TestTheSoundMemberLeadsBeforeRottenOnesMakeWay(t *testing.T) {
	bubble(t, 3, 1, func(c *cluster) {
		c.up()
		c.fill(0, 10, 100)
		time.Sleep(time.Minute)
		for _, m := range []int{b, a} {
			c.rot(m, "*/MANIFEST*", 0.5)
			if _, err := Scrub.Call(c.t.Context(), c.client, c.names[m], &pb.Empty{}); err == nil {
				c.t.Fatal("the scrub has found nothing")
			}
		}
		if <-c.node(a).ended; !c.leads(cc) {
			c.t.Error("A has made way, and C does not lead")
		}
	})
}
