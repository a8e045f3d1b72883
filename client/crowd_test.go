package client_test

import (
	"context"
	"fmt"
	"testing"
	"time"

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

// See journal/bug-heartbeats-of-a-crowd-never-leave-a-silent-leader.md.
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
