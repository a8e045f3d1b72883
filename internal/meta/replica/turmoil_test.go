package replica

import (
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/realmfs/realmfs/internal/lab/sim/simnet"
	"github.com/realmfs/realmfs/internal/realm"
	"github.com/realmfs/realmfs/internal/wire"
)

// crowded runs a test on a calm crew of each size, which A leads.
func crowded(t *testing.T, sessions uint32, test func(*cluster)) {
	for _, seats := range []int{3, 5} {
		bubble(t, seats, 1, func(c *cluster) {
			c.up()
			time.Sleep(20 * time.Second)
			c.await("A to lead", func() bool { return c.leads(a) })
			for m := range seats {
				c.node(m).SetCrowd(sessions)
			}
			test(c)
		})
	}
}

// stampede has all clients turn to each new leader, whose link then jams twice, until stop is called.
func (c *cluster) stampede() (stop func()) {
	const jam, gap = 1500 * time.Millisecond, 100 * time.Millisecond
	var stopped atomic.Bool
	began := make([]atomic.Int64, len(c.names))
	c.net.SetHook(func(call simnet.Call) (fate simnet.Fate) {
		for m, name := range c.names {
			since := time.Since(time.Unix(0, began[m].Load()))
			if into := since % (jam + gap); (name == call.From || name == call.To) && since < 2*(jam+gap) && into > gap {
				arrives := make(chan struct{})
				time.AfterFunc(jam+gap-into, func() { close(arrives) })
				fate.HoldRequest = arrives
			}
		}
		return fate
	})
	ended := make(chan struct{})
	go func() {
		defer close(ended)
		for led := make([]bool, len(c.names)); !stopped.Load(); time.Sleep(10 * time.Millisecond) {
			for m := range c.names {
				leads := c.leads(m)
				if leads && !led[m] {
					began[m].Store(time.Now().UnixNano())
				}
				led[m] = leads
			}
		}
	}()
	return func() { stopped.Store(true); <-ended }
}

func TestALargeFarmsCrewOutlastsTheRushAtEachNewLeader(t *testing.T) {
	for sessions, settles := range map[uint32]bool{wire.LargeCrowd: true, wire.LargeCrowd - 1: false} {
		crowded(t, sessions, func(c *cluster) {
			defer c.stampede()()
			time.Sleep(15 * time.Second)
			// The one that is allowed is the hand-back.
			if terms := c.termsDuring(func() { time.Sleep(2 * time.Minute) }); terms <= 1 != settles {
				t.Errorf("%d members with %d sessions had %d more elections", c.seats, sessions, terms)
			}
		})
	}
}

// replacePaused returns how long it takes until the rest have a leader.
func (c *cluster) replacePaused() time.Duration {
	paused := c.commit(0, "x")
	c.net.Pause(c.names[paused])
	defer c.net.Resume(c.names[paused])
	return c.await("an heir", func() bool {
		return slices.ContainsFunc(c.all(), func(m int) bool { return m != paused && c.leads(m) })
	})
}

func TestALargeFarmsCrewIsPatientOnlyDuringATurmoil(t *testing.T) {
	crowded(t, wire.LargeCrowd, func(c *cluster) {
		for spell := range turmoilSpells {
			if took := c.replacePaused(); took > time.Second {
				t.Errorf("pause %d cost %v", spell+1, took)
			}
			time.Sleep(spellLength + time.Second)
		}
		if took := c.replacePaused(); took < 2*time.Second || took > 4*time.Second {
			t.Errorf("a pause in the turmoil cost %v", took)
		}
		time.Sleep(turmoilLasts + 2*handBackCalm)
		if !c.leads(a) {
			t.Error("A has not got its group back")
		}
		if took := c.replacePaused(); took > time.Second {
			t.Errorf("a pause after the turmoil cost %v", took)
		}
	})
}

// Whoever leads more than its share is slow, and so is A at first. Its groups must not gather others as they go round.
func TestAnOverloadedLeadersGroupsDoNotPileUpOnOneHeir(t *testing.T) {
	const seats, groups, share = 5, 9, 3
	bubble(t, seats, groups, func(c *cluster) {
		var slow [seats]atomic.Bool
		afflictions["a slow link"](c, func(m int) bool { return m >= 0 && slow[m].Load() })
		c.up()
		time.Sleep(20 * time.Second)
		led := func(m int) (count int) {
			for group := range groups {
				if c.node(m).Group(realm.Shard(group)).Leading() == nil {
					count++
				}
			}
			return count
		}
		for m := range seats {
			c.node(m).SetCrowd(wire.LargeCrowd)
		}
		for began := time.Now(); time.Since(began) < 20*time.Second; time.Sleep(50 * time.Millisecond) {
			for m := range seats {
				if slow[m].Store(m == a || led(m) >= share && time.Since(began) > 5*time.Second); led(m) > share {
					t.Fatalf("%s leads %d groups after %v", c.names[m], led(m), time.Since(began))
				}
			}
			if time.Since(began) == 4*time.Second && led(a) != 0 {
				t.Error("A has not given way")
			}
		}
		for m := range seats {
			slow[m].Store(false)
		}
		time.Sleep(time.Minute)
		if led(a) != 2 {
			t.Errorf("A has %d groups back", led(a))
		}
	})
}
