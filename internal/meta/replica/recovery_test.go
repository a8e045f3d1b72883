package replica

import (
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/realmfs/realmfs/internal/lab/sim/simnet"
	"github.com/realmfs/realmfs/internal/wire"
	"github.com/realmfs/realmfs/internal/wire/pb"
)

const a, b, cc, d, e = 0, 1, 2, 3, 4

// carries reports whether a call holds a Raft message of one of the kinds.
func carries(call simnet.Call, kinds ...raftpb.MessageType) bool {
	batch := &pb.RaftBatch{}
	return call.Request.Method == sendBatch.ID && proto.Unmarshal(call.Request.Message, batch) == nil &&
		slices.ContainsFunc(batch.Messages, func(m *pb.RaftMessage) bool { return slices.Contains(kinds, raftpb.MessageType(m.Type)) })
}

func (c *cluster) inLoop(m int, f func(*Group)) {
	c.t.Helper()
	h := c.node(m).Host
	if _, err := inLoop(c.t.Context(), h, func() bool { f(h.groups[0]); return true }); err != nil {
		c.t.Fatal(err)
	}
}

// stand makes a member a candidate in its next term, without a pre-vote.
func (c *cluster) stand(m int) {
	c.t.Helper()
	c.inLoop(m, func(g *Group) {
		g.step(&raftpb.Message{Type: raftpb.MsgTimeoutNow.Enum(), From: new(g.host.links[0].peer.raftID()), Term: new(g.log.term)})
	})
	time.Sleep(10 * time.Millisecond)
}

// awaitEqualLogs makes any member electable: a commit has waited only for a majority.
func (c *cluster) awaitEqualLogs() {
	c.t.Helper()
	c.await("equal logs", func() bool {
		ends := map[entryID]bool{}
		for m := range c.names {
			c.inLoop(m, func(g *Group) { ends[g.log.last()] = true })
		}
		return len(ends) == 1
	})
}

func (c *cluster) leads(m int) bool { return c.node(m).groups[0].Leading() == nil }

func (c *cluster) expectWaiting(m int, phrases ...string) {
	c.t.Helper()
	time.Sleep(10 * time.Second)
	status := c.status(m)
	for _, phrase := range phrases {
		if !status.Recovering || !strings.Contains(status.Awaits, phrase) {
			c.t.Fatalf("%s should wait, and say %q: %v", c.names[m], phrase, status)
		}
	}
}

func TestR15VoterLosesItsDiskAndIsAskedAgainInTheSameTerm(t *testing.T) {
	bubble(t, 3, 1, func(c *cluster) {
		c.up()
		c.commit(0, "x")
		c.awaitEqualLogs()
		// B votes for C, which wins, but cannot say so. A hears nothing.
		c.net.SetHook(func(call simnet.Call) simnet.Fate {
			return simnet.Fate{DropRequest: carries(call, raftpb.MsgApp, raftpb.MsgHeartbeat, raftpb.MsgPreVote) ||
				call.To == "A" && call.From == "C" && call.Request.Method == sendBatch.ID}
		})
		c.stand(cc)
		if !c.leads(cc) {
			c.t.Fatal("C should have won")
		}
		term := c.status(cc).Groups[0].Term
		c.replaceDisk(b, nil)
		c.await("B to adopt the term", func() bool { return c.status(b).Groups[0].Term == term })
		c.inLoop(b, func(g *Group) {
			g.receive(a, &pb.RaftMessage{Type: int32(raftpb.MsgVote), Term: term, LogTerm: term, Index: 1000})
			if g.log.vote == member(a).raftID() {
				c.t.Error("B has voted twice in one term")
			}
		})
		c.net.SetHook(nil)
		c.verify(c.all()...)
	})
}

func TestR15OnlyOtherHolderIsCutOff(t *testing.T) {
	for _, disk := range []string{"empty", "old"} {
		t.Run(disk, func(t *testing.T) {
			bubble(t, 3, 1, func(c *cluster) {
				c.up()
				var old *vfs.MemFS
				if disk == "old" {
					old = c.copyDisk(b)
				}
				c.cut([]int{cc}, []int{a, b})
				c.commit(0, "on A and B only")
				c.crash(b)
				c.net.Heal()
				c.cut([]int{a}, []int{b, cc})
				c.replaceDisk(b, old)
				c.expectWaiting(b, "an answer from A", "force")
				if c.leads(b) || c.leads(cc) {
					c.t.Fatal("there is a leader without the entry")
				}
				c.net.Heal()
				c.verify(c.all()...)
			})
		})
	}
}

func TestR15HolderIsCutOffBetweenThePollAndTheCopy(t *testing.T) {
	bubble(t, 3, 1, func(c *cluster) {
		c.up()
		c.cut([]int{cc}, []int{a, b})
		c.commit(0, "on A and B only")
		c.net.SetHook(func(call simnet.Call) simnet.Fate {
			return simnet.Fate{DropRequest: call.From == "A" && call.Request.Method == sendBatch.ID}
		})
		c.replaceDisk(b, nil)
		c.net.Heal()
		c.expectWaiting(b, "the log of group 0")
		if c.leads(b) || c.leads(cc) {
			c.t.Fatal("there is a leader without the entry")
		}
		c.net.SetHook(nil)
		c.verify(c.all()...)
	})
}

// B acknowledges an entry, loses its disk, and polls three members that lack it.
// Then one of those acknowledges it too. That makes two copies, not three.
func TestR15AcknowledgementOfAnEarlierRunDoesNotCount(t *testing.T) {
	bubble(t, 5, 1, func(c *cluster) {
		c.up()
		var mayAppend atomic.Value
		mayAppend.Store("B")
		var acks []simnet.Call
		c.net.SetHook(func(call simnet.Call) simnet.Fate {
			if call.From == "B" && carries(call, raftpb.MsgAppResp) {
				acks = append(acks, call)
			}
			return simnet.Fate{DropRequest: call.From == "A" && call.To != mayAppend.Load() && carries(call, raftpb.MsgApp) ||
				call.From != "B" && call.Request.Method == sendPoll.ID}
		})
		proposed := make(chan error, 1)
		go func() { proposed <- c.try(a, 0, "x", 5*time.Second) }()
		time.Sleep(10 * time.Millisecond)
		c.cut([]int{a}, []int{b})
		mayAppend.Store("nobody")
		c.replaceDisk(b, nil)
		c.await("B's poll", func() bool { return c.status(b).Groups[0].Term != 0 })
		if !c.leads(a) || len(acks) == 0 {
			c.t.Fatal("A should still lead, and B have acknowledged")
		}
		for _, ack := range acks {
			_, _ = c.net.Replay(c.t.Context(), ack)
		}
		mayAppend.Store("C")
		if <-proposed == nil {
			c.t.Error("a command was confirmed that only two of five hold")
		}
		c.net.SetHook(nil)
		c.net.Heal()
		c.verify(c.all()...)
	})
}

// The same for a vote, in a term that none of the three has heard of.
func TestR15VoteOfAnEarlierRunDoesNotCount(t *testing.T) {
	bubble(t, 5, 1, func(c *cluster) {
		c.up()
		c.awaitEqualLogs()
		// Only B hears of C's candidacy, and nobody else stands.
		c.net.SetHook(func(call simnet.Call) simnet.Fate {
			return simnet.Fate{DropRequest: carries(call, raftpb.MsgApp, raftpb.MsgHeartbeat, raftpb.MsgPreVote) ||
				call.To != "B" && carries(call, raftpb.MsgVote)}
		})
		c.stand(cc)
		term := c.status(b).Groups[0].Term
		c.crash(b)
		c.inLoop(d, func(g *Group) { g.host.describe(b, nonce()) })
		time.Sleep(5 * gapWait)
		c.inLoop(d, func(g *Group) {
			last := g.log.last()
			g.receive(cc, &pb.RaftMessage{Type: int32(raftpb.MsgVote), Term: term, LogTerm: last.term, Index: last.index, Context: []byte("CampaignTransfer")})
		})
		time.Sleep(5 * gapWait)
		if c.status(d).Groups[0].Term != term || c.leads(cc) {
			c.t.Error("D should have voted, and C not have won with the vote that B has forgotten")
		}
		c.net.SetHook(nil)
		c.replaceDisk(b, nil)
		c.verify(c.all()...)
	})
}

func TestR15LeaderRefillsAFollowerWithoutAnElection(t *testing.T) {
	bubble(t, 3, 1, func(c *cluster) {
		c.up()
		term, old := c.status(a).Groups[0].Term, c.copyDisk(b)
		for _, disk := range []*vfs.MemFS{old, nil} {
			c.fill(0, 10, 10)
			c.replaceDisk(b, disk)
			if took := c.awaitHealthy(b); took > 50*time.Millisecond {
				c.t.Errorf("recovery took %v", took)
			}
			c.verify(c.all()...)
		}
		if now := c.status(a).Groups[0].Term; now != term {
			c.t.Errorf("the term went from %d to %d", term, now)
		}
	})
}

func TestR15RecoversAcrossOneBrokenLink(t *testing.T) {
	bubble(t, 3, 1, func(c *cluster) {
		c.up()
		c.fill(0, 5, 10)
		c.cut([]int{b}, []int{cc})
		c.replaceDisk(b, nil)
		c.verify(c.all()...)
	})
}

func TestR15FourOfFiveRecoverFromAPowerCut(t *testing.T) {
	bubble(t, 5, 2, func(c *cluster) {
		c.up()
		c.cut([]int{a, b, cc}, []int{d, e})
		c.fill(0, 5, 10)
		c.crash(c.all()...)
		c.net.Heal()
		c.start(cc, d, e)
		c.expectWaiting(d, "an answer from A", "B (")
		c.start(b)
		c.verify(b, cc, d, e)
	})
}

func TestR15EmptyMemberDoesNotVouchForAnother(t *testing.T) {
	bubble(t, 5, 1, func(c *cluster) {
		c.up()
		c.cut([]int{a, b, cc}, []int{d, e})
		c.commit(0, "on A, B and C")
		c.crash(a, b, cc)
		c.net.Heal()
		c.replaceDisk(b, nil)
		c.replaceDisk(cc, nil)
		c.expectWaiting(b, "an answer from A")
		c.start(a)
		c.verify(c.all()...)
	})
}

func (c *cluster) force(m int, accept bool) (*pb.ForceRecoveryReply, error) {
	return ForceRecovery.Call(c.t.Context(), c.client, c.names[m], &pb.ForceRecoveryRequest{AcceptDataLoss: accept})
}

func TestForcedRecoveryAbandonsTheAbsentMember(t *testing.T) {
	bubble(t, 3, 1, func(c *cluster) {
		c.up()
		c.commit(0, "everywhere")
		if _, err := c.force(b, true); !wire.Is(err, pb.Failure_REFUSED) {
			c.t.Errorf("forcing a healthy member: %v", err)
		}
		c.cut([]int{cc}, []int{a, b})
		c.commit(0, "on A and B only")
		c.crash(cc)
		c.net.Heal()
		c.cut([]int{a}, []int{b, cc})
		c.replaceDisk(b, nil)
		c.start(cc)
		reply, err := c.force(b, false)
		if err != nil || !slices.Equal(reply.Abandoned, []string{"A"}) {
			c.t.Fatal(reply, err)
		}
		c.expectWaiting(b, "force")
		if _, err := c.force(b, true); err != nil {
			c.t.Fatal(err)
		}
		delete(c.confirmed[0], 2)
		c.verify(b, cc)

		// A has applied a command in the place that another now has.
		c.net.Heal()
		if <-c.node(a).ended; !strings.Contains(c.node(a).err.Error(), "forced") {
			c.t.Errorf("A stopped with %v", c.node(a).err)
		}
		c.crash(a)
		c.start(a)
		c.verify(c.all()...)
	})
}

func TestTheSameOldDisksAreForcedTwice(t *testing.T) {
	bubble(t, 3, 1, func(c *cluster) {
		c.up()
		c.commit(0, "everywhere")
		c.crash(c.all()...)
		oldA, oldB := c.disks[a], c.disks[b]
		var eras []uint64
		for range 2 {
			c.replaceDisk(a, oldA.CrashClone(vfs.CrashCloneCfg{}))
			c.replaceDisk(b, oldB.CrashClone(vfs.CrashCloneCfg{}))
			c.expectWaiting(a, "force")
			if _, err := c.force(a, true); err != nil {
				c.t.Fatal(err)
			}
			eras = append(eras, c.node(a).Group(0).Forced())
			c.crash(a, b)
		}
		// Or a member from the first history would pass for one of the second.
		if eras[0] == eras[1] {
			c.t.Errorf("both recoveries have the number %d", eras[0])
		}
	})
}

func TestALoneMemberIsToldWhatWillWork(t *testing.T) {
	bubble(t, 3, 1, func(c *cluster) {
		c.up()
		c.commit(0, "x")
		time.Sleep(time.Second)
		c.crash(c.all()...)
		c.start(a)
		c.expectWaiting(a, "start empty ones")
		c.replaceDisk(b, nil)
		for _, m := range []int{a, b} {
			c.expectWaiting(m, "force-recovery")
		}
		c.mustForce(a)
		c.verify(a, b)
	})
}

func TestTwoEmptyMembersFoundNothing(t *testing.T) {
	bubble(t, 3, 1, func(c *cluster) {
		c.up()
		c.commit(0, "x")
		time.Sleep(time.Second)
		id := c.status(cc).Cluster
		c.crash(c.all()...)
		c.replaceDisk(a, nil)
		c.replaceDisk(b, nil)
		c.expectWaiting(a, "an answer from C")
		c.start(cc)
		c.expectWaiting(a, "2 of the 3 meta nodes have lost their data")
		if _, err := c.force(a, true); err != nil {
			c.t.Fatal(err)
		}
		c.verify(c.all()...)
		if got, err := c.node(a).Cluster(c.t.Context()); got != id {
			c.t.Errorf("the cluster was %x, and is %x (%v)", id, got, err)
		}
	})
}

func TestFoundingSurvivesCrashes(t *testing.T) {
	for step := range 24 {
		seededBubble(t, uint64(step), 3, 1, func(c *cluster) {
			c.start(c.all()...)
			time.Sleep(time.Duration(step/2) * 1200 * time.Microsecond)
			if step%2 == 0 {
				c.crash(c.all()...)
				c.start(c.all()...)
			} else {
				c.replaceDisk(a, nil)
			}
			c.verify(c.all()...)
		})
	}
}

// B learns the id from a founder that has since lost it, and drawn another.
func TestLateAnswerOfAWipedFounderIsIgnored(t *testing.T) {
	bubble(t, 3, 1, func(c *cluster) {
		late := make(chan struct{})
		c.start(a, b, cc)
		c.net.SetHook(func(call simnet.Call) simnet.Fate {
			if call.From == "B" && call.To == "A" {
				return simnet.Fate{HoldReply: late}
			}
			return simnet.Fate{DropRequest: call.From == "C"}
		})
		c.await("the founding", func() bool { return c.status(a).Cluster != 0 })
		c.replaceDisk(b, c.copyDisk(b))
		time.Sleep(10 * time.Millisecond)
		c.replaceDisk(a, nil)
		c.await("the second founding", func() bool { return c.status(a).Cluster != 0 })
		close(late)
		c.net.SetHook(nil)
		c.verify(c.all()...)
	})
}

func TestStateTransferSurvivesCrashes(t *testing.T) {
	bubble(t, 3, 2, func(c *cluster) {
		c.up()
		c.fill(1, 3, 10)
		c.crash(cc)
		c.fill(0, 20, chunkBytes/4)
		c.await("truncation", func() bool { return c.status(a).Groups[0].LogBytes < chunkBytes })
		var chunks atomic.Int32
		c.net.SetHook(func(call simnet.Call) simnet.Fate {
			if call.Request.Method != sendChunk.ID {
				return simnet.Fate{}
			}
			if size := len(call.Request.Message); size > 2*chunkBytes {
				c.t.Errorf("a chunk has %d bytes", size)
			}
			return simnet.Fate{DropReply: chunks.Add(1) == 3}
		})
		c.start(cc)
		c.await("half the transfer", func() bool { return chunks.Load() == 3 })
		c.crash(cc)
		c.start(cc)
		if commands := c.commands(cc, 0); len(commands) != 0 {
			c.t.Errorf("half a transfer has left %d commands", len(commands))
		}
		c.awaitHealthy(cc)
		if loads := c.node(cc).ledgers[0].loads; loads != 2 {
			c.t.Errorf("the machine was loaded %d times", loads)
		}
		c.crash(cc)
		c.start(cc)
		if commands := c.commands(cc, 0); len(commands) != 20 {
			c.t.Errorf("a whole transfer has left %d commands", len(commands))
		}
		c.verify(c.all()...)
	})
}

func TestAForcedRecoveryWhoseEraIsSlowToReachTheDisk(t *testing.T) { forceWithASlowDisk(t, b) }

func TestAForcedRecoveryWhoseOfferIsSlowToReachTheDisk(t *testing.T) { forceWithASlowDisk(t, cc) }

func forceWithASlowDisk(t *testing.T, slowOne int) {
	bubble(t, 3, 1, func(c *cluster) {
		var slow atomic.Bool
		c.adjust = func(m int, config *Config) {
			config.FS = errorfs.Wrap(config.FS, errorfs.InjectorFunc(func(op errorfs.Op) error {
				if m == slowOne && op.Kind == errorfs.OpCreate && strings.Contains(op.Path, identityFile) && slow.CompareAndSwap(true, false) {
					time.Sleep(5 * time.Second)
				}
				return nil
			}))
		}
		c.up()
		c.commit(0, "x")
		time.Sleep(time.Second)
		c.crash(c.all()...)
		c.start(b, cc)
		c.expectWaiting(b, "force")
		slow.Store(true)
		if _, err := c.force(b, true); err != nil {
			c.t.Fatal(err)
		}
		c.verify(b, cc)
	})
}
