package timeline

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"sync"

	"github.com/cockroachdb/pebble/v2"

	"github.com/realmfs/realmfs/internal/placement"
	"github.com/realmfs/realmfs/internal/wire"
	"github.com/realmfs/realmfs/internal/wire/pb"
)

// Metas that have all lost their directories found a new cluster, and any three empty stores
// complete it. The stores that have data then object, and the timeline opens no session:
//
//   - for a single one, if it has never opened any, so that no work is held up;
//   - otherwise only if they outnumber its own stores, so that a stray disk stops nothing.
//
// A store that objects at its start then exits, so an objection lasts as long as the meta node
// runs. An operator overrules it by emptying that store, or by stopping it and restarting the metas.

const maxObjectors = 4096

// objector names a store's disk. Its address would not do, since one that exits may be started again at ever new ones.
type objector struct {
	cluster uint64
	store   uint32
}

// objectors has the latest address of each store that has objected.
type objectors struct {
	mu        sync.Mutex
	addresses map[objector]string
}

func (s *Service) hearObjection(_ context.Context, objection *pb.Objection) (*pb.Empty, error) {
	if len(objection.Address) > maxLabel {
		return nil, wire.Malformed("a store's address has at most %d bytes", maxLabel)
	}
	o := &s.objectors
	o.mu.Lock()
	defer o.mu.Unlock()
	if o.addresses == nil {
		o.addresses = map[objector]string{}
	}
	if who := (objector{objection.Cluster, objection.Store}); o.addresses[who] != objection.Address && len(o.addresses) < maxObjectors {
		o.addresses[who] = objection.Address
		s.log.Error("a store that has another cluster's data was told to join this one",
			"store", objection.Address, "cluster", fmt.Sprintf("%016x", objection.Cluster))
	}
	return &pb.Empty{}, nil
}

// objection says why no session may be opened, or returns "".
func (l *leader) objection() string {
	standing := map[string]uint64{}
	l.objectors.mu.Lock()
	for who, address := range l.objectors.addresses {
		standing[address] = max(standing[address], who.cluster)
	}
	l.objectors.mu.Unlock()
	if len(standing) == 0 {
		return ""
	}
	var cluster *placement.Map
	var unused bool
	l.group.View(func(pebble.Reader) { cluster, unused = l.machine.cluster, l.machine.totals.Unused })
	for _, store := range cluster.Stores {
		if !store.Down && !store.Removed { // It has been emptied.
			delete(standing, store.Address)
		}
	}
	counts := map[uint64]int{}
	for _, address := range slices.Sorted(maps.Keys(standing)) {
		other := standing[address]
		if counts[other]++; unused || counts[other] > len(cluster.Present()) {
			return fmt.Sprintf("stores such as %s have the data of another cluster (%016x), so the meta nodes may lack their directories: put those back. "+
				"If this cluster is the right one, empty those stores, or stop them and restart the meta nodes", address, other)
		}
	}
	return ""
}
