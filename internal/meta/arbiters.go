package meta

import (
	"context"
	"net"
	"slices"

	"github.com/realmfs/realmfs/internal/realm"
	"github.com/realmfs/realmfs/internal/wire"
	"github.com/realmfs/realmfs/internal/wire/pb"
)

// arbiters is replica.Config.Arbiters.
func (n *node) arbiters(ctx context.Context, keeper string) []string {
	status, _ := wire.TimelineStatus.Ask(ctx, n.router, realm.Timeline, &pb.Empty{}) // Without an answer there are none for now.
	return rankArbiters(status.GetMap().GetStores(), n.Advertise, keeper)
}

// rankArbiters orders the stores that are up. Those on the keeper's machine would die with the keeper, and then could not
// free this node, so they are left out. Those on this node's machine come last, since its reboot would void the pledge.
func rankArbiters(stores []*pb.Store, self, keeper string) []string {
	var firstOfDomain, others, own []string
	domains := map[string]bool{}
	for _, store := range stores {
		switch host := hostOf(store.Address); {
		case store.Down:
		case host == hostOf(self):
			own = append(own, store.Address)
		case host == hostOf(keeper):
		case domains[store.Domain]:
			others = append(others, store.Address)
		default:
			firstOfDomain, domains[store.Domain] = append(firstOfDomain, store.Address), true
		}
	}
	return slices.Concat(firstOfDomain, others, own)
}

func hostOf(address string) string {
	host, _, _ := net.SplitHostPort(address) // Addresses have been checked.
	return host
}
