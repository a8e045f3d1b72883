package wire_test

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/realmfs/realmfs/internal/lab/known"
	"github.com/realmfs/realmfs/internal/lab/sim/simnet"
	"github.com/realmfs/realmfs/internal/wire"
	"github.com/realmfs/realmfs/internal/wire/pb"
	"github.com/realmfs/realmfs/internal/wire/roster"
)

func TestOneOfThousandsLeavesABusyLeaderThatPauses(t *testing.T) {
	known.Bug(t, "probes-drown-busy-metas", func(t *testing.T) { checkLeavesBusyLeader(t, 5000) })
}

func TestOneOfTenLeavesABusyLeaderThatPauses(t *testing.T) { checkLeavesBusyLeader(t, 10) }

func checkLeavesBusyLeader(t *testing.T, crowd uint32) {
	synctest.Test(t, func(t *testing.T) {
		net, names := simnet.New(1), []string{"a:1", "b:1", "c:1"}
		defer net.Close()
		cluster, err := roster.Found(names, 1, 0)
		if err != nil {
			t.Fatal(err)
		}
		const pause = 3 * time.Second
		start := time.Now()
		for _, name := range names {
			node := wire.NewNode(net.Node(name))
			wire.Leader.Handle(node, func(context.Context, *pb.Header) (*pb.Empty, error) {
				if leader := names[min(time.Since(start)/pause, 1)]; name != leader {
					return nil, wire.NotLeader(leader)
				}
				return &pb.Empty{}, nil
			})
			wire.Reach.Handle(node, func(ctx context.Context, _ *pb.Milestone) (*pb.Empty, error) {
				if name == names[0] {
					return &pb.Empty{}, wire.Sleep(ctx, pause+time.Second)
				}
				return &pb.Empty{}, nil
			})
			if _, err := node.Listen(name); err != nil {
				t.Fatal(err)
			}
		}
		time.AfterFunc(pause, func() { net.Pause(names[0]) })
		router := wire.NewRouter(wire.NewNode(net.Node("client")), names, cluster)
		router.SetCrowd(crowd)
		if _, err := wire.Reach.Ask(t.Context(), router, 0, &pb.Milestone{}); err != nil {
			t.Fatal(err)
		}
		if late := time.Since(start) - pause; late > time.Second {
			t.Errorf("the call ended %v after the next leader was ready", late)
		}
	})
}
