package admin

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/realmfs/realmfs/internal/meta/replica"
	"github.com/realmfs/realmfs/internal/realm"
	"github.com/realmfs/realmfs/internal/wire"
	"github.com/realmfs/realmfs/internal/wire/pb"
	"github.com/realmfs/realmfs/internal/wire/roster"
)

// These wait for as long as the copying takes. If the context ends first, the
// cluster carries on by itself.

const progressEvery = 100 * time.Millisecond

// operation holds the latest roster while it is being changed.
type operation struct {
	router *wire.Router
	*pb.Cluster
}

func operate(ctx context.Context, network wire.Network, metas []string) (*operation, error) {
	router, err := connect(ctx, network, metas)
	if err != nil {
		return nil, err
	}
	current, err := ask(ctx, router, wire.Roster, realm.Timeline, &pb.Empty{})
	return &operation{router, current}, err
}

// AddShard adds a shard, and returns it with its crew once it takes new directories.
func AddShard(ctx context.Context, network wire.Network, metas []string) (shard realm.Shard, crew []string, err error) {
	o, err := operate(ctx, network, metas)
	if err != nil {
		return 0, nil, err
	}
	// After an interruption this is the shard that was being added.
	number := o.Open + 1
	err = o.arrange(ctx, &pb.ArrangeRequest{What: &pb.ArrangeRequest_Shard{Shard: number}}, func() bool { return o.Shards >= number })
	if err == nil {
		err = o.await(ctx, func() bool { return o.Open >= number })
	}
	return realm.Shard(number), roster.Addresses(roster.CrewOf(o.Cluster, realm.Shard(number))), err
}

// DrainMeta gives a meta node's seat, if it has one, to a spare, and waits until
// that has caught up. With remove, it then takes the node off the roster.
func DrainMeta(ctx context.Context, network wire.Network, metas []string, address string, remove bool) error {
	o, err := operate(ctx, network, metas)
	if err != nil {
		return err
	}
	// A drain that has begun already is asked for again, since the timeline refuses one that cannot go on.
	request, begun := &pb.ArrangeRequest{What: &pb.ArrangeRequest_Drain{Drain: address}}, slices.Contains(o.Draining, address)
	err = o.arrange(ctx, request, func() bool { return slices.Contains(o.Draining, address) && (!begun || request.Version == o.Version) })
	if err != nil {
		return err
	}
	if crew, place := roster.Seat(o.Cluster, address); crew != nil {
		i := slices.Index(o.Crews, crew)
		err = o.await(ctx, func() bool { heir := o.Crews[i].Seats[place]; return heir.Address != address && o.caughtUp(ctx, heir) })
	}
	if err == nil { // Also if the seat had moved before this call.
		err = o.await(ctx, func() bool { return !roster.IsSource(o.Cluster, address) })
	}
	if err != nil || !remove {
		return err
	}
	// Being on the roster is no sign of failure: it may have been started again.
	return o.arrange(ctx, &pb.ArrangeRequest{What: &pb.ArrangeRequest_Forget{Forget: address}},
		func() bool { return !slices.Contains(o.Draining, address) })
}

func (o *operation) caughtUp(ctx context.Context, seat *pb.Seat) bool {
	status, err := call(ctx, o.router.Node, seat.Address, replica.Status, &pb.Empty{}, askLimit)
	return err == nil && status.Tenure == seat.Tenure && !status.Recovering
}

// arrange asks for a change until the roster shows it.
func (o *operation) arrange(ctx context.Context, request *pb.ArrangeRequest, made func() bool) error {
	for !made() {
		o.router.Learn(o.Cluster)
		request.Version = o.Version
		current, err := wire.Arrange.Ask(ctx, o.router, realm.Timeline, request)
		if err != nil {
			return err
		}
		o.Cluster = current
	}
	return nil
}

func (o *operation) await(ctx context.Context, done func() bool) error {
	for !done() {
		_ = wire.Sleep(ctx, progressEvery)
		current, err := o.router.Refresh(ctx)
		if err != nil {
			return fmt.Errorf("the change goes on, and 'realmfs status' shows how far it is: %w", err)
		}
		o.Cluster = current
	}
	return nil
}
