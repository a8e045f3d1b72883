package replica

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/realmfs/realmfs/internal/lab/sim/simnet"
	"github.com/realmfs/realmfs/internal/meta/replica/scrub"
	"github.com/realmfs/realmfs/internal/process/durable"
	"github.com/realmfs/realmfs/internal/wire"
	"github.com/realmfs/realmfs/internal/wire/pb"
)

func TestCommitAndRestart(t *testing.T) {
	for _, members := range []int{1, 3, 5} {
		t.Run(fmt.Sprint(members), func(t *testing.T) {
			bubble(t, members, 4, func(c *cluster) {
				if took := c.up(); took > 200*time.Millisecond {
					c.t.Errorf("the first start took %v", took)
				}
				for g := range c.groups {
					if leader := c.commit(g, "first"); leader != g%members {
						c.t.Errorf("%d leads group %d", leader, g)
					}
					if err := c.node(g % members).groups[g].Barrier(c.t.Context()); err != nil {
						c.t.Error(err)
					}
					c.fill(g, 20, 10)
				}
				c.crash(c.all()...)
				c.up()
				c.verify(c.all()...)
			})
		})
	}
}

func TestLeaderIsReplacedAndGetsItsGroupBack(t *testing.T) {
	bubble(t, 3, 1, func(c *cluster) {
		c.up()
		for range 10 {
			c.net.Pause("A")
			took := c.await("another leader", func() bool {
				return c.node(1).groups[0].Leading() == nil || c.node(2).groups[0].Leading() == nil
			})
			if took > 1100*time.Millisecond {
				c.t.Errorf("replacing the leader took %v", took)
			}
			c.net.Resume("A")
			c.await("the hand-back", func() bool { return c.commit(0, "x") == 0 })
		}
		c.verify(c.all()...)
	})
}

func TestMembersThatStandAtOnceDoNotSplitTheVote(t *testing.T) {
	bubble(t, 3, 1, func(c *cluster) {
		c.up()
		c.commit(0, "x")
		time.Sleep(time.Second)
		c.net.Pause("A")
		time.Sleep(10 * time.Millisecond) // For its last heartbeat to arrive.
		ticks := func() (n uint64) { c.inLoop(b, func(g *Group) { n = g.host.ticks }); return n }
		for before := ticks(); ticks() == before; { // As with a timeout, B stands as a tick begins.
			time.Sleep(time.Millisecond)
		}
		c.inLoop(b, (*Group).campaign)
		c.inLoop(cc, (*Group).campaign)
		if took := c.await("a leader", func() bool { return c.leads(b) || c.leads(cc) }); took > tickEvery {
			c.t.Errorf("the election took %v", took)
		}
	})
}

func TestDeposedLeaderAnswersNothing(t *testing.T) {
	bubble(t, 3, 1, func(c *cluster) {
		c.up()
		g := c.node(0).groups[0]
		if err, ok := errors.AsType[*wire.Error](c.try(1, 0, "x", time.Second)); !ok || err.Leader != "A" {
			c.t.Errorf("a follower answered %v", err)
		}
		c.cut([]int{0}, []int{1, 2})
		proposed := make(chan error)
		go func() { proposed <- c.try(0, 0, "x", time.Minute) }()
		if err := g.Barrier(c.t.Context()); !wire.Is(err, pb.Failure_NOT_LEADER) {
			c.t.Errorf("Barrier: %v", err)
		}
		if err := <-proposed; !wire.Is(err, pb.Failure_UNAVAILABLE) {
			c.t.Errorf("Propose: %v", err)
		}
	})
}

func TestEndedContextProposesNothing(t *testing.T) {
	bubble(t, 1, 1, func(c *cluster) {
		c.up()
		ctx, cancel := context.WithCancel(c.t.Context())
		cancel()
		for range 20 {
			_, _ = c.node(0).groups[0].Propose(ctx, []byte("late"))
		}
		c.commit(0, "in time")
		if commands := c.commands(0, 0); len(commands) != 1 {
			c.t.Errorf("applied %q", commands)
		}
	})
}

// onLogSync runs a function in each sync of a running member's Raft log. When it
// opens or closes, Pebble syncs with a mutex held, and a sleep there could stop
// the bubble's clock for good.
func (c *cluster) onLogSync(sync func(m int) error) {
	c.adjust = func(m int, config *Config) {
		config.FS = errorfs.Wrap(config.FS, errorfs.InjectorFunc(func(op errorfs.Op) error {
			syncs := op.Kind == errorfs.OpFileSync || op.Kind == errorfs.OpFileSyncData
			if syncs && strings.HasSuffix(op.Path, ".log") && c.node(m) != nil {
				return sync(m)
			}
			return nil
		}))
	}
}

func TestSlowLeaderDiskDelaysNothing(t *testing.T) {
	bubble(t, 3, 1, func(c *cluster) {
		var slow atomic.Bool
		c.onLogSync(func(m int) error {
			if m == 0 && slow.Load() {
				time.Sleep(3 * time.Second)
			}
			return nil
		})
		c.up()
		term := c.status(0).Groups[0].Term
		slow.Store(true)
		for range 50 {
			start := time.Now()
			if err := errors.Join(c.try(0, 0, "x", time.Second), c.node(0).groups[0].Barrier(c.t.Context())); err != nil {
				c.t.Fatal(err)
			}
			if took := time.Since(start); took > 5*time.Millisecond {
				c.t.Fatalf("a commit and a barrier took %v", took)
			}
			time.Sleep(100 * time.Millisecond)
		}
		if now := c.status(0).Groups[0].Term; now != term {
			c.t.Errorf("the term went from %d to %d", term, now)
		}
		slow.Store(false)
		c.crash(c.all()...)
		c.up()
		c.verify(c.all()...)
	})
}

func TestCommitWaitsForAMajorityOfSyncs(t *testing.T) {
	for fast := range 3 {
		bubble(t, 3, 1, func(c *cluster) {
			var slow atomic.Bool
			c.onLogSync(func(m int) error {
				if m != fast && slow.Load() {
					time.Sleep(time.Second)
				}
				return nil
			})
			c.up()
			c.commit(0, "x")
			slow.Store(true)
			if c.try(0, 0, "y", 900*time.Millisecond) == nil {
				c.t.Errorf("a command was confirmed that only %s had synced", c.names[fast])
			}
			slow.Store(false)
			c.verify(c.all()...)
		})
	}
}

func TestElectionOutlastsSlowDisks(t *testing.T) {
	bubble(t, 3, 1, func(c *cluster) {
		var slow atomic.Bool
		c.onLogSync(func(m int) error {
			if slow.Load() {
				time.Sleep(time.Duration(m) * time.Second)
			}
			return nil
		})
		c.up()
		slow.Store(true)
		c.crash(0)
		c.await("a commit", func() bool { return c.try(1, 0, "x", 9*time.Second) == nil || c.try(2, 0, "x", 9*time.Second) == nil })
		slow.Store(false)
		time.Sleep(5 * time.Second)
	})
}

func TestFailedSyncStopsTheMember(t *testing.T) {
	bubble(t, 1, 1, func(c *cluster) {
		var fail atomic.Bool
		c.onLogSync(func(int) error {
			if fail.Swap(false) {
				return syscall.EIO
			}
			return nil
		})
		c.up()
		c.commit(0, "before")
		fail.Store(true)
		if c.try(0, 0, "x", time.Second) == nil {
			c.t.Error("a command was confirmed without a sync")
		}
		if <-c.node(0).ended; !errors.Is(c.node(0).err, syscall.EIO) {
			c.t.Errorf("Run returned %v", c.node(0).err)
		}
	})
}

func TestOpenRefusesWhatIsNotItsOwn(t *testing.T) {
	bubble(t, 3, 2, func(c *cluster) {
		refuses := func(want string, change func(*Config)) {
			c.t.Helper()
			config, _ := c.config(0)
			change(&config)
			if _, err := Open(config); err == nil || !strings.Contains(err.Error(), want) {
				c.t.Errorf("want an error with %q, got %v", want, err)
			}
		}
		c.up()
		c.commit(0, "kept")
		refuses("in use", func(*Config) {})
		c.crash(0)
		refuses("belongs to meta node A, not B", func(config *Config) { config.Self = "B" })
		refuses("list of meta nodes", func(config *Config) { config.Founding = founding(c.t, 2, "A", "B", "X") })
		refuses("1 shards, not 0", func(config *Config) { config.Founding = founding(c.t, 1, c.names...) })
		refuses("format version 99", func(config *Config) {
			config.FS = c.copyDisk(0)
			future := []byte{0, 0, 0, 99, '?'}
			d := &disk{fs: scrub.Wrap(config.FS), dir: config.Dir + "/" + dataDir}
			if err := durable.WriteFile(d.fs, d.dir, identityFile, binary.BigEndian.AppendUint32(future, crc32.ChecksumIEEE(future))); err != nil {
				c.t.Fatal(err)
			}
		})
		c.start(0)
		c.verify(c.all()...)
	})
}

func TestStrangerIsTurnedAway(t *testing.T) {
	bubble(t, 3, 1, func(c *cluster) {
		c.up()
		c.commit(0, "of the first cluster")
		c.crash(c.all()...)
		stranger := c.disks[2]
		for m := range c.disks {
			c.disks[m] = vfs.NewCrashableMem()
		}
		clear(c.confirmed[0])
		clear(c.leaders)
		c.up()
		c.commit(0, "of the second")

		c.replaceDisk(2, stranger)
		if <-c.node(2).ended; !strings.Contains(fmt.Sprint(c.node(2).err), "belongs to cluster") {
			c.t.Errorf("with another cluster's disk: %v", c.node(2).err)
		}
		c.adjust = func(_ int, config *Config) { config.Founding = founding(c.t, 2, c.names...) }
		c.replaceDisk(2, nil)
		if <-c.node(2).ended; !strings.Contains(fmt.Sprint(c.node(2).err), "0 shards, not 1") {
			c.t.Errorf("with another number of shards: %v", c.node(2).err)
		}
		c.verify(0, 1)
	})
}

// Each file of a member is damaged in turn, in several places.
func TestDamageGivesNoWrongAnswer(t *testing.T) {
	bubble(t, 3, 1, func(c *cluster) {
		c.up()
		c.fill(0, 100, 100)
		time.Sleep(time.Second)
		c.fill(0, 10, 100)
		c.crash(2)
		sound, setAside := c.disks[2], 0
		for _, path := range files(c.t, sound, "/data/meta/raft") {
			for _, at := range []float64{0.02, 0.5, 0.98} {
				disk := sound.CrashClone(vfs.CrashCloneCfg{})
				if !flipByte(c.t, disk, path, at) {
					continue
				}
				c.replaceDisk(2, disk)
				c.verify(c.all()...)
				if _, err := disk.Stat("/data/meta/damaged-1"); err == nil {
					setAside++
				}
			}
		}
		if setAside < 6 {
			c.t.Errorf("damage was noticed only %d times", setAside)
		}
	})
}

func TestDamageFoundLaterStopsTheMemberUntilItsNextStart(t *testing.T) {
	bubble(t, 3, 1, func(c *cluster) {
		c.up()
		c.fill(0, 100, 100)
		time.Sleep(time.Second)
		n := c.node(2)
		for _, path := range files(c.t, c.disks[2], "/data/meta/raft/state") {
			if strings.HasSuffix(path, ".sst") {
				flipByte(c.t, c.disks[2], path, 0.02)
			}
		}
		n.groups[0].View(func(state pebble.Reader) {
			if _, err := n.ledgers[0].read(state); err == nil {
				c.t.Fatal("the damage was not noticed")
			}
		})
		if <-n.ended; !errors.Is(n.err, ErrDamaged) {
			c.t.Errorf("Run returned %v", n.err)
		}
		c.crash(2)
		c.start(2)
		c.verify(c.all()...)
	})
}

func files(t *testing.T, disk vfs.FS, dir string) (paths []string) {
	t.Helper()
	names, err := disk.List(dir)
	if err != nil {
		t.Fatal(err)
	}
	for _, name := range names {
		path := dir + "/" + name
		if info, err := disk.Stat(path); err == nil && info.IsDir() {
			paths = append(paths, files(t, disk, path)...)
		} else {
			paths = append(paths, path)
		}
	}
	return paths
}

func flipByte(t *testing.T, disk vfs.FS, path string, at float64) bool {
	t.Helper()
	info, err := disk.Stat(path)
	if err != nil || info.Size() == 0 {
		return false
	}
	file, err := disk.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		t.Fatal(err)
	}
	b, offset := []byte{0}, int64(float64(info.Size())*at)
	_, readErr := file.ReadAt(b, offset)
	_, err = file.WriteAt([]byte{b[0] ^ 0x10}, offset)
	if err := errors.Join(readErr, err, file.Sync(), file.Close()); err != nil {
		t.Fatal(err)
	}
	return true
}

// A follower that wakes from a pause answers all the heartbeats that have piled up.
func TestFloodOfOldAnswersBringsNoFloodOfLog(t *testing.T) {
	bubble(t, 3, 1, func(c *cluster) {
		c.up()
		c.net.Pause("C")
		time.Sleep(time.Second)
		c.fill(0, 20, 1000)
		var sent atomic.Int64
		c.net.SetHook(func(call simnet.Call) simnet.Fate {
			if call.To == "C" {
				sent.Add(int64(len(call.Request.Message)))
			}
			return simnet.Fate{}
		})
		c.inLoop(0, func(g *Group) {
			g.forgetPromises() // Raft now has to probe for the end of C's log.
			g.drain()
		})
		c.fill(0, 1, 10_000)
		for range 1000 {
			c.inLoop(0, func(g *Group) { g.receive(cc, &pb.RaftMessage{Type: int32(raftpb.MsgHeartbeatResp), Term: g.log.term}) })
		}
		time.Sleep(tickEvery)
		if sent.Load() > 200_000 {
			c.t.Errorf("the leader sent %d bytes, and its log has about 30,000", sent.Load())
		}
		c.net.Resume("C")
		c.verify(c.all()...)
	})
}
