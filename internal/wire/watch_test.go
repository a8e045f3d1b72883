package wire_test

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/realmfs/realmfs/internal/lab/sim/simnet"
	"github.com/realmfs/realmfs/internal/level"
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

// A crew that has too much to do to elect a leader must be left alone enough to do so.
func TestCallersEaseOffWhileAGroupHasNoLeader(t *testing.T) {
	for _, c := range []struct {
		crowd       uint32
		from, calls int // In the ten seconds from then on.
	}{{crowd: 1, from: 10, calls: 60}, {crowd: 10000, from: 0, calls: 100}} {
		synctest.Test(t, func(t *testing.T) {
			net, names := simnet.New(1), []string{"a:1", "b:1", "c:1"}
			defer net.Close()
			cluster, err := roster.Found(names, 1, 0)
			if err != nil {
				t.Fatal(err)
			}
			from := time.Now().Add(time.Duration(c.from) * time.Second)
			var calls atomic.Int32
			net.SetHook(func(simnet.Call) simnet.Fate {
				if !time.Now().Before(from) {
					calls.Add(1)
				}
				return simnet.Fate{DropRequest: true}
			})
			router := wire.NewRouter(wire.NewNode(net.Node("client")), names, cluster)
			router.SetCrowd(c.crowd)
			ctx, cancel := context.WithDeadline(t.Context(), from.Add(10*time.Second))
			defer cancel()
			_, _ = wire.Reach.Ask(ctx, router, 0, &pb.Milestone{})
			if n := int(calls.Load()); n == 0 || n > c.calls {
				t.Errorf("one of %d callers made %d calls in 10 s", c.crowd, n)
			}
		})
	}
}

// Probes of a leader that is only busy would take up half of what it can answer.
func TestCrowdGivesABusyLeaderTime(t *testing.T) {
	for crowd, probed := range map[uint32]bool{1: true, 10000: false} {
		synctest.Test(t, func(t *testing.T) {
			net, names := simnet.New(1), []string{"a:1"}
			defer net.Close()
			cluster, err := roster.Found(names, 1, 0)
			if err != nil {
				t.Fatal(err)
			}
			var asked atomic.Bool
			node := wire.NewNode(net.Node(names[0]))
			wire.Leader.Handle(node, func(context.Context, *pb.Header) (*pb.Empty, error) {
				asked.Store(true)
				return &pb.Empty{}, nil
			})
			wire.Reach.Handle(node, func(ctx context.Context, _ *pb.Milestone) (*pb.Empty, error) {
				return &pb.Empty{}, wire.Sleep(ctx, 1500*time.Millisecond)
			})
			if _, err := node.Listen(names[0]); err != nil {
				t.Fatal(err)
			}
			router := wire.NewRouter(wire.NewNode(net.Node("client")), names, cluster)
			router.SetCrowd(crowd)
			if _, err := wire.Reach.Ask(t.Context(), router, 0, &pb.Milestone{}); err != nil || asked.Load() != probed {
				t.Errorf("one of %d callers: probed %v, error %v", crowd, asked.Load(), err)
			}
		})
	}
}

// See journal/bug-probes-drown-busy-metas.md. Every answer takes 4 s, and one caller of 3,000 keeps a call waiting at each group.
func TestACrowdLeavesBusyMetasTheirTimeForWork(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		net, names := simnet.New(1), []string{"a:1", "b:1", "c:1"}
		defer net.Close()
		cluster, err := roster.Found(names, 2, 0)
		if err != nil {
			t.Fatal(err)
		}
		router := wire.NewRouter(wire.NewNode(net.Node("client")), names, cluster)
		router.SetCrowd(3000)
		var probes atomic.Int32
		net.SetHook(func(call simnet.Call) simnet.Fate {
			if call.Request.Method != wire.Reach.ID {
				probes.Add(1)
			}
			turn := make(chan struct{})
			time.AfterFunc(4*time.Second, func() { close(turn) })
			return simnet.Fate{HoldRequest: turn}
		})
		for _, name := range names {
			node := wire.NewNode(net.Node(name))
			wire.Leader.Handle(node, func(_ context.Context, header *pb.Header) (*pb.Empty, error) {
				if leader := router.Leader(realm.Shard(header.Shard)); leader != name {
					return nil, wire.NotLeader(leader)
				}
				return &pb.Empty{}, nil
			})
			wire.Reach.Handle(node, func(context.Context, *pb.Milestone) (*pb.Empty, error) { return &pb.Empty{}, nil })
			if _, err := node.Listen(name); err != nil {
				t.Fatal(err)
			}
		}
		const groups, callsEach = 3, 30
		var callers sync.WaitGroup
		for group := range realm.Shard(groups) {
			callers.Go(func() {
				for range callsEach {
					if _, err := wire.Reach.Ask(t.Context(), router, group, &pb.Milestone{}); err != nil {
						t.Error(err)
					}
				}
			})
		}
		callers.Wait()
		if t.Log(probes.Load(), "probes"); probes.Load() > 5*groups*callsEach {
			t.Error("that is more than five for each call")
		}
	})
}

func TestReadersOfALargeFarmDoNotProbeALeaderThatIsAsSlowAsUsual(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		net := simnet.New(1)
		defer net.Close()
		leader, client := wire.NewNode(net.Node("a:1")), wire.NewNode(net.Node("client"))
		wire.Leader.Handle(leader, func(context.Context, *pb.Header) (*pb.Empty, error) {
			t.Error("it was probed")
			return &pb.Empty{}, nil
		})
		var seconds atomic.Int64
		wire.Stat.Handle(leader, func(ctx context.Context, _ *pb.StatRequest) (*pb.StatReply, error) {
			return &pb.StatReply{}, wire.Sleep(ctx, time.Duration(seconds.Add(1))*time.Second)
		})
		if _, err := leader.Listen("a:1"); err != nil {
			t.Fatal(err)
		}
		client.ReadInBackground(false)
		router := wire.NewRouter(client, []string{"a:1"}, &pb.Cluster{})
		router.SetCrowd(1200)
		for range 4 {
			if _, err := wire.Stat.Ask(t.Context(), router, 0, &pb.StatRequest{}); err != nil {
				t.Fatal(err)
			}
		}
	})
}

// Heirs tell of themselves from level 4 on, so a large crowd need hardly look for one.
func TestALargeCrowdRarelyProbesACrewWithoutALeader(t *testing.T) {
	for servers, rarely := range map[level.Level]bool{level.Three: false, level.Four: true} {
		synctest.Test(t, func(t *testing.T) {
			net, names := simnet.New(1), []string{"a:1", "b:1", "c:1"}
			defer net.Close()
			cluster, err := roster.Found(names, 1, 0)
			if err != nil {
				t.Fatal(err)
			}
			cluster.Levels = &pb.Levels{Servers: int32(servers)}
			var probes atomic.Int32
			for _, name := range names {
				node := wire.NewNode(net.Node(name))
				wire.Leader.Handle(node, func(context.Context, *pb.Header) (*pb.Empty, error) { probes.Add(1); return nil, wire.NotLeader("") })
				wire.Reach.Handle(node, func(context.Context, *pb.Milestone) (*pb.Empty, error) { return nil, wire.NotLeader("") })
				if _, err := node.Listen(name); err != nil {
					t.Fatal(err)
				}
			}
			router := wire.NewRouter(wire.NewNode(net.Node("client")), names, cluster)
			router.SetCrowd(10000)
			ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
			defer cancel()
			_, _ = wire.Reach.Ask(ctx, router, 0, &pb.Milestone{})
			// A round asks two members. The gaps are at least 3.75 s, or else under 4 s and mostly 2.
			if n := probes.Load(); n == 0 || n <= 2*17 != rarely {
				t.Errorf("at level %d there were %d probes in a minute", servers, n)
			}
		})
	}
}
