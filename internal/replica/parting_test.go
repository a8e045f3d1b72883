package replica

import (
	"context"
	"fmt"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/realmfs/realmfs/internal/lab/known"
	"github.com/realmfs/realmfs/internal/lab/sim/simnet"
	"github.com/realmfs/realmfs/internal/wire/pb"
)

// stopCleanly does what a meta node does on SIGTERM.
func (c *cluster) stopCleanly(m int) {
	n := c.node(m)
	if n == nil {
		return
	}
	ctx, cancel := context.WithTimeout(c.t.Context(), 2*time.Second)
	defer cancel()
	n.HandOver(ctx)
	n.stop(errStopped)
	<-n.ended
	c.crash(m)
}

// outliveA has B and C commit without A.
func (c *cluster) outliveA() {
	c.crash(a)
	time.Sleep(2 * time.Second)
	c.fill(0, 5, 10)
}

func TestR15TwoOfThreeRestartInTurnWithoutTheThird(t *testing.T) {
	bubble(t, 3, 2, func(c *cluster) {
		c.up()
		c.outliveA()
		for _, m := range []int{b, cc, b} {
			c.stopCleanly(m)
			c.start(m)
			c.verify(b, cc)
		}
		c.start(a)
		c.verify(c.all()...)
	})
}

func TestR15WordOfWhatOnlyTheSilentMemberHoldsMeansWaiting(t *testing.T) {
	bubble(t, 3, 1, func(c *cluster) {
		c.up()
		old := c.copyDisk(b)
		c.net.SetHook(func(call simnet.Call) simnet.Fate {
			return simnet.Fate{DropRequest: call.To == "C" && carries(call, raftpb.MsgApp)}
		})
		c.commit(0, "on A and B only")
		c.crash(a)
		time.Sleep(5 * time.Second)
		c.stopCleanly(b)
		c.inLoop(cc, func(g *Group) {
			if g.host.linkTo(b).parting == nil {
				c.t.Error("B has left no word")
			}
		})
		c.net.SetHook(nil)
		c.replaceDisk(b, old)
		c.expectWaiting(b, "an answer from A", "force")
		c.start(a)
		c.verify(c.all()...)
	})
}

// B stops, starts, and commits with A alone. Its next run is on the disk of the first stop, and finds only C.
func TestR15WordOfAnEarlierRunDoesNotCount(t *testing.T) {
	bubble(t, 3, 1, func(c *cluster) {
		c.up()
		c.outliveA()
		var word atomic.Pointer[simnet.Call]
		c.net.SetHook(func(call simnet.Call) simnet.Fate {
			if request := (&pb.PollRequest{}); call.Request.Method == sendPoll.ID &&
				proto.Unmarshal(call.Request.Message, request) == nil && len(request.Parting) > 0 {
				word.Store(&call)
			}
			return simnet.Fate{}
		})
		c.stopCleanly(b)
		old := c.copyDisk(b)
		c.start(a, b)
		c.verify(c.all()...)
		c.awaitEqualLogs()
		c.cut([]int{cc}, []int{a, b})
		c.commit(0, "on A and B only")
		c.crash(a, b)
		c.net.Heal()
		for _, late := range []bool{false, true} {
			c.replaceDisk(b, old.CrashClone(vfs.CrashCloneCfg{}))
			if late { // The word comes once more, and so to a run that has not asked yet.
				c.crash(b)
				if _, err := c.net.Replay(c.t.Context(), *word.Load()); err != nil {
					c.t.Fatal(err)
				}
				c.start(b)
			}
			c.expectWaiting(b, "an answer from A")
		}
		c.start(a)
		c.verify(c.all()...)
	})
}

func TestR15WordDoesNotOutliveItsKeeper(t *testing.T) {
	bubble(t, 3, 1, func(c *cluster) {
		c.up()
		c.outliveA()
		c.stopCleanly(b)
		c.crash(cc)
		c.start(b, cc)
		c.expectWaiting(b, "an answer from A")
	})
}

// As TestRandomFaults, but members are also stopped cleanly, and come back on any disk.
func TestRandomFaultsAndCleanStops(t *testing.T) {
	for seed := *firstSeed; seed < *firstSeed+*seeds; seed++ {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			t.Parallel()
			seededBubble(t, seed, 3, 2, func(c *cluster) {
				c.torment(seed, func(f *faults) {
					if f.random.IntN(2) == 0 {
						f.inject()
						return
					}
					m := f.random.IntN(3)
					if f.stopCleanly(m); f.random.IntN(2) == 0 {
						f.forget(m)
					}
					if f.node(m) == nil {
						f.start(m)
					}
				})
			})
		})
	}
}

// The keeper is cut off, and an operator abandons it. Its word must not bring back the era that has ended.
func TestR15WordWithAnAbandonedKeeperDoesNotCount(t *testing.T) {
	for _, disk := range []string{"old", "empty"} {
		t.Run(disk, func(t *testing.T) {
			bubble(t, 3, 1, func(c *cluster) {
				c.up()
				var old *vfs.MemFS
				if disk == "old" {
					old = c.copyDisk(b)
				}
				c.abandonTheKeeper(func() {})
				c.replaceDisk(b, old)
				c.expectWaiting(b, "an answer from C")
			})
		})
	}
}

func TestR15ACopyOfTheStoppedDiskDoesNotUndoAForcedRecovery(t *testing.T) {
	known.Bug(t, "raft-backup-meets-abandoned-meta", func(t *testing.T) {
		bubble(t, 3, 1, func(c *cluster) {
			c.up()
			var backup *vfs.MemFS
			c.abandonTheKeeper(func() { backup = c.copyDisk(b) })
			c.replaceDisk(b, backup)
			c.expectWaiting(b, "an answer from C")
		})
	})
}

// abandonTheKeeper leaves A with B's word. B and C then go on in a new era, and die as A comes back.
func (c *cluster) abandonTheKeeper(whileStopped func()) {
	c.commit(0, "everywhere")
	c.awaitEqualLogs()
	c.crash(cc)
	time.Sleep(2 * time.Second)
	c.stopCleanly(b)
	whileStopped()
	c.cut([]int{a}, []int{b, cc})
	c.start(b, cc)
	c.mustForce(b)
	c.verify(b, cc)
	c.crash(b, cc)
	c.net.Heal()
}
