//go:build heavy

package transport

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/realmfs/realmfs/internal/credential"
	"github.com/realmfs/realmfs/internal/realm"
	"github.com/realmfs/realmfs/internal/wire"
	"github.com/realmfs/realmfs/internal/wire/pb"
)

// One call from each caller is worth about 10 s of the client's budget. Served in turn, none
// would wait longer than that, unless a router gave up its try after 5 s and joined the queue's end.
func TestAPacedClientsCallsAreAnsweredInTurn(t *testing.T) {
	const callers, limit = 2500, 20 * time.Second
	issue, address := newIssuer(t), freeAddress(t)
	network := issue(as(credential.Server))
	server := wire.NewNode(network)
	var served, answered, starved atomic.Int64
	wire.Leader.Handle(server, func(context.Context, *pb.Header) (*pb.Empty, error) { return &pb.Empty{}, nil })
	wire.ShardStatus.Handle(server, func(context.Context, *pb.ShardStatusRequest) (*pb.ShardStatus, error) {
		served.Add(1)
		return &pb.ShardStatus{}, nil
	})
	serveOn(t, network, address, server.Serve)

	ctx, cancel := context.WithTimeout(t.Context(), limit+5*time.Second)
	var saving, asking sync.WaitGroup
	defer saving.Wait()
	defer cancel()
	// A client is paced only while another saves. That the commit is refused makes no difference.
	saver := wire.NewNode(issue(as(credential.Render)))
	save := func() { _, _ = wire.Commit.Call(ctx, saver, address, &pb.CommitRequest{}) }
	save()
	saving.Go(func() {
		for wire.Sleep(ctx, time.Second) == nil {
			save()
		}
	})

	router := wire.NewRouter(wire.NewNode(issue(as(credential.Render))), []string{address}, &pb.Cluster{})
	for range callers {
		asking.Go(func() {
			for ctx.Err() == nil {
				patience, stop := context.WithTimeout(ctx, limit)
				if _, err := wire.ShardStatus.Ask(patience, router, realm.Timeline, &pb.ShardStatusRequest{}); err == nil {
					answered.Add(1)
				} else if ctx.Err() == nil {
					starved.Add(1)
				}
				stop()
			}
		})
	}
	if asking.Wait(); starved.Load() > 0 {
		t.Errorf("%d calls had no answer within %v; the server ran %d, and %d of its answers were taken",
			starved.Load(), limit, served.Load(), answered.Load())
	}
}
