package client_test

import (
	"context"
	"fmt"
	"os"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"
	"google.golang.org/protobuf/proto"

	"github.com/realmfs/realmfs/client"
	"github.com/realmfs/realmfs/internal/lab/sim"
	"github.com/realmfs/realmfs/internal/lab/sim/simnet"
	"github.com/realmfs/realmfs/internal/realm"
	"github.com/realmfs/realmfs/internal/wire"
	"github.com/realmfs/realmfs/internal/wire/pb"
)

// amongMany tells a client that the cluster has 20,000 sessions.
type amongMany struct{ wire.Network }

func (n amongMany) Call(ctx context.Context, address string, request wire.Request) (wire.Reply, error) {
	reply, err := n.Network.Call(ctx, address, request)
	if err == nil && !reply.Failed && request.Method == wire.Heartbeat.ID { // The last value of a field counts.
		reply.Message, err = proto.MarshalOptions{}.MarshalAppend(reply.Message, &pb.HeartbeatReply{Sessions: 20000})
	}
	return reply, err
}

// See journal/fixed/bug-heartbeats-of-a-crowd-never-leave-a-silent-leader.md.
func TestAnIdleClientOfALargeFarmOutlastsASilentLeader(t *testing.T) {
	options := sim.Options{Shards: 1, Configure: func(c *client.Config) { c.Network = amongMany{c.Network} }}
	for name, fault := range map[string]func(net *simnet.Net, leader string){
		"paused":   (*simnet.Net).Pause,
		"isolated": (*simnet.Net).Isolate,
		"hidden":   func(net *simnet.Net, leader string) { net.Partition([]string{"a", "b"}, []string{leader}) },
	} {
		for _, busyFor := range []time.Duration{0, 20 * time.Second} {
			t.Run(fmt.Sprint(name, " after being busy for ", busyFor), func(t *testing.T) {
				runWith(t, options, func(w *world) {
					time.Sleep(wire.FenceAfter) // The polls end.
					leader := w.leaderOf(realm.Timeline).Name
					w.Net.SetHook(func(call simnet.Call) (fate simnet.Fate) {
						if call.From == "a" || call.From == "b" {
							fate.HoldReply = after(3500 * time.Millisecond)
						}
						return fate
					})
					time.Sleep(busyFor)
					w.Net.SetHook(nil)
					fault(w.Net, leader)
					time.Sleep(wire.FenceAfter * 3 / 2)
					w.Net.Resume(leader)
					w.Net.Heal()
					time.Sleep(wire.FenceAfter / 3)
					w.equal("sessions lost", w.a.Counters().SessionsLost+w.b.Counters().SessionsLost, 0)
				})
			})
		}
	}
}

func TestALargeFarmSendsFewerHeartbeatsAndStillOutlastsACut(t *testing.T) {
	runWith(t, sim.Options{Metas: 1, Shards: 1}, func(w *world) {
		var opening errgroup.Group
		opening.SetLimit(200)
		for nonce := range uint64(6000) {
			opening.Go(func() error {
				return second(wire.OpenSession.Ask(w.ctx, w.Router, realm.Timeline, &pb.OpenSessionRequest{Nonce: nonce + 1, Program: wire.ThisProgram()}))
			})
		}
		w.ok(opening.Wait())
		awaitBeat := func() time.Time {
			for sent := w.a.Counters().Calls["heartbeat"]; w.a.Counters().Calls["heartbeat"] == sent; {
				time.Sleep(50 * time.Millisecond)
			}
			return time.Now()
		}
		const period = wire.HeartbeatEvery + wire.MaxHeartbeatRest
		first := awaitBeat()
		w.equal("the time between heartbeats", awaitBeat().Sub(first).Round(time.Second), period)

		time.Sleep(period - 200*time.Millisecond)
		w.Net.Pause("a")
		w.Net.Pause("b")
		time.Sleep(wire.FenceAfter)
		w.Net.Resume("a")
		time.Sleep(5 * time.Second)
		w.Net.Resume("b")
		time.Sleep(2 * period)
		w.equal("sessions lost after 30 s", w.a.Counters().SessionsLost, 0)
		w.equal("sessions lost after 35 s", w.b.Counters().SessionsLost, 1)
	})
}

// overdueCounter counts the heartbeats that may not wait behind other calls.
type overdueCounter struct {
	wire.Network
	count *atomic.Int64
}

func (n overdueCounter) Call(ctx context.Context, address string, request wire.Request) (wire.Reply, error) {
	if request.Method == wire.Heartbeat.ID && !wire.IsOnTime(ctx) {
		n.count.Add(1)
	}
	return n.Network.Call(ctx, address, request)
}

func TestHeartbeatsAreOverdueOnlyAfterOneIsLost(t *testing.T) {
	var overdue atomic.Int64
	options := sim.Options{Shards: 1, Configure: func(c *client.Config) { c.Network = overdueCounter{c.Network, &overdue} }}
	runWith(t, options, func(w *world) {
		anyWithin := func(span time.Duration) bool {
			time.Sleep(span)
			return overdue.Swap(0) > 0
		}
		w.equal("overdue at first", anyWithin(5*time.Second), false)
		w.Net.Pause("a")
		w.equal("overdue without answers", anyWithin(3500*time.Millisecond), true)
		w.Net.Resume("a")
		anyWithin(3 * time.Second)
		w.equal("overdue afterwards", anyWithin(5*time.Second), false)
	})
}

func TestAReaderInALargeFarmPollsOnlyWhenItHasAFileOpen(t *testing.T) {
	options := sim.Options{Shards: 1, Configure: func(c *client.Config) { c.Network, c.NoReadLeases = amongMany{c.Network}, true }}
	runWith(t, options, func(w *world) {
		w.save(w.a, "seen", []byte("old"))
		w.save(w.a, "held", []byte("kept"))
		time.Sleep(time.Minute)
		before := w.b.Counters().Calls["attend"]
		w.stat(w.b, "seen")
		time.Sleep(3 * wire.LongPoll)
		w.equal("polls for a stat", w.b.Counters().Calls["attend"]-before, 0)
		time.Sleep(40 * time.Second)
		w.equal("late reports of it", w.b.Counters().Calls["attend"]-before, 1)
		w.stat(w.b, "seen")
		w.ok(w.a.FS().Unlink(w.ctx, "seen"))
		w.tidy()

		f := w.open(w.b, "held", os.O_RDONLY)
		w.ok(w.a.FS().Unlink(w.ctx, "held"))
		time.Sleep(2 * wire.FenceAfter)
		w.shows(f, []byte("kept"))
		w.equal("sessions lost", w.b.Counters().SessionsLost, 0)
	})
}
