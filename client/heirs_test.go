package client_test

import (
	"fmt"
	"sync/atomic"
	"testing"
	"time"

	"github.com/realmfs/realmfs/client"
	"github.com/realmfs/realmfs/internal/lab/sim"
	"github.com/realmfs/realmfs/internal/lab/sim/simnet"
	"github.com/realmfs/realmfs/internal/wire"
)

var largeFarm = sim.Options{Shards: 1, Configure: func(c *client.Config) { c.Network = amongMany{c.Network} }}

func TestASaveInALargeFarmFindsALostLeadersHeirWithinASecond(t *testing.T) {
	for name, fault := range map[string]func(net *simnet.Net, leader string){
		"paused":   (*simnet.Net).Pause,
		"vanished": (*simnet.Net).Isolate,
		"killed":   func(net *simnet.Net, leader string) { net.Kill(leader, simnet.Refusing) },
	} {
		for _, rest := range []time.Duration{0, 6 * time.Second, time.Minute} {
			t.Run(fmt.Sprint(name, " after a rest of ", rest), func(t *testing.T) {
				runWith(t, largeFarm, func(w *world) {
					time.Sleep(5 * time.Second)
					w.save(w.a, "frame", []byte("old"))
					time.Sleep(rest)
					fault(w.Net, w.leaderOf(1).Name)
					began := time.Now()
					w.save(w.a, "frame", []byte("new"))
					if took := time.Since(began); took > time.Second {
						t.Errorf("the save took %v", took)
					} else {
						t.Log(took)
					}
					w.holds(w.b, "frame", []byte("new"))
				})
			})
		}
	}
}

func TestALargeFarmAsksForHeirsRarely(t *testing.T) {
	runWith(t, largeFarm, func(w *world) {
		asked := func(during func()) int {
			before := w.a.Counters().Calls["await_lead"]
			during()
			return int(w.a.Counters().Calls["await_lead"] - before)
		}
		time.Sleep(wire.FenceAfter) // The polls end.
		w.equal("questions of an idle client", asked(func() { time.Sleep(30 * time.Second) }), 0)

		var busy atomic.Bool
		busy.Store(true)
		w.Net.SetHook(func(call simnet.Call) (fate simnet.Fate) {
			if call.From == "a" && busy.Load() {
				fate.HoldReply = after(500 * time.Millisecond)
			}
			return fate
		})
		const metas = 3
		if n := asked(func() {
			for began := time.Now(); time.Since(began) < time.Minute; {
				w.save(w.a, "frame", []byte("new"))
			}
		}); n == 0 || n > 4*metas {
			t.Errorf("a minute of slow answers caused %d questions", n)
		}
		busy.Store(false)

		time.Sleep(3 * wire.FenceAfter)
		if n := asked(func() { w.Net.Pause(w.timelineLeader()); time.Sleep(10 * time.Second) }); n == 0 || n > metas {
			t.Errorf("a change of leader caused %d questions", n)
		}
	})
}
