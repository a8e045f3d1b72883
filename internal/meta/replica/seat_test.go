package replica

import (
	"errors"
	"testing"
	"time"

	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/realmfs/realmfs/internal/lab/sim/simnet"
	"github.com/realmfs/realmfs/internal/wire/pb"
)

// crewOf founds a crew of the first nodes, and starts no others.
func (c *cluster) crewOf(seats int) {
	c.seats = seats
	c.start(c.all()[:seats]...)
	c.awaitHealthy(c.all()[:seats]...)
}

// changed returns the next version of a member's roster.
func (c *cluster) changed(m int, change func(*pb.Cluster)) *pb.Cluster {
	next := proto.CloneOf(c.node(m).Roster())
	next.Version++
	change(next)
	return next
}

// succeed tells a spare, and nobody else, that it has a member's seat.
func (c *cluster) succeed(former, heir int) {
	c.t.Helper()
	next := c.changed(former, func(next *pb.Cluster) {
		next.Tenures++
		next.Metas = append(next.Metas, c.names[heir])
		next.Crews[0].Seats[former] = &pb.Seat{Address: c.names[heir], Tenure: next.Tenures}
	})
	c.start(heir)
	_ = c.node(heir).Learn(c.t.Context(), next)
	c.awaitReseated(heir)
	c.crash(heir)
	c.start(heir)
}

func (c *cluster) awaitReseated(m int) {
	c.t.Helper()
	if <-c.node(m).ended; !errors.Is(c.node(m).err, ErrReseated) {
		c.t.Fatalf("%s stopped with %v", c.names[m], c.node(m).err)
	}
}

func (c *cluster) expectPowerless(m int) {
	c.t.Helper()
	for range 20 {
		if c.try(m, 0, "from one that has lost its seat", 200*time.Millisecond) == nil {
			c.t.Fatalf("%s has committed", c.names[m])
		}
		time.Sleep(200 * time.Millisecond)
	}
}

func TestR15LeaderThatHasLostItsSeatUnawaresCommitsNothing(t *testing.T) {
	bubble(t, 4, 1, func(c *cluster) {
		c.crewOf(3)
		if c.commit(0, "x") != a {
			c.t.Fatal("A should lead")
		}
		unaware := c.copyDisk(b)
		c.succeed(a, d)
		c.awaitHealthy(d)
		c.cut([]int{a, b}, []int{cc, d})
		c.expectPowerless(a)
		c.commit(0, "by C and D")

		// B forgets too. It can reach C only through A, which passes the news on unread.
		c.net.Heal()
		c.cut([]int{b}, []int{cc, d})
		c.replaceDisk(b, unaware)
		c.expectPowerless(a)
		c.expectPowerless(b)
		c.net.Heal()
		c.verify(b, cc, d)

		c.crash(a)
		c.start(a)
		c.awaitReseated(a)
		c.crash(a)
		c.start(a)
		if status := c.status(a); status.Tenure != 0 || len(status.Groups) != 0 {
			c.t.Errorf("A should be a spare: %v", status)
		}
	})
}

func TestR15ABatchOfAFormerTenureIsRefused(t *testing.T) {
	bubble(t, 4, 1, func(c *cluster) {
		c.crewOf(3)
		c.commit(0, "x")
		id := c.node(a).identity()
		send := func() error {
			return c.node(b).receiveBatch(c.t.Context(), &pb.RaftBatch{Cluster: id.Cluster, Era: id.Era, Tenure: id.Tenure, Run: c.node(a).run})
		}
		if err := send(); err != nil {
			c.t.Fatal(err)
		}
		c.succeed(a, d)
		c.awaitHealthy(d)
		if send() == nil {
			c.t.Error("it was taken")
		}
	})
}

func TestR15HeirWaitsForWhatOnlyAnAbsentMemberHolds(t *testing.T) {
	bubble(t, 4, 1, func(c *cluster) {
		c.crewOf(3)
		c.cut([]int{cc}, []int{a, b})
		c.commit(0, "on A and B alone")
		c.crash(b)
		c.succeed(a, d)
		c.crash(a)
		c.net.Heal()
		c.expectWaiting(d, "an answer from B")
		c.start(b)
		c.verify(b, cc, d)
	})
}

func TestR15MemberForgetsAGroupInWhichItCounted(t *testing.T) {
	bubble(t, 3, 1, func(c *cluster) {
		c.crewOf(3)
		unaware := c.copyDisk(b)
		next := c.changed(a, func(next *pb.Cluster) { next.Shards, next.Crews[0].Groups = 1, []uint32{0, 1} })
		c.confirmed = append(c.confirmed, map[uint64]string{})
		// A group can be added while a member is away.
		c.cut([]int{cc}, []int{a, b})
		for _, m := range []int{a, b} {
			if err := c.node(m).Learn(c.t.Context(), next); err != nil {
				c.t.Fatal(err)
			}
		}
		c.commit(1, "on A and B alone")

		// A answers B's poll, and dies before it has sent B the command again.
		c.net.Heal()
		c.net.SetHook(func(call simnet.Call) simnet.Fate {
			return simnet.Fate{DropRequest: call.From == "A" && carries(call, raftpb.MsgApp)}
		})
		c.replaceDisk(b, unaware)
		time.Sleep(time.Second)
		c.crash(a)
		c.net.SetHook(nil)
		if err := c.node(cc).Learn(c.t.Context(), next); err != nil {
			c.t.Fatal(err)
		}
		c.expectWaiting(b, "an answer from A")
		c.start(a)
		c.groups++
		c.verify(a, b, cc)
	})
}
