package replica

import (
	"fmt"
	"testing"
	"time"

	"github.com/realmfs/realmfs/internal/lab/sim/simnet"
)

// outage kills the leader of group 0 while one follower lacks its last entry, and returns how long no command is committed.
func (c *cluster) outage(death simnet.Death, laggard int) time.Duration {
	leader := c.commit(0, "before")
	if laggard != 0 {
		c.net.Cut(c.names[leader], c.names[(leader+laggard)%c.seats])
		c.commit(0, "missed")
		c.net.Heal()
	}
	began := time.Now()
	c.net.Kill(c.names[leader], death)
	c.crash(leader)
	c.commit(0, "after")
	took := time.Since(began)
	c.start(leader)
	c.awaitHealthy(c.all()...)
	c.verify(c.all()...)
	return took
}

func TestALostLeaderIsReplacedWithoutARandomWait(t *testing.T) {
	limits := map[simnet.Death]time.Duration{simnet.Refusing: tickEvery / 2, simnet.Silent: (electionTicks + 1) * tickEvery}
	for _, members := range []int{3, 5} {
		for death, limit := range limits {
			for laggard := range 3 {
				t.Run(fmt.Sprintf("members=%d,death=%d,laggard=%d", members, death, laggard), func(t *testing.T) {
					bubble(t, members, 1, func(c *cluster) {
						c.up()
						c.net.SetConditions(simnet.Conditions{Delay: 200 * time.Microsecond})
						if took := c.outage(death, laggard); took > limit {
							t.Errorf("nothing was committed for %v", took)
						}
					})
				})
			}
		}
	}
}

func TestOneBrokenConnectionDeposesNoLeader(t *testing.T) {
	bubble(t, 3, 1, func(c *cluster) {
		c.up()
		time.Sleep(20 * time.Second) // The preferred member leads by then.
		leader := c.commit(0, "before")
		term := c.status(leader).Groups[0].Term
		c.node((leader + 1) % 3).noteHangup(c.names[leader])
		time.Sleep(time.Second)
		if now := c.status(c.commit(0, "after")).Groups[0].Term; now != term {
			t.Errorf("the term went from %d to %d", term, now)
		}
	})
}

func TestAProbeWaitsForAnElectionThatIsAboutToEnd(t *testing.T) {
	bubble(t, 3, 1, func(c *cluster) {
		c.up()
		leader := c.commit(0, "before")
		c.crash(leader)
		told := make(chan bool, c.seats) // Whether a probe that was sent too early has found the leader.
		for _, m := range []int{(leader + 1) % 3, (leader + 2) % 3} {
			go func() {
				g, err := c.node(m).groups[0], errStopped
				for lost := member(leader).raftID(); g.leader.Load() == 0 || g.leader.Load() == lost; {
					if err = g.LeadingSoon(c.t.Context()); g.election.Load() == nil {
						time.Sleep(time.Millisecond)
					}
				}
				told <- err == nil
			}()
		}
		if first, second := <-told, <-told; first == second {
			t.Errorf("the two probes found a leader: %v and %v", first, second)
		}
	})
}

// awaitHeir fails unless the followers of a dead leader of group 0 elect another within two ticks.
func (c *cluster) awaitHeir(dead int) {
	c.t.Helper()
	time.Sleep(2 * tickEvery)
	if c.node((dead + 1) % 3).groups[0].Leading() != nil && c.node((dead + 2) % 3).groups[0].Leading() != nil {
		c.t.Error("the followers wait for their timers")
	}
	c.crash(dead)
	c.start(dead)
	c.awaitHealthy(c.all()...)
	c.verify(c.all()...)
}

// The batches come on another connection than the one whose end is reported.
func TestALeadersLastBatchMayFollowTheNewsOfItsDeath(t *testing.T) {
	bubble(t, 3, 1, func(c *cluster) {
		c.up()
		time.Sleep(20 * time.Second) // The preferred member leads by then.
		leader, late := c.commit(0, "before"), make(chan struct{})
		c.net.SetHook(func(call simnet.Call) (fate simnet.Fate) {
			if call.From == c.names[leader] {
				fate.HoldRequest = late
			}
			return fate
		})
		_ = c.try(leader, 0, "in doubt", time.Millisecond)
		c.net.Kill(c.names[leader], simnet.Refusing)
		// The followers' requests for pre-votes are then still on their way.
		c.net.SetConditions(simnet.Conditions{Delay: time.Millisecond})
		time.Sleep(time.Millisecond / 2)
		close(late)
		c.awaitHeir(leader)
	})
}

func TestATickMayFallBetweenTheFollowersNewsOfADeath(t *testing.T) {
	bubble(t, 3, 1, func(c *cluster) {
		c.up()
		time.Sleep(20 * time.Second)
		leader := c.commit(0, "before")
		ahead, behind := c.node((leader+1)%3), c.node((leader+2)%3)
		c.net.Cut(c.names[leader], c.names[(leader+2)%3])
		c.commit(0, "missed")
		c.net.Kill(c.names[leader], simnet.Silent)
		c.net.Heal()
		ahead.noteHangup(c.names[leader])
		time.Sleep(time.Millisecond)
		ahead.report(func() {
			if ahead.ticks == ahead.groups[0].stood {
				ahead.tick()
			}
		})
		behind.noteHangup(c.names[leader])
		c.awaitHeir(leader)
	})
}
