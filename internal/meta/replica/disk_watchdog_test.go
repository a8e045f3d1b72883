package replica

import (
	"context"
	"errors"
	"fmt"
	"path"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/realmfs/realmfs/internal/wire/pb"
)

// onDisk calls a function before each call to a member's disk.
func (c *cluster) onDisk(inject func(m int, op errorfs.Op) error) {
	c.adjust = func(m int, config *Config) {
		config.FS = errorfs.Wrap(config.FS, errorfs.InjectorFunc(func(op errorfs.Op) error { return inject(m, op) }))
	}
}

// hangs lets a test make one read of a member's disk wait until it calls mend.
func (c *cluster) hangs() (hang func(m int) (mend func())) {
	gates := make([]atomic.Pointer[chan struct{}], len(c.names))
	c.onDisk(func(m int, op errorfs.Op) error {
		if op.Kind == errorfs.OpFileRead && strings.HasSuffix(op.Path, identityFile) {
			if gate := gates[m].Swap(nil); gate != nil {
				<-*gate
			}
		}
		return nil
	})
	return func(m int) func() {
		gate, disk := make(chan struct{}), c.node(m).disk
		gates[m].Store(&gate)
		go disk.readFile(identityFile)
		return func() { close(gate) }
	}
}

func TestALeaderWhoseDiskHangsHandsOverUntilItAnswers(t *testing.T) {
	bubble(t, 3, 1, func(c *cluster) {
		hang := c.hangs()
		c.up()
		time.Sleep(10 * time.Second)
		mend := hang(a)
		time.Sleep(hangAfter + 2*time.Second)
		for range 100 {
			if c.leads(a) || !c.status(a).Hung {
				c.t.Error("A leads, or does not say that its disk hangs")
				break
			}
			time.Sleep(time.Second)
		}
		mend()
		c.await("the group's return", func() bool { return c.leads(a) && !c.status(a).Hung })
		c.verify(c.all()...)
	})
}

func TestAHungLeaderHandsOverToOneThatOnlyLimps(t *testing.T) {
	bubble(t, 3, 1, func(c *cluster) {
		hang := c.hangs()
		c.up()
		time.Sleep(10 * time.Second)
		defer hang(a)()
		defer hang(b)()
		for range 100 {
			c.inLoop(cc, func(g *Group) { g.host.lost = maxLost })
			time.Sleep(tickEvery)
		}
		if !c.leads(cc) {
			c.t.Error("the only member whose disk answers does not lead")
		}
	})
}

func TestALeaderWhoseLoopWaitsForTheDiskSendsCallersAway(t *testing.T) {
	bubble(t, 3, 1, func(c *cluster) {
		var hung atomic.Bool
		mended := make(chan struct{})
		defer close(mended)
		c.onDisk(func(m int, _ errorfs.Op) error {
			if m == a && hung.Load() {
				<-mended
			}
			return nil
		})
		c.up()
		time.Sleep(10 * time.Second)
		h := c.node(a).Host
		hung.Store(true)
		go h.report(func() { _, _ = h.disk.readFile(identityFile) })
		time.Sleep(hangAfter + 2*watchEvery)
		if c.leads(a) || !c.leads(b) && !c.leads(cc) {
			c.t.Error("A still calls itself the leader, or nobody else does")
		}
	})
}

func TestSlowDisksEverywhereDoNotPassAGroupRound(t *testing.T) {
	bubble(t, 3, 1, func(c *cluster) {
		hang := c.hangs()
		c.up()
		var term uint64
		for round := range 4 {
			for _, m := range c.all() {
				mend := hang(m)
				time.Sleep(hangAfter + 2*time.Second)
				mend()
			}
			if now := c.status(a).Groups[0].Term; round > 0 && now != term {
				c.t.Errorf("the term went from %d to %d", term, now)
			} else {
				term = now
			}
		}
	})
}

// badBlock fails reads of some of C's files, as long as it has not set them aside.
type badBlock struct {
	pattern atomic.Pointer[string]
	left    atomic.Int64 // How many more reads fail.
	gone    atomic.Bool  // Nor can the damage be recorded.
}

func (c *cluster) withBadBlock() *badBlock {
	bad := &badBlock{}
	c.onDisk(func(m int, op errorfs.Op) error {
		if m != cc {
			return nil
		}
		pattern, reads := bad.pattern.Load(), op.Kind == errorfs.OpFileRead || op.Kind == errorfs.OpFileReadAt
		if op.Kind == errorfs.OpRename && op.Path == "/data/meta/raft" {
			bad.pattern.Store(nil)
		}
		if pattern != nil && reads {
			if matches, _ := path.Match("/data/meta/raft/"+*pattern, op.Path); matches && bad.left.Add(-1) >= 0 {
				return syscall.EIO
			}
		}
		if bad.gone.Load() && op.Kind == errorfs.OpCreate && strings.Contains(op.Path, unreadableFile) {
			return syscall.EIO
		}
		return nil
	})
	c.up()
	c.fill(0, 100, 100)
	time.Sleep(3 * restAfter)
	return bad
}

func (b *badBlock) spoil(pattern string, reads int64) {
	b.left.Store(reads)
	b.pattern.Store(&pattern)
}

func (c *cluster) readState(m int) (err error) {
	n := c.node(m)
	n.groups[0].View(func(state pebble.Reader) { _, err = n.ledgers[0].read(state) })
	return err
}

func TestAMemberThatStartsOnABadBlockRefillsItself(t *testing.T) {
	for _, pattern := range []string{"identity", "synced", "log/*.log", "log/MANIFEST*", "state/MANIFEST*", "state/*.sst"} {
		t.Run(pattern, func(t *testing.T) {
			bubble(t, 3, 1, func(c *cluster) {
				bad := c.withBadBlock()
				c.crash(cc)
				bad.spoil(pattern, 1<<40)
				c.start(cc)
				if c.verify(c.all()...); !c.setAside(cc) {
					c.t.Error("C has kept its data")
				}
			})
		})
	}
}

func TestAMemberThatMeetsABadBlockRefillsItself(t *testing.T) {
	bubble(t, 3, 1, func(c *cluster) {
		c.withBadBlock().spoil("state/*.sst", 1<<40)
		if c.readState(cc) == nil {
			c.t.Fatal("the block was not read")
		}
		if n := c.node(cc); !errors.Is(context.Cause(n.life), ErrDamaged) {
			c.t.Fatalf("C has stopped with %v", context.Cause(n.life))
		}
		c.replaceDisk(cc, c.copyDisk(cc))
		if c.verify(c.all()...); !c.setAside(cc) {
			c.t.Error("C has kept its data")
		}
	})
}

func TestOneFailedReadIsNoDamage(t *testing.T) {
	bubble(t, 3, 1, func(c *cluster) {
		bad := c.withBadBlock()
		bad.spoil("state/*.sst", 1)
		if err := c.readState(cc); err != nil || bad.left.Load() > 0 {
			c.t.Fatalf("the read gave %v, with %d failures to come", err, bad.left.Load())
		}
		c.verify(c.all()...)
	})
}

func TestADiskThatWasUnpluggedKeepsItsData(t *testing.T) {
	bubble(t, 3, 1, func(c *cluster) {
		bad := c.withBadBlock()
		bad.gone.Store(true)
		bad.spoil("state/*.sst", 1<<40)
		if c.readState(cc) == nil {
			c.t.Fatal("the block was not read")
		}
		c.crash(cc)
		bad.left.Store(0)
		c.start(cc)
		if c.verify(c.all()...); c.setAside(cc) {
			c.t.Error("C has given up its data")
		}
	})
}

// The scrub's finds wait until the others can do without this member.
func TestTheScrubTakesABadBlockForRot(t *testing.T) {
	for _, pattern := range []string{"identity", "state/*.sst"} {
		bubble(t, 3, 1, func(c *cluster) {
			bad := c.withBadBlock()
			c.crash(a)
			bad.spoil(pattern, 1<<40)
			if _, err := Scrub.Call(c.t.Context(), c.client, "C", &pb.Empty{}); err == nil || c.status(cc).Rot == "" {
				c.t.Errorf("the bad block in %s was not found: %v", pattern, err)
			}
		})
	}
}

// failingReads returns, for each member, whether its disk refuses all reads of files.
func (c *cluster) failingReads() []atomic.Bool {
	failing := make([]atomic.Bool, len(c.names))
	c.onDisk(func(m int, op errorfs.Op) error {
		if failing[m].Load() && (op.Kind == errorfs.OpFileRead || op.Kind == errorfs.OpFileReadAt) {
			return syscall.EIO
		}
		return nil
	})
	c.up()
	c.fill(0, 100, 100)
	c.awaitEqualLogs()
	time.Sleep(3 * restAfter)
	return failing
}

func TestDisksThatRefuseReadsTogetherKeepTheCrewsData(t *testing.T) {
	for name, victims := range map[string][]int{"two": {a, b}, "all": {a, b, cc}} {
		for _, lasting := range []bool{false, true} {
			t.Run(fmt.Sprint(name, ", through a start: ", lasting), func(t *testing.T) {
				bubble(t, 3, 1, func(c *cluster) {
					failing := c.failingReads()
					for _, m := range victims {
						if err := c.node(m).flush(c.t.Context(), c.node(m).groups...); err != nil {
							c.t.Fatal(err)
						}
						failing[m].Store(true)
						if c.readState(m) == nil {
							c.t.Fatal("no block was read")
						}
					}
					c.crash(victims...)
					for _, m := range victims {
						if lasting {
							config, _ := c.config(m)
							if h, err := Open(config); err == nil {
								c.t.Errorf("%s has started empty (closing it: %v)", c.names[m], h.Close())
							}
						}
						failing[m].Store(false)
					}
					c.start(victims...)
					c.verify(c.all()...)
				})
			})
		}
	}
}

// The others cannot recover until it answers, so it must not wait for that.
func TestABadBlockDoesNotStopAColdStart(t *testing.T) {
	bubble(t, 3, 1, func(c *cluster) {
		bad := c.withBadBlock()
		c.crash(c.all()...)
		bad.spoil("state/MANIFEST*", 1<<40)
		c.start(c.all()...)
		c.verify(c.all()...)
	})
}

func TestMembersOutlastALackOfDescriptors(t *testing.T) {
	bubble(t, 3, 1, func(c *cluster) {
		var lacking atomic.Bool
		c.onDisk(func(_ int, op errorfs.Op) error {
			if lacking.Load() && (op.Kind == errorfs.OpCreate || op.Kind == errorfs.OpOpen || op.Kind == errorfs.OpOpenDir) {
				return syscall.EMFILE
			}
			return nil
		})
		c.up()
		lacking.Store(true)
		time.AfterFunc(20*time.Second, func() { lacking.Store(false) })
		c.fill(0, 100, 1000)
		time.Sleep(30 * time.Second)
		c.verify(c.all()...)
	})
}
