package timeline

import (
	"context"
	"slices"
	"syscall"

	"github.com/realmfs/realmfs/internal/placement"
	"github.com/realmfs/realmfs/internal/wire"
	"github.com/realmfs/realmfs/internal/wire/pb"
)

func (l *leader) arrangeStores(ctx context.Context, request *pb.ArrangeStoresRequest) (*pb.MapChange, error) {
	if err := l.group.Barrier(ctx); err != nil {
		return nil, err
	}
	cluster, health := l.clusterMap(), l.storeHealth()
	if slices.ContainsFunc(cluster.Stores, func(store *pb.Store) bool { return !store.Down && health[store.Id].Status == nil }) {
		return nil, wire.Unavailable("the timeline's leader has yet to hear which stores are up")
	}
	change, refusal := placement.Arrange(cluster, health, request)
	if refusal != nil {
		return nil, wire.Denied(syscall.EINVAL, "%v", refusal)
	}
	if change != nil {
		if err := l.replan(ctx, cluster, change); err != nil {
			return nil, err
		}
	}
	return l.clusterMap().Since(0), nil
}

// replan commits a change, which has no effect if the map has changed meanwhile.
func (l *leader) replan(ctx context.Context, base *placement.Map, change *pb.MapChange) error {
	replan := &pb.TimelineCommand_Replan{Base: uint64(base.Position), Change: change}
	if _, err := propose[pb.Empty](ctx, l, &pb.TimelineCommand{What: &pb.TimelineCommand_Replan_{Replan: replan}}); err != nil {
		return err
	}
	for _, store := range change.Stores {
		l.log.Info("store changed", "store", store.Id, "address", store.Address,
			"down", store.Down, "out", store.Out, "full", store.Full, "draining", store.Draining, "removed", store.Removed)
	}
	if len(change.Groups) > 0 {
		l.log.Info("groups changed", "groups", len(change.Groups))
	}
	return nil
}

func errRemoved(id uint32) error {
	return wire.Denied(syscall.EIDRM,
		"store %d has been removed from the cluster, which needs nothing that it holds: empty its data directory, and it will join as a new store", id)
}
