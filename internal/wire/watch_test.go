package wire_test

import (
	"context"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/realmfs/realmfs/internal/lab/sim/simnet"
	"github.com/realmfs/realmfs/internal/realm"
	"github.com/realmfs/realmfs/internal/wire"
	"github.com/realmfs/realmfs/internal/wire/pb"
	"github.com/realmfs/realmfs/internal/wire/roster"
)

// The heir is not ready at once, as a real one is not, and the caller goes through
// several groups in turn, as a save may.
func TestPausedLeaderDoesNotDelayTheWayToItsHeir(t *testing.T) {
	for election := 500 * time.Millisecond; election < time.Second; election += 10 * time.Millisecond {
		synctest.Test(t, func(t *testing.T) {
			net, names := simnet.New(1), []string{"a:1", "b:1", "c:1"}
			defer net.Close()
			cluster, err := roster.Found(names, 3, 0)
			if err != nil {
				t.Fatal(err)
			}
			start := time.Now()
			var ready atomic.Bool
			for _, name := range names {
				node := wire.NewNode(net.Node(name))
				wire.Leader.Handle(node, func(context.Context, *pb.Header) (*pb.Empty, error) {
					if name != "b:1" || time.Since(start) < election {
						return nil, wire.NotLeader("a:1")
					}
					return &pb.Empty{}, nil
				})
				wire.Reach.Handle(node, func(context.Context, *pb.Milestone) (*pb.Empty, error) {
					if !ready.Swap(true) {
						return nil, wire.Unavailable("taking over")
					}
					return &pb.Empty{}, nil
				})
				if _, err := node.Listen(name); err != nil {
					t.Fatal(err)
				}
			}
			net.Pause("a:1")
			router := wire.NewRouter(wire.NewNode(net.Node("client")), names, cluster)
			for _, group := range []realm.Shard{0, 3} {
				if _, err := wire.Reach.Ask(t.Context(), router, group, &pb.Milestone{}); err != nil {
					t.Fatal(err)
				}
			}
			if late := time.Since(start) - election; late > 250*time.Millisecond {
				t.Errorf("the calls ended %v after an election at %v", late, election)
			}
		})
	}
}
