package wire

import (
	"context"
	"sync"
	"sync/atomic"

	"github.com/realmfs/realmfs/internal/realm"
	"github.com/realmfs/realmfs/internal/wire/pb"
	"github.com/realmfs/realmfs/internal/wire/roster"
)

// A dead node's address may be taken by a stranger: a node of another cluster, kind or release, or
// any other program. Its refusals say nothing of the request. A client that took one for final would
// drop its accepted writes, and would keep calling that address while the rest of the crew serves.

func mayBeStrangers(err error) bool {
	return Is(err, pb.Failure_WRONG_CLUSTER) || Is(err, pb.Failure_MALFORMED)
}

// isFinal judges the outcome of a call. A stranger counts as a meta that is down, unless strangers
// have most of the crew's addresses. Waiting is then of no use, and the caller must hear why.
func (r *Router) isFinal(ctx context.Context, from *route, err error) bool {
	if !mayBeStrangers(err) {
		return !Passing(err)
	}
	err = sayHello(ctx, r.through(from.via), from.address)
	return err == nil || mayBeStrangers(err) && r.isTakenOver(ctx, from.group)
}

func (r *Router) isTakenOver(ctx context.Context, group realm.Shard) bool {
	addresses := roster.Addresses(roster.CrewOf(r.Cluster(), group))
	var strangers atomic.Int64
	var calls sync.WaitGroup
	for _, address := range addresses {
		calls.Go(func() {
			if mayBeStrangers(sayHello(ctx, r.Node, address)) {
				strangers.Add(1)
			}
		})
	}
	calls.Wait()
	return 2*int(strangers.Load()) >= len(addresses)
}

func sayHello(ctx context.Context, node *Node, address string) error {
	ctx, cancel := probing(ctx)
	defer cancel()
	_, err := Hello.Call(ctx, node, address, &pb.Empty{})
	return err
}
