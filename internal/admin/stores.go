package admin

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"time"

	"github.com/realmfs/realmfs/internal/placement"
	"github.com/realmfs/realmfs/internal/realm"
	"github.com/realmfs/realmfs/internal/wire"
	"github.com/realmfs/realmfs/internal/wire/pb"
)

// drainPollEvery is longer than progressEvery, since each look fetches the whole map.
const drainPollEvery = 500 * time.Millisecond

// Selection names stores.
type Selection struct {
	Stores []string // Each an id or an address.
	Domain string   // And all of this failure domain, unless it is empty.
}

// Stores is some stores that an operator wants to change.
type Stores struct {
	IDs []uint32

	router  *wire.Router
	cluster *placement.Map
}

// SelectStores fails unless all that is named exists.
func SelectStores(ctx context.Context, network wire.Network, metas []string, selection Selection) (*Stores, error) {
	router, err := connect(ctx, network, metas)
	if err != nil {
		return nil, err
	}
	status, err := ask(ctx, router, wire.TimelineStatus, realm.Timeline, &pb.Empty{})
	if err != nil {
		return nil, err
	}
	s := &Stores{router: router, cluster: new(placement.Map).With(status.Map)}
	add := func(matches func(*pb.Store) bool) (found bool) {
		for _, store := range s.cluster.Present() {
			if matches(store) {
				s.IDs, found = append(s.IDs, store.Id), true
			}
		}
		return found
	}
	for _, name := range selection.Stores {
		before := len(s.IDs)
		if !add(func(store *pb.Store) bool { return name == store.Address || name == strconv.Itoa(int(store.Id)) }) {
			return nil, fmt.Errorf("the cluster has no store %q: 'realmfs stores list' shows their ids and addresses", name)
		}
		if named := s.IDs[before:]; len(named) > 1 {
			return nil, fmt.Errorf("the stores %v were all last seen at %s: name the one that you mean by its id", named, name)
		}
	}
	if selection.Domain != "" && !add(func(store *pb.Store) bool {
		return placement.DomainKey(store.Domain) == placement.DomainKey(selection.Domain)
	}) {
		return nil, fmt.Errorf("no store is in the domain %q: 'realmfs stores list' shows their domains", selection.Domain)
	}
	s.IDs = slices.Compact(slices.Sorted(slices.Values(s.IDs)))
	return s, nil
}

// Drain returns once everything that the stores held has three copies elsewhere.
// It calls progress whenever the number of groups that rely on them changes. If
// the context ends first, the cluster carries on by itself.
func (s *Stores) Drain(ctx context.Context, progress func(groups int)) error {
	if err := s.arrange(ctx, pb.ArrangeStoresRequest_DRAIN); err != nil {
		return err
	}
	for last := 0; ; {
		left, duties := 0, s.cluster.Duties()
		for _, id := range s.IDs {
			if left += duties[id]; !s.cluster.Store(id).GetDraining() {
				return errors.New("somebody has called off the drain")
			}
		}
		if left == 0 {
			return nil
		} else if left != last {
			progress(left)
			last = left
		}
		_ = wire.Sleep(ctx, drainPollEvery)
		status, err := wire.TimelineStatus.Ask(ctx, s.router, realm.Timeline, &pb.Empty{})
		if err != nil {
			return fmt.Errorf("the drain goes on, and 'realmfs status' shows how far it is: %w", err)
		}
		s.cluster = s.cluster.With(status.Map)
	}
}

// Undrain lets the stores have groups again.
func (s *Stores) Undrain(ctx context.Context) error {
	return s.arrange(ctx, pb.ArrangeStoresRequest_UNDRAIN)
}

// BeginMaintenance lets the stores be silent for a while without being replaced, and returns when that ends.
func (s *Stores) BeginMaintenance(ctx context.Context, length time.Duration) (until time.Time, err error) {
	before := s.cluster
	request := &pb.ArrangeStoresRequest{What: pb.ArrangeStoresRequest_BEGIN_MAINTENANCE, MaintenanceNanoseconds: int64(length)}
	err = s.askUntil(ctx, request, func(store *pb.Store) bool {
		until = time.Unix(0, store.MaintenanceUntil)
		return placement.InMaintenance(store) && store.MaintenanceUntil != before.Store(store.Id).MaintenanceUntil
	})
	return until, err
}

// EndMaintenance lets the stores' silence count again, also that which has passed.
func (s *Stores) EndMaintenance(ctx context.Context) error {
	return s.arrange(ctx, pb.ArrangeStoresRequest_END_MAINTENANCE)
}

// Remove takes drained stores out of the cluster for good. A refusal counts only if it lasts:
// a store that was fetching a version as it was deleted reports for a moment that it has no source.
func (s *Stores) Remove(ctx context.Context) error {
	const lasting = 5 * time.Second
	for start := time.Now(); ; {
		err := s.arrange(ctx, pb.ArrangeStoresRequest_REMOVE)
		if !wire.Is(err, pb.Failure_REFUSED) || time.Since(start) >= lasting || wire.Sleep(ctx, drainPollEvery) != nil {
			return err
		}
	}
}

func (s *Stores) arrange(ctx context.Context, what pb.ArrangeStoresRequest_What) error {
	return s.askUntil(ctx, &pb.ArrangeStoresRequest{What: what}, func(store *pb.Store) bool { return placement.Arranged(store, what) })
}

// askUntil asks for a change until the map shows it of each store.
func (s *Stores) askUntil(ctx context.Context, request *pb.ArrangeStoresRequest, done func(*pb.Store) bool) error {
	for slices.ContainsFunc(s.IDs, func(id uint32) bool { return !done(s.cluster.Store(id)) }) {
		request.Stores, request.MapPosition, request.EmptyGroups = s.IDs, uint64(s.cluster.Position), nil
		if request.What == pb.ArrangeStoresRequest_DRAIN {
			if err := errors.Join(s.findEmptyGroups(ctx, request), s.findLosses(ctx, request)); err != nil {
				// The timeline can say why a caller is not served. A request about no map changes nothing.
				_, refusal := ask(ctx, s.router, wire.ArrangeStores, realm.Timeline, &pb.ArrangeStoresRequest{What: request.What, Stores: s.IDs})
				return cmp.Or(refusal, err)
			}
		}
		change, err := wire.ArrangeStores.Ask(ctx, s.router, realm.Timeline, request)
		if err != nil {
			return err
		}
		s.cluster = s.cluster.With(change)
	}
	return nil
}

// findEmptyGroups lets a drain go ahead where all of a group's or a column's stores are down, but no
// shard names anything in it: it never held anything, or all of that has been given up.
func (s *Stores) findEmptyGroups(ctx context.Context, request *pb.ArrangeStoresRequest) error {
	up := func(_ *pb.Group, id uint32) bool { return !s.cluster.Store(id).GetDown() }
	for _, group := range s.cluster.GroupsAndColumns() {
		concerned := slices.ContainsFunc(s.cluster.Sources(group), func(id uint32) bool { return slices.Contains(s.IDs, id) })
		if !concerned || s.cluster.Up(group) > 0 || s.cluster.Margin(group, up).Stores >= 0 {
			continue
		}
		if empty, err := namesNothing(ctx, s.router, group); err != nil {
			return err
		} else if empty {
			request.EmptyGroups = append(request.EmptyGroups, group.Id)
		}
	}
	return nil
}

// findLosses asks only where the answer matters: for coded data on stores that are out, or in sets of an earlier code.
func (s *Stores) findLosses(ctx context.Context, request *pb.ArrangeStoresRequest) error {
	width := s.cluster.CodeWidth()
	out := slices.ContainsFunc(s.IDs, func(id uint32) bool { return s.cluster.Store(id).GetOut() })
	if !slices.ContainsFunc(s.cluster.Sets, func(set placement.Set) bool { return out || set.Width() != width }) {
		return nil
	}
	for shard := uint32(1); shard <= s.router.Cluster().Shards; shard++ {
		status, err := ask(ctx, s.router, wire.ShardStatus, realm.Shard(shard), &pb.ShardStatusRequest{Header: &pb.Header{Shard: shard}})
		if err != nil {
			return err
		}
		request.GivenUp = request.GivenUp || status.GivenUp > 0
	}
	return nil
}
