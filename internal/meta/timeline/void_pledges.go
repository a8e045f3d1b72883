package timeline

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"sync"

	"github.com/realmfs/realmfs/internal/placement"
	"github.com/realmfs/realmfs/internal/wire"
	"github.com/realmfs/realmfs/internal/wire/pb"
)

// voidPledges comes before an era begins. A meta node that a forced recovery has abandoned may still run, and keep a
// pledge (see replica/pledge.go). It would then serve the ended era with a member that is put back on an old disk.
// No pledge is left once all meta nodes have answered, or so many stores that the rest cannot be its arbiters.
func (l *leader) voidPledges(cluster *placement.Map) error {
	current, _ := l.crews()
	var stores, metas []string
	for _, store := range cluster.Present() {
		stores = append(stores, store.Address)
	}
	var calls sync.WaitGroup
	calls.Go(func() { stores = l.voidPledgesAt(stores) })
	calls.Go(func() { metas = l.voidPledgesAt(current.Metas) })
	calls.Wait()
	if len(metas) == 0 || len(stores) < wire.Arbiters || len(current.Crews[0].Seats) != wire.PledgingSeats {
		return nil
	}
	return fmt.Errorf("an answer from all but %d of the stores (%d are silent, such as %s), or else from a meta node at %s, which may be an empty one",
		wire.Arbiters-1, len(stores), stores[0], strings.Join(metas, " and "))
}

// voidPledgesAt returns the nodes that have not answered.
func (l *leader) voidPledgesAt(addresses []string) (silent []string) {
	ctx, cancel := context.WithTimeout(l.ctx, wire.HeartbeatEvery)
	defer cancel()
	silent = slices.Clone(addresses)
	var calls sync.WaitGroup
	for i, address := range addresses {
		calls.Go(func() {
			if _, err := wire.VoidPledges.Call(ctx, l.router.Node, address, &pb.Empty{}); err == nil {
				silent[i] = ""
			}
		})
	}
	calls.Wait()
	return slices.DeleteFunc(silent, func(address string) bool { return address == "" })
}
