package admin

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/realmfs/realmfs/internal/placement"
	"github.com/realmfs/realmfs/internal/wire"
	"github.com/realmfs/realmfs/internal/wire/pb"
)

// StoreReport is the state of one store.
type StoreReport struct {
	ID      uint32 `json:"id"`
	Name    string `json:"name"`
	Address string `json:"address"`
	Domain  string `json:"domain"`
	State   State  `json:"state"`
	Why     string `json:"why,omitempty"` // Unless it is up.
	Full    bool   `json:"full"`
	// Groups counts the replica groups and the columns that rely on it.
	Groups   int  `json:"groups"`
	Draining bool `json:"draining"`
	// MaintenanceUntil is zero unless it is in maintenance.
	MaintenanceUntil time.Time `json:"maintenance_until,omitzero"`

	CapacityBytes uint64 `json:"capacity_bytes"`
	StoredBytes   uint64 `json:"stored_bytes"`
	TrashBytes    uint64 `json:"trash_bytes"`
	FreeBytes     uint64 `json:"free_bytes"`
	WrittenBytes  uint64 `json:"written_bytes"`
	Versions      uint64 `json:"versions"`
	Staged        uint64 `json:"staged"`
	MissingCopies uint64 `json:"missing_copies"`
	Repaired      uint64 `json:"repaired_copies"`
	Clones        uint64 `json:"clones"`

	cause  cause
	status *pb.StoreStatus // Nil if it did not answer.
}

// Drained reports whether the cluster has no more use for the store.
func (r StoreReport) Drained() bool { return r.Draining && r.Groups == 0 }

func (r *Report) storesByID() map[uint32]StoreReport {
	stores := map[uint32]StoreReport{}
	for _, store := range r.Stores {
		stores[store.ID] = store
	}
	return stores
}

// storesToAsk returns those of the map, and those that are expected and were never in it.
func (s *survey) storesToAsk(cluster *placement.Map) []*pb.Store {
	stores, known := cluster.Present(), map[string]bool{}
	for _, store := range cluster.Stores {
		known[store.GetAddress()] = true
	}
	order := map[string]int{}
	for i, address := range s.target.Stores {
		if order[address] = i + 1; !known[address] {
			stores = append(stores, &pb.Store{Address: address})
		}
	}
	slices.SortStableFunc(stores, func(a, b *pb.Store) int { return order[a.GetAddress()] - order[b.GetAddress()] })
	return stores
}

// askStores takes a nil map if the timeline did not answer.
func (s *survey) askStores(ctx context.Context, cluster *placement.Map, uninformed []uint32) {
	mapped := cluster != nil
	if !mapped {
		cluster = &placement.Map{}
	}
	stores, duties := s.storesToAsk(cluster), cluster.Duties()
	required := map[uint32]uint64{} // The position with which each must have caught up.
	for _, group := range cluster.GroupsAndColumns() {
		for _, member := range group.GetMembers() {
			required[member] = max(required[member], group.GetSince())
		}
	}
	answers := make([]answer[pb.StoreStatus], len(stores))
	fanOut(stores, func(i int, store *pb.Store) {
		ask := func() (a answer[pb.StoreStatus]) {
			a.reply, a.err = call(ctx, s.node, store.GetAddress(), wire.StoreStatus, &pb.Empty{}, askLimit)
			return a
		}
		answers[i] = settle(ctx, ask(), ask, func(status *pb.StoreStatus) bool { return storeBehind(store, status, required[store.GetId()]) != well })
	})
	for i, store := range stores {
		status, err := answers[i].reply, answers[i].err
		report := s.addStore(store, status)
		s.noteClock(report.Name, status.GetClock())
		report.Groups = duties[store.GetId()]
		if placement.InMaintenance(store) {
			report.MaintenanceUntil = time.Unix(0, store.MaintenanceUntil)
		}
		switch {
		case err != nil:
			report.State, report.Why = Silent, err.Error()
			if !report.Drained() {
				report.cause = silence(store, report.Groups)
				s.unknown()
			}
			continue
		case !mapped || report.Drained(): // There is nothing to hold it against.
		case status.HungSeconds > 0:
			report.State, report.cause, report.Why = Silent, hung, fmt.Sprintf("its disk has given no answer, or only errors, for %d s", status.HungSeconds)
			continue
		case store.GetDown() && store.GetIncarnation() > status.Incarnation: // Being taken for down has ended that one.
			report.cause = unheard
		case store.GetId() == 0 || store.GetIncarnation() != status.Incarnation:
			report.cause = starting
		case store.GetDown() || store.GetOut():
			report.cause = unheard
		case slices.Contains(uninformed, store.GetId()):
			report.cause = untold
		default:
			report.cause = storeBehind(store, status, required[store.GetId()])
		}
		if report.cause != well {
			report.State, report.Why = CatchingUp, causes[report.cause].one
		}
	}
	s.explainStores(cluster)
}

func silence(store *pb.Store, groups int) cause {
	switch {
	case !store.GetOut() && placement.InMaintenance(store):
		return inMaintenance
	case !store.GetOut():
		return away
	case groups > 0:
		return beingReplaced
	}
	return replaced
}

func storeBehind(store *pb.Store, status *pb.StoreStatus, required uint64) cause {
	switch {
	case status.OutOfRoom:
		return outOfRoom
	case slices.ContainsFunc(status.Groups, (*pb.GroupStatus).GetStalled):
		return sourceless
	case status.Missing > 0:
		return copying
	case status.CaughtUp < max(required, store.GetIncarnation()):
		return checking
	case slices.ContainsFunc(status.Groups, (*pb.GroupStatus).GetUnshared):
		return unshared
	}
	return well
}

func (s *survey) addStore(store *pb.Store, status *pb.StoreStatus) *StoreReport {
	s.TrimBacklog += status.GetStaged()
	s.StoredBytes += status.GetStoredBytes()
	s.TrashBytes += status.GetTrashBytes()
	s.DiskBytes += status.GetDiskBytes()
	s.MissingCopies += status.GetMissing()
	s.Repaired += status.GetRepaired()
	s.Damaged += status.GetDamaged()
	s.Stores = append(s.Stores, StoreReport{
		ID: store.GetId(), Name: s.name(store.GetAddress(), fmt.Sprint("store ", store.GetId())),
		Address: store.GetAddress(), Domain: store.GetDomain(), State: Up, Full: status.GetFull(), Draining: store.GetDraining(),
		CapacityBytes: store.GetCapacity(), StoredBytes: status.GetStoredBytes(), FreeBytes: status.GetFreeBytes(),
		WrittenBytes: status.GetWrittenBytes(), Versions: status.GetVersions(), Staged: status.GetStaged(),
		MissingCopies: status.GetMissing(), Repaired: status.GetRepaired(), Clones: status.GetClones(),
		TrashBytes: status.GetTrashBytes(), status: status,
	})
	return &s.Stores[len(s.Stores)-1]
}
