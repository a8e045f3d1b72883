package timeline

import (
	"context"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"github.com/realmfs/realmfs/internal/realm"
	"github.com/realmfs/realmfs/internal/wire"
	"github.com/realmfs/realmfs/internal/wire/pb"
)

// Clients name the stores that they cannot call. The fault may be theirs, or they may lie, so
// their word takes no store out. It only shows in the status, and stops evening out towards that store.

const (
	complaintLasts = 3 * wire.UnreachableEvery
	// A store counts as unreachable if at least one client in complainersOneIn says so.
	complainersOneIn = 10
)

type complaint struct {
	stores []uint32
	heard  time.Time
}

func (l *leader) unreachable(ctx context.Context, request *pb.UnreachableRequest) (_ *pb.Empty, err error) {
	if len(request.Stores) > wire.MaxUnreachable {
		return nil, wire.Malformed("at most %d stores can be named, not %d", wire.MaxUnreachable, len(request.Stores))
	}
	if err := l.guardSession(ctx, request.Session, request.Pass); err != nil {
		return nil, err
	}
	l.group.View(func(pebble.Reader) {
		l.mu.Lock()
		defer l.mu.Unlock()
		if id := realm.Session(request.Session); l.machine.sessions[id] != nil {
			l.complaints[id] = complaint{slices.Compact(slices.Sorted(slices.Values(request.Stores))), time.Now()}
		} else {
			err = wire.Ended(id)
		}
	})
	return &pb.Empty{}, err
}

// weighComplaints enters them in the health of the stores that are up.
func (l *leader) weighComplaints() {
	l.group.View(func(pebble.Reader) {
		l.mu.Lock()
		defer l.mu.Unlock()
		counts := map[uint32]int{}
		for session, c := range l.complaints {
			if l.machine.sessions[session] == nil || time.Since(c.heard) > complaintLasts {
				delete(l.complaints, session)
				continue
			}
			for _, store := range c.stores {
				counts[store]++
			}
		}
		for id, health := range l.health {
			if health.Complainers = counts[id]; counts[id]*complainersOneIn < len(l.machine.sessions) || l.machine.cluster.Store(id).GetDown() {
				health.Complainers = 0
			}
			l.health[id] = health
		}
	})
}

func (l *leader) unreachableAmong(stores []*pb.Store) (found []*pb.UnreachableStore) {
	l.mu.Lock()
	defer l.mu.Unlock()
	for _, store := range stores {
		if count := l.health[store.Id].Complainers; count > 0 {
			found = append(found, &pb.UnreachableStore{Store: store.Id, Clients: uint32(count)})
		}
	}
	return found
}
