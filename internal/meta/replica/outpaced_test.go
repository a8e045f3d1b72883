package replica

import (
	"context"
	"fmt"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/realmfs/realmfs/internal/lab/sim/simnet"
	"github.com/realmfs/realmfs/internal/wire"
)

// afflictions each prepare a cluster, so that the members of which isSlow holds are slow.
var afflictions = map[string]func(c *cluster, isSlow func(m int) bool){
	"a quota": func(c *cluster, isSlow func(int) bool) {
		const period, quota = 100 * time.Millisecond, 10 * time.Millisecond
		c.adjust = func(m int, config *Config) {
			config.nap = func(ctx context.Context, d time.Duration) error {
				err := wire.Sleep(ctx, d)
				if into := time.Duration(time.Now().UnixNano()) % period; err == nil && isSlow(m) && into >= quota {
					return wire.Sleep(ctx, period-into)
				}
				return err
			}
		}
	},
	"a slow link": func(c *cluster, isSlow func(int) bool) {
		c.net.SetHook(func(call simnet.Call) (fate simnet.Fate) {
			if isSlow(slices.Index(c.names, call.From)) || isSlow(slices.Index(c.names, call.To)) {
				arrives := make(chan struct{})
				time.AfterFunc(40*time.Millisecond, func() { close(arrives) })
				fate.HoldRequest = arrives
			}
			return fate
		})
	},
}

// afflicted runs a test for each affliction and size of crew. It may set which members are slow.
func afflicted(t *testing.T, sizes []int, test func(c *cluster, slow func(members ...int))) {
	for name, prepare := range afflictions {
		for _, seats := range sizes {
			t.Run(fmt.Sprint(name, " among ", seats), func(t *testing.T) {
				bubble(t, seats, 1, func(c *cluster) {
					var slow atomic.Pointer[[]int]
					slow.Store(new([]int))
					prepare(c, func(m int) bool { return slices.Contains(*slow.Load(), m) })
					c.up()
					time.Sleep(20 * time.Second)
					c.await("A to lead", func() bool { return c.leads(a) })
					test(c, func(members ...int) { slow.Store(&members) })
				})
			})
		}
	}
}

// termsDuring returns how many elections there are while a function runs.
func (c *cluster) termsDuring(f func()) uint64 {
	before := c.status(b).Groups[0].Term
	f()
	return c.status(b).Groups[0].Term - before
}

func (c *cluster) commitFor(d time.Duration) {
	for began := time.Now(); time.Since(began) < d; time.Sleep(50 * time.Millisecond) {
		c.commit(0, "x")
	}
}

// A nap can miss a quota's stalls, three times in ten. So the mean is held to the target, and the worst to what 20 misses explain.
func TestAnOutpacedLeaderHandsOver(t *testing.T) {
	afflicted(t, []int{3, 5}, func(c *cluster, slow func(...int)) {
		const rounds = 5
		var all time.Duration
		for range rounds {
			slow(a)
			took := c.await("another leader", func() bool { return c.commit(0, "x") != a })
			if all += took; took > 5*time.Second {
				c.t.Errorf("one hand-over took %v", took)
			}
			if terms := c.termsDuring(func() { time.Sleep(15 * time.Second) }); terms != 0 {
				c.t.Errorf("the group moved %d times more", terms)
			}
			slow()
			for i := 0; !c.leads(a); i++ {
				if time.Sleep(time.Second); i > int(maxGrudge/time.Second) {
					c.t.Fatal("the group does not return")
				}
			}
		}
		if c.t.Log("the mean hand-over took", all/rounds); all/rounds > 2*time.Second {
			c.t.Fail()
		}
	})
}

func TestBurstsOfSlownessMoveNoGroup(t *testing.T) {
	afflicted(t, []int{3}, func(c *cluster, slow func(...int)) {
		terms := c.termsDuring(func() {
			for range 10 {
				slow(a)
				c.commitFor(500 * time.Millisecond)
				slow()
				c.commitFor(2 * time.Second)
			}
		})
		if terms != 0 {
			c.t.Errorf("the group moved %d times", terms)
		}
	})
}

func TestMembersThatAreAllSlowMoveNoGroup(t *testing.T) {
	afflicted(t, []int{3, 5}, func(c *cluster, slow func(...int)) {
		slow(c.all()...)
		if terms := c.termsDuring(func() { c.commitFor(30 * time.Second) }); terms != 0 {
			c.t.Errorf("the group moved %d times", terms)
		}
	})
}

func TestALoadThatSlowsAnyLeaderMovesItsGroupEverMoreRarely(t *testing.T) {
	afflicted(t, []int{3}, func(c *cluster, slow func(...int)) {
		follow := func(d time.Duration) {
			for began := time.Now(); time.Since(began) < d; time.Sleep(200 * time.Millisecond) {
				slow(slices.DeleteFunc(c.all(), func(m int) bool { return !c.leads(m) })...)
			}
		}
		early := c.termsDuring(func() { follow(3 * time.Minute) })
		late := c.termsDuring(func() { follow(3 * time.Minute) })
		if c.t.Log(early, "moves, and then", late); early == 0 || late > 12 {
			c.t.Fail()
		}
	})
}

// The kernel lets a process that mostly sleeps run soon, and makes a busy one wait.
func TestACrowdedMachineMovesNoGroup(t *testing.T) {
	bubble(t, 3, 1, func(c *cluster) {
		c.adjust = func(m int, config *Config) {
			late := map[int]time.Duration{a: 60 * time.Millisecond, b: 6 * time.Millisecond, cc: 6 * time.Millisecond}[m]
			config.nap = func(ctx context.Context, d time.Duration) error { return wire.Sleep(ctx, d+late) }
		}
		c.up()
		c.await("A to lead", func() bool { return c.leads(a) })
		if terms := c.termsDuring(func() { c.commitFor(20 * time.Second) }); terms != 0 {
			c.t.Errorf("the group moved %d times", terms)
		}
	})
}
