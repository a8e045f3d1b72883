// Package admin is what an operator asks of a running cluster: how it is doing,
// whether its data is whole, and which clients it has. It holds no session and
// keeps no state. Every question is bounded in time, whatever is paused.
package admin

import (
	"context"
	"fmt"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/realmfs/realmfs/internal/realm"
	"github.com/realmfs/realmfs/internal/wire"
	"github.com/realmfs/realmfs/internal/wire/roster"
)

const (
	// askLimit is how long one node gets to answer a small question.
	askLimit = 2 * time.Second
	// leaderLimit is how long a group gets, which may include an election.
	leaderLimit = 10 * time.Second
	callsAtOnce = 1024
)

// connect refuses a cluster of a later level, whose answers this program might misread.
func connect(ctx context.Context, network wire.Network, metas []string) (*wire.Router, error) {
	router, err := discover(ctx, network, metas)
	if err != nil {
		return nil, err
	}
	return router, roster.Level(router.Cluster()).Check()
}

func discover(ctx context.Context, network wire.Network, metas []string) (*wire.Router, error) {
	ctx, cancel := wire.WithSilenceLimit(ctx, 2*askLimit)
	defer cancel()
	return wire.Discover(ctx, wire.NewNode(network), metas)
}

// ask calls the leader of a group.
func ask[Q, R any](ctx context.Context, router *wire.Router, method wire.Method[Q, R], group realm.Shard, request *Q) (*R, error) {
	ctx, cancel := context.WithTimeoutCause(ctx, leaderLimit,
		fmt.Errorf("no leader of %s answers; 'realmfs status' says why", GroupName(group)))
	defer cancel()
	return method.Ask(ctx, router, group, request)
}

// call asks one node, once.
func call[Q, R any](ctx context.Context, node *wire.Node, address string, method wire.Method[Q, R], request *Q, limit time.Duration) (*R, error) {
	attempt, cancel := wire.WithSilenceLimit(ctx, limit)
	defer cancel()
	reply, err := method.Call(attempt, node, address, request)
	if err != nil && attempt.Err() != nil && ctx.Err() == nil {
		err = wire.Unavailable("no answer from %s within %v", address, limit)
	}
	return reply, err
}

// fanOut runs f on all the items at once, so that silent nodes cost one wait together.
func fanOut[T any](items []T, f func(int, T)) {
	var calls errgroup.Group
	calls.SetLimit(callsAtOnce)
	for i, item := range items {
		calls.Go(func() error { f(i, item); return nil })
	}
	_ = calls.Wait()
}

// GroupName is what people call a Raft group.
func GroupName(group realm.Shard) string {
	if group == realm.Timeline {
		return "the timeline"
	}
	return fmt.Sprint("shard ", group)
}
