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
	return Is(err, pb.Failure_WRONG_CLUSTER) || NotUnderstood(err)
}

// OutwaitStrangers makes calls wait however many addresses are taken. That is for a caller who
// has something to lose. Others fail once strangers have most of a crew's, so as to say why.
func (r *Router) OutwaitStrangers() { r.outwaits.Store(true) }

// attemptCall makes a call, and reports whether its outcome is final. A stranger counts as a meta that is down.
func (r *Router) attemptCall(ctx context.Context, to *route, call func() error) (final bool) {
	err := call()
	if !mayBeStrangers(err) {
		return !Passing(err)
	}
	if err = sayHello(ctx, r.through(to.via), to.address); err == nil {
		return !Passing(call()) // The meta may have come back since the refusal.
	}
	return mayBeStrangers(err) && !r.outwaits.Load() && r.isTakenOver(ctx, to.group)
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
	ctx, cancel := node.probing(ctx, 0)
	defer cancel()
	_, err := Hello.Call(ctx, node, address, &pb.Empty{})
	return err
}
