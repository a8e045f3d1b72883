package replica

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"sync"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/realmfs/realmfs/internal/lab/sim/simnet"
	"github.com/realmfs/realmfs/internal/level"
	"github.com/realmfs/realmfs/internal/realm"
	"github.com/realmfs/realmfs/internal/wire"
	"github.com/realmfs/realmfs/internal/wire/pb"
)

// unplugged is a running member that has been taken off the network.
type unplugged struct {
	member int
	node   *node
	disk   *vfs.MemFS
	socket *simnet.Node
}

// unplug leaves the member's address to a machine with an empty disk, which is not started.
func (c *cluster) unplug(m int) *unplugged {
	c.mu.Lock()
	defer c.mu.Unlock()
	away := &unplugged{m, c.nodes[m], c.disks[m], c.net.Unplug(c.names[m])}
	c.nodes[m], c.disks[m] = nil, vfs.NewCrashableMem()
	return away
}

// plug ends whatever has the address now.
func (c *cluster) plug(back *unplugged) {
	c.crash(back.member)
	c.mu.Lock()
	defer c.mu.Unlock()
	c.nodes[back.member], c.disks[back.member] = back.node, back.disk
	back.socket.Plug()
}

// restartSuperseded does what package meta does.
func (c *cluster) restartSuperseded() (restarted bool) {
	for m := range c.names {
		if n := c.node(m); n != nil && errors.Is(context.Cause(n.life), ErrSuperseded) {
			c.crash(m)
			c.start(m)
			restarted = true
		}
	}
	return restarted
}

func (c *cluster) upAtLevelThree() {
	c.adjustAlso(func(_ int, config *Config) { config.Founding.Levels = &pb.Levels{Servers: int32(level.Three)} })
	c.up()
}

func (c *cluster) adjustAlso(more func(int, *Config)) {
	earlier := c.adjust
	c.adjust = func(m int, config *Config) {
		if earlier != nil {
			earlier(m, config)
		}
		more(m, config)
	}
}

// expectNoCommit gives some members ten seconds in which they must confirm nothing.
func (c *cluster) expectNoCommit(members ...int) {
	c.t.Helper()
	for range 50 {
		c.restartSuperseded()
		for _, m := range members {
			if c.try(m, 0, "without what was confirmed", 100*time.Millisecond) == nil {
				c.t.Fatalf("%s has committed", c.names[m])
			}
		}
		time.Sleep(200 * time.Millisecond)
	}
}

func TestR15AMemberThatWasOnlyCutOffCatchesUpAfterAStandIn(t *testing.T) {
	for _, seats := range []int{3, 5} {
		for _, original := range []int{a, cc} { // The leader, or a follower.
			t.Run(fmt.Sprint(seats, " seats, member ", original), func(t *testing.T) {
				bubble(t, seats, 1, func(c *cluster) {
					c.upAtLevelThree()
					c.commit(0, "everywhere")
					c.awaitEqualLogs()
					holders, rest := []int{b}, []int{a + cc - original}
					if seats == 5 {
						holders, rest = append(holders, d), append(rest, e)
						c.net.Isolate("E") // It never hears of the stand-in.
					}
					away := c.unplug(original)
					c.start(original)
					c.awaitHealthy(original)
					c.cut(append(holders, original), rest)
					c.commit(0, "with the stand-in")

					c.plug(away)
					c.net.Heal()
					c.cut(holders, append(rest, original))
					c.expectNoCommit(append(rest, original)...)
					c.net.Heal()
					c.verify(c.all()...)
				})
			})
		}
	}
}

// The others restart, and have only their disks to tell them which of the two came later.
func TestR15WhoHadASeatLastIsRememberedThroughRestarts(t *testing.T) {
	bubble(t, 3, 1, func(c *cluster) {
		c.upAtLevelThree()
		original := c.unplug(a)
		c.start(a)
		c.verify(c.all()...)
		standIn := c.unplug(a)
		c.crash(b, cc)
		c.plug(original)
		c.start(b, cc)
		c.await("the original to start again", c.restartSuperseded)
		c.awaitHealthy(c.all()...)
		c.cut([]int{a, b}, []int{cc})
		c.commit(0, "with the original")

		c.plug(standIn)
		c.net.Heal()
		c.cut([]int{b}, []int{a, cc})
		c.expectNoCommit(a, cc)
		c.net.Heal()
		c.verify(c.all()...)
	})
}

func TestR15AStandInWithASlowClockStillOutranksTheOriginal(t *testing.T) {
	bubble(t, 3, 1, func(c *cluster) {
		c.upAtLevelThree()
		c.inLoop(a, func(g *Group) {
			h := g.host
			h.claimSeat(h.knownRuns().with(&pb.SeatRun{Tenure: h.identity().Tenure, Rank: maxCounter / 2}))
		})
		time.Sleep(time.Second)
		original := c.unplug(a)
		c.start(a)
		c.verify(c.all()...)
		c.plug(original)
		c.await("the original to start again", c.restartSuperseded)
		c.verify(c.all()...)
	})
}

// A client adds up the members' words to learn that a leader is still one.
func TestTheWordOfAReplacedProcessUpholdsNoLeader(t *testing.T) {
	bubble(t, 3, 1, func(c *cluster) {
		c.upAtLevelThree()
		c.commit(0, "x")
		groups := []uint32{uint32(realm.Timeline)}
		stale, term := c.node(cc).Group(0).Allegiance(groups), c.status(a).Groups[0].Term
		upheld := func(word *pb.Allegiance) bool {
			leader := &pb.RenewAtOnceReply{
				Allegiance: c.node(a).Group(0).Allegiance(groups), Renewals: []*pb.RenewAtOnceReply_Renewal{{Leases: &pb.Leases{Term: term}}},
			}
			return wire.ConfirmedRenewal(&pb.RenewAtOnceRequest{Shards: groups}, 0, []*pb.RenewAtOnceReply{leader, {Allegiance: word}}) != nil
		}
		defer c.unplug(cc).node.halt()
		c.start(cc)
		c.verify(c.all()...)
		if now := upheld(c.node(cc).Group(0).Allegiance(groups)); !now || upheld(stale) {
			c.t.Errorf("the stand-in's word counts: %v; the original's: %v", now, upheld(stale))
		}
	})
}

func TestR15AnUnprovenDiskVouchesForNobody(t *testing.T) {
	for name, fault := range map[string]struct{ bIsOld, powerCut bool }{
		"an old and an empty disk": {}, "two old disks": {bIsOld: true}, "an old and an empty disk after a power cut": {powerCut: true},
	} {
		t.Run(name, func(t *testing.T) {
			bubble(t, 5, 1, func(c *cluster) {
				c.up()
				c.commit(0, "everywhere")
				oldA, oldB := c.copyDisk(a), c.copyDisk(b)
				if !fault.bIsOld {
					oldB = nil
				}
				c.cut([]int{a, b, cc}, []int{d, e})
				c.commit(0, "on A, B and C")
				c.crash(a, b)
				c.net.Heal()
				c.net.Isolate("C")
				if fault.powerCut {
					c.crash(d, e)
					c.start(d, e)
				}
				c.replaceDisk(a, oldA)
				c.replaceDisk(b, oldB)
				c.expectNoCommit(a, b, d, e)
				c.expectWaiting(b, "an answer from C")
				c.net.Heal()
				c.verify(c.all()...)
			})
		})
	}
}

// This is TestRandomFaults with processes that are replaced and come back, some more than once.
func TestRandomFaultsWithStandIns(t *testing.T) {
	for seed := *firstSeed; seed < *firstSeed+*seeds; seed++ {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			t.Parallel()
			seededBubble(t, seed, 3+2*int(seed%2), 2, func(c *cluster) { c.tormentWithStandIns(seed) })
		})
	}
}

func (c *cluster) tormentWithStandIns(seed uint64) {
	c.upAtLevelThree()
	c.net.SetConditions(simnet.Conditions{Delay: time.Millisecond, Jitter: 3 * time.Millisecond, Duplicate: 0.03, Late: 0.03, LateBy: 2 * time.Second})
	ctx, stop := context.WithCancel(c.t.Context())
	var clients sync.WaitGroup
	defer clients.Wait()
	defer stop()
	for m := range c.names {
		for group := range c.groups {
			clients.Go(func() { c.load(ctx, m, group) })
		}
	}
	f := faults{cluster: c, random: rand.New(rand.NewPCG(seed, 1)), amnesiac: -1, backups: make([]*vfs.MemFS, len(c.names))}
	away := make([]*unplugged, len(c.names))
	defer func() {
		for _, one := range away {
			if one != nil {
				one.node.halt()
			}
		}
	}()
	pass := func(span time.Duration) {
		for end := time.Now().Add(span); time.Now().Before(end); time.Sleep(20 * time.Millisecond) {
			c.restartSuperseded()
		}
		c.restartSuperseded()
	}
	for range 40 {
		if m := f.random.IntN(len(c.names)); f.random.IntN(2) == 0 && c.node(m) != nil && f.mayForget(m) {
			back := away[m]
			if away[m] = c.unplug(m); back == nil {
				c.start(m)
			} else {
				c.plug(back)
				f.returned = back.node
			}
		} else {
			f.inject()
		}
		pass(time.Duration(f.random.Int64N(int64(3*time.Second))) >> f.random.IntN(3))
	}
	c.net.Heal()
	f.startAll()
	pass(10 * time.Second)
	stop()
	clients.Wait()
	c.verify(c.all()...)
}

// The first machine boots again. It can call out, but its name leads to the stand-in.
func TestAProcessWhoseAddressLeadsToAnotherLeavesThatInPeace(t *testing.T) {
	bubble(t, 3, 1, func(c *cluster) {
		c.upAtLevelThree()
		config, _ := c.config(a)
		config.Node, config.FS = wire.NewNode(c.net.Node("first machine")), c.copyDisk(a)
		c.replaceDisk(a, nil)
		c.verify(c.all()...)
		first, err := Open(config)
		if err != nil {
			c.t.Fatal(err)
		}
		ctx, cancel := context.WithTimeout(c.t.Context(), 10*time.Second)
		defer cancel()
		if err := errors.Join(first.Run(ctx), first.Close(), context.Cause(c.node(a).life)); err != nil {
			c.t.Fatal(err)
		}
		c.crash(b)
		c.verify(a, cc)
	})
}

func TestAnswersOfTheReleaseBeforeDoNotStopAColdStart(t *testing.T) {
	old, upgraded := &pb.PollReply{Identity: &pb.MetaIdentity{}}, &pb.PollReply{Identity: &pb.MetaIdentity{}, Run: 1, Unproven: true}
	for _, replies := range [][]*pb.PollReply{{old, upgraded, upgraded}, {old, old, upgraded}, {old, old, old}} {
		if !(&Host{seats: 5}).outweighsSilence(&poll{own: &pb.MetaIdentity{}, replies: replies}) {
			t.Errorf("four of five wait after the answers %v", replies)
		}
	}
}
