//go:build heavy

package transport

import (
	"context"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/realmfs/realmfs/internal/realm"
	"github.com/realmfs/realmfs/internal/wire"
	"github.com/realmfs/realmfs/internal/wire/pb"
)

// Promise A17. The sockets, the routers with their probes, the choice of priorities and the sensor of idle processors
// are all real. The test counts the crowd's calls that are served during each of a save's, so the machine's speed does not matter.
func TestASavesCallsGoAheadOfALaunch(t *testing.T) {
	const crowd, saves, callWork = 1500, 30, time.Millisecond
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(2))
	network, address := New(), freeAddress(t)
	server := wire.NewNode(network)
	var served atomic.Int64
	work := func() {
		for began := time.Now(); time.Since(began) < callWork; {
			continue
		}
		served.Add(1)
	}
	wire.Leader.Handle(server, func(context.Context, *pb.Header) (*pb.Empty, error) { work(); return &pb.Empty{}, nil })
	wire.Stat.Handle(server, func(context.Context, *pb.StatRequest) (*pb.StatReply, error) { work(); return &pb.StatReply{}, nil })
	wire.Commit.Handle(server, func(context.Context, *pb.CommitRequest) (*pb.CommitReply, error) { return &pb.CommitReply{}, nil })
	serveOn(t, network, address, server.Serve)
	connect := func() *wire.Router {
		own := New()
		t.Cleanup(func() { own.Close() })
		node := wire.NewNode(own)
		node.ReadInBackground(false)
		router := wire.NewRouter(node, []string{address}, &pb.Cluster{})
		router.SetCrowd(crowd)
		return router
	}

	ctx, cancel := context.WithCancel(t.Context())
	var reading, answered sync.WaitGroup
	defer reading.Wait()
	defer cancel()
	for range crowd {
		answered.Add(1)
		router, done := connect(), sync.OnceFunc(answered.Done)
		reading.Go(func() {
			for ; ctx.Err() == nil; done() {
				_, _ = wire.Stat.Ask(ctx, router, realm.Timeline, &pb.StatRequest{})
			}
		})
	}
	answered.Wait() // So nobody starves.

	saver := connect()
	var ahead []int64
	for range saves {
		before := served.Load()
		_, lookup := wire.Stat.Ask(ctx, saver, realm.Timeline, &pb.StatRequest{})
		between := served.Load()
		if _, err := wire.Commit.Ask(ctx, saver, realm.Timeline, &pb.CommitRequest{}); err != nil || lookup != nil {
			t.Fatal(lookup, err)
		}
		ahead = append(ahead, between-before, served.Load()-between)
	}
	slices.Sort(ahead)
	if t.Log(ahead); ahead[len(ahead)*9/10] > 256 {
		t.Error("over 256 of the crowd's calls were ahead of more than a tenth of the saves'")
	}
}
