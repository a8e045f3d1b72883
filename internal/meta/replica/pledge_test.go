package replica

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/realmfs/realmfs/internal/lab/sim/simnet"
	"github.com/realmfs/realmfs/internal/wire"
	"github.com/realmfs/realmfs/internal/wire/pb"
)

// reseating stands for a command that changes the roster.
const reseating = "reseat"

func (*ledger) Roster() *pb.Cluster             { return nil }
func (*ledger) ChangesRoster(entry []byte) bool { return string(entry) == reseating }

var arbiters = []string{"X", "Y", "Z"}

// withArbiters has the members make pledges. It returns what restarts an arbiter.
func (c *cluster) withArbiters() (restart func(name string)) {
	adjust := c.adjust
	c.adjust = func(m int, config *Config) {
		if config.Arbiters = func(context.Context, string) []string { return arbiters }; adjust != nil {
			adjust(m, config)
		}
	}
	restart = func(name string) {
		c.net.Node(name)
		c.net.Kill(name, simnet.Silent)
		node := wire.NewNode(c.net.Node(name))
		node.ServeToken()
		if _, err := node.Listen(name); err != nil {
			c.t.Fatal(err)
		}
	}
	for _, name := range arbiters {
		restart(name)
	}
	return restart
}

func (c *cluster) keeps(keeper, maker int) (kept bool) {
	c.inLoop(keeper, func(g *Group) { kept = g.host.linkTo(member(maker)).kept.pledge != nil })
	return kept
}

func (c *cluster) isBound(m int) (bound bool) {
	c.inLoop(m, func(g *Group) { bound = g.host.bond != nil })
	return bound
}

func (c *cluster) awaitPledges() {
	c.t.Helper()
	c.await("the pledges of B and C", func() bool { return c.keeps(b, cc) && c.keeps(cc, b) })
}

// besideDeadA runs a test once A has died, and B and C have pledged to each other. Old is a copy of B's disk from before.
func besideDeadA(t *testing.T, test func(c *cluster, old *vfs.MemFS, restartArbiter func(string))) {
	bubble(t, 3, 1, func(c *cluster) {
		restartArbiter := c.withArbiters()
		c.up()
		c.commit(0, "everywhere")
		old := c.copyDisk(b)
		c.crash(a)
		c.awaitPledges()
		c.commit(0, "on B and C")
		test(c, old, restartArbiter)
	})
}

func TestMembersRestartInTurnBesideADeadOne(t *testing.T) {
	besideDeadA(t, func(c *cluster, old *vfs.MemFS, restartArbiter func(string)) {
		for _, m := range []int{b, b, cc, b, cc} {
			c.crash(m)
			c.start(m)
			c.verify(b, cc)
			c.awaitPledges()
		}
		restartArbiter("X")
		time.Sleep(10 * time.Second) // They pledge anew.
		c.replaceDisk(b, old)
		c.verify(b, cc)
		c.start(a)
		c.verify(a, b, cc)
		c.await("the end of the bonds", func() bool { return !c.isBound(b) && !c.isBound(cc) })
	})
}

func TestAnArbiterFreesAMemberWhoseKeeperHasDied(t *testing.T) {
	besideDeadA(t, func(c *cluster, _ *vfs.MemFS, _ func(string)) {
		c.start(a)
		c.verify(a, b, cc)
		c.cut([]int{a}, []int{b, cc})
		c.awaitPledges()
		c.crash(cc)
		c.net.Heal()
		c.net.Partition(arbiters[1:], c.names)
		c.verify(a, b)
	})
}

// Each story lets B commit with A behind the back of C, which had a pledge of B. Then B forgets that, and can reach only C.
func TestR15APledgeThatWasTakenBackDoesNotCount(t *testing.T) {
	stories := map[string]func(c *cluster){
		"at one arbiter": func(c *cluster) {
			c.net.Partition(arbiters[1:], c.names)
		},
		"by a run that inherited it": func(c *cluster) {
			c.cut([]int{a}, []int{b, cc})
			c.replaceDisk(b, c.copyDisk(b))
			c.awaitHealthy(b, cc)
			c.net.Heal()
		},
		"by a run that heard from both": func(c *cluster) {
			c.net.Partition(arbiters, c.names)
			c.replaceDisk(b, c.copyDisk(b))
			c.awaitHealthy(b)
		},
	}
	for name, story := range stories {
		t.Run(name, func(t *testing.T) {
			bubble(t, 3, 1, func(c *cluster) {
				c.withArbiters()
				c.up()
				c.cut([]int{a}, []int{b, cc})
				c.awaitPledges()
				old := c.copyDisk(b)
				c.net.Heal()
				story(c)
				c.forgetBehindC(old)
			})
		})
	}
}

// forgetBehindC has A and B commit without C. B then starts on an old disk beside C, and must wait for A.
func (c *cluster) forgetBehindC(old *vfs.MemFS) {
	c.t.Helper()
	c.cut([]int{cc}, []int{a, b})
	c.commit(0, "on A and B alone")
	c.crash(b)
	c.net.Heal()
	c.cut([]int{a}, []int{b, cc})
	c.replaceDisk(b, old)
	c.expectWaiting(b, "an answer from A")
	c.net.Isolate("X") // It may be the only arbiter that knows.
	c.expectWaiting(b, "an answer from A")
	c.net.Heal()
	c.verify(a, b, cc)
}

func TestR15APledgeThatArrivesLateDoesNotCount(t *testing.T) {
	for _, restarts := range []bool{false, true} {
		bubble(t, 3, 1, func(c *cluster) {
			c.withArbiters()
			c.up()
			var late atomic.Pointer[simnet.Call]
			c.net.SetHook(func(call simnet.Call) simnet.Fate {
				held := call.From == "B" && call.Request.Method == givePledge.ID
				if held {
					late.Store(&call)
				}
				return simnet.Fate{DropRequest: held}
			})
			c.cut([]int{a}, []int{b, cc})
			c.await("B's pledge", func() bool { return late.Load() != nil })
			old := c.copyDisk(b)
			c.net.Heal()
			c.net.Partition(arbiters, c.names)
			if restarts {
				c.replaceDisk(b, c.copyDisk(b))
			}
			c.verify(a, b, cc)
			c.await("the end of B's bond", func() bool { return !c.isBound(b) })
			c.net.SetHook(nil)
			_, _ = c.net.Replay(c.t.Context(), *late.Load())
			c.forgetBehindC(old)
		})
	}
}

func TestR15AKeeperThatLagsTakesNoPledge(t *testing.T) {
	bubble(t, 3, 1, func(c *cluster) {
		c.withArbiters()
		c.up()
		old := c.copyDisk(b)
		c.net.SetHook(func(call simnet.Call) simnet.Fate {
			return simnet.Fate{DropRequest: call.To == "C" && carries(call, raftpb.MsgApp)}
		})
		c.commit(0, "on A and B alone")
		c.cut([]int{a}, []int{b, cc})
		time.Sleep(10 * time.Second)
		c.replaceDisk(b, old)
		c.net.SetHook(nil)
		c.expectWaiting(b, "an answer from A")
		c.net.Heal()
		c.verify(a, b, cc)
	})
}

func TestR15ABoundMemberWorksWithNobodyElse(t *testing.T) {
	bubble(t, 3, 1, func(c *cluster) {
		c.withArbiters()
		c.up()
		c.cut([]int{a}, []int{b, cc})
		c.awaitPledges()
		c.net.Heal()
		c.net.Partition([]string{"A", "B"}, append([]string{"C"}, arbiters...))
		c.expectPowerless(a)
		c.expectPowerless(b)
		c.replaceDisk(a, c.copyDisk(a))
		c.expectWaiting(a, "take back a pledge")
		c.net.Heal()
		c.verify(a, b, cc)
	})
}

// C holds the command that gives its seat to D, but does not know that it is committed.
func TestR15AKeeperThatMayHaveLostItsSeatVouchesForNobody(t *testing.T) {
	bubble(t, 4, 1, func(c *cluster) {
		c.withArbiters()
		c.crewOf(3)
		c.cut([]int{a}, []int{b, cc})
		c.awaitPledges()
		c.await("B's lead", func() bool { c.stand(b); return c.leads(b) })
		c.commit(0, "on B and C")
		old := c.copyDisk(b)
		var acknowledged atomic.Bool
		time.Sleep(time.Second)
		c.net.SetHook(func(call simnet.Call) simnet.Fate {
			if call.From == "C" && carries(call, raftpb.MsgAppResp) {
				acknowledged.Store(true)
			}
			return simnet.Fate{DropRequest: call.To == "C" && acknowledged.Load()}
		})
		if err := c.try(b, 0, reseating, time.Second); err != nil {
			c.t.Fatal(err)
		}
		c.crash(b)
		c.net.SetHook(nil)
		c.net.Heal()
		c.cut([]int{cc}, []int{a, b, d})
		c.start(b)
		c.succeed(cc, d)
		c.verify(a, b, d)

		c.crash(b)
		c.net.Heal()
		c.cut([]int{b, cc}, []int{a, d})
		c.replaceDisk(b, old)
		c.expectWaiting(b, "an answer from A")
	})
}

func TestAForcedRecoveryEndsABondThatNobodyElseCan(t *testing.T) {
	besideDeadA(t, func(c *cluster, old *vfs.MemFS, _ func(string)) {
		c.net.SetHook(func(call simnet.Call) simnet.Fate { return simnet.Fate{DropRequest: carries(call, raftpb.MsgApp)} })
		c.replaceDisk(b, old)
		c.await("B's bond", func() bool { return c.isBound(b) })
		c.crash(cc)
		c.net.Partition(arbiters, c.names)
		c.net.SetHook(nil)
		c.start(a)
		time.Sleep(5 * time.Second)
		if _, err := c.force(b, true); err != nil {
			c.t.Fatal(err)
		}
		c.confirmed[0], c.leaders = map[uint64]string{1: "everywhere"}, map[[2]uint64]*Host{}
		c.verify(a, b)
	})
}

// This is TestRandomFaults for a crew that makes pledges, with faults that last long enough for those.
func TestRandomFaultsWithPledges(t *testing.T) {
	for seed := *firstSeed; seed < *firstSeed+*seeds; seed++ {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			t.Parallel()
			seededBubble(t, seed, 3, 1+int(seed%2), func(c *cluster) { c.tormentWithPledges(seed) })
		})
	}
}

func (c *cluster) tormentWithPledges(seed uint64) {
	c.onLogSync(func(int) error {
		time.Sleep(rand.N(2 * time.Millisecond))
		return nil
	})
	f := &pledgeFaults{restartArbiter: c.withArbiters()}
	f.faults = faults{cluster: c, random: rand.New(rand.NewPCG(seed, 0)), amnesiac: -1, backups: make([]*vfs.MemFS, len(c.names))}
	c.up()
	c.net.SetConditions(simnet.Conditions{
		Delay: time.Millisecond, Jitter: 3 * time.Millisecond, Loss: 0.01, Duplicate: 0.03, Late: 0.03, LateBy: 2 * time.Second,
	})
	ctx, stop := context.WithCancel(c.t.Context())
	var clients sync.WaitGroup
	defer clients.Wait()
	defer stop()
	for m := range c.names {
		f.backups[m] = c.copyDisk(m)
		for group := range c.groups {
			clients.Go(func() { c.load(ctx, m, group) })
		}
	}
	for range 30 {
		f.inject()
		time.Sleep(time.Duration(f.random.Int64N(int64(8*time.Second))) >> max(0, f.random.IntN(16)-9))
	}
	c.net.Heal()
	f.startAll()
	c.awaitHealthy(c.all()...)
	stop()
	clients.Wait()
	c.verify(c.all()...)
}

// pledgeFaults keeps changing which member is away, often just as another restarts.
type pledgeFaults struct {
	faults
	restartArbiter func(name string)
}

func (f *pledgeFaults) inject() {
	arbiter := arbiters[f.random.IntN(len(arbiters))]
	switch n := f.random.IntN(10); {
	case n < 2:
		f.faults.inject()
	case n == 2:
		f.restartArbiter(arbiter)
	default:
		order := f.random.Perm(3)
		f.net.Heal()
		f.startAll()
		if n > 3 {
			f.net.Isolate(f.names[order[0]])
		}
		if n == 4 {
			f.net.Partition(slices.DeleteFunc(slices.Clone(arbiters), func(string) bool { return f.random.IntN(3) == 0 }), f.names)
		}
		if f.random.IntN(2) == 0 {
			f.restart(order[1])
		}
	}
}

// restart puts an old disk back, unless some member may still lack what it has lost.
func (f *pledgeFaults) restart(m int) {
	if slices.ContainsFunc(f.all(), func(other int) bool { return f.status(other).Recovering }) {
		return
	}
	f.crash(m)
	disk, latest := f.backups[m], f.copyDisk(m)
	f.amnesiac, f.backups[m] = m, latest
	f.replaceDisk(m, disk)
}
