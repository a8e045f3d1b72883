package store

import (
	"context"
	"sync"

	"github.com/realmfs/realmfs/internal/realm"
	"github.com/realmfs/realmfs/internal/wire"
	"github.com/realmfs/realmfs/internal/wire/pb"
	"github.com/realmfs/realmfs/internal/wire/roster"
)

// object tells the store's metas that it belongs to another cluster than they do. They may have
// started without their directories, and cannot tell that from a first start.
func object(ctx context.Context, config Config, own stamp) {
	ctx, cancel := context.WithTimeout(ctx, wire.LongPoll+wire.HeartbeatEvery) // Discover may wait for silent metas.
	defer cancel()
	node := wire.NewNode(config.Network) // They would refuse one that names the store's cluster.
	router, err := wire.Discover(ctx, node, config.Metas)
	if err != nil || own.Store == 0 || router.Cluster().Id == own.Cluster {
		return
	}
	// Each is told, so that the first leader knows before it serves anybody.
	var calls sync.WaitGroup
	for _, address := range roster.Addresses(roster.CrewOf(router.Cluster(), realm.Timeline)) {
		calls.Go(func() {
			// The store's next report or start tries again.
			_, _ = wire.Object.Call(ctx, node, address, &pb.Objection{Address: config.Advertise, Cluster: own.Cluster, Store: own.Store})
		})
	}
	calls.Wait()
}
