package admin

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/realmfs/realmfs/internal/placement"
	"github.com/realmfs/realmfs/internal/realm"
	"github.com/realmfs/realmfs/internal/wire"
	"github.com/realmfs/realmfs/internal/wire/pb"
)

// A recovery may forget stripes whose copies are gone. The stores then put the bytes of those
// pieces where the shards expect them (store/spares.go). Until then that data has one copy, and looks lost.

// sparesPatience is how long the stores may make no progress with that.
const sparesPatience = time.Minute

// spareCount is about what the stores that are up have left to do.
type spareCount struct{ pieces, undecodedStripes uint64 }

// awaitSpares returns nothing once the stores have finished, or else what they are stuck with.
func awaitSpares(ctx context.Context, router *wire.Router) (left spareCount, _ error) {
	for changed := time.Now(); time.Since(changed) < sparesPatience; {
		count, err := countSpares(ctx, router)
		if err != nil || count == (spareCount{}) {
			return spareCount{}, err
		} else if count != left {
			left, changed = count, time.Now()
		}
		if err := wire.Sleep(ctx, wire.HeartbeatEvery); err != nil {
			return spareCount{}, err
		}
	}
	return left, nil
}

// awaitDecoding comes before a recovery is accepted, since the stores then let go of the parity of forgotten stripes.
// It does not insist on the other spares, which stay, and may need the room that accepting frees.
func awaitDecoding(ctx context.Context, router *wire.Router, cluster *pb.MapChange) error {
	left, err := awaitSpares(ctx, router)
	if err != nil {
		return err
	}
	stores, statuses := askStores(ctx, router, cluster)
	if left.undecodedStripes > 0 {
		return errors.New("the recovery is not accepted, since some data has yet to be decoded from stripes that it has forgotten: " +
			"start the stores that are down or remove them, or add stores if the cluster is full, and then run this again")
	}
	// Only the stores of a stripe's parity can tell that its other pieces are needed.
	// One that is being drained is given up only where that might wait for the room that accepting frees.
	awaited, lacksRoom := false, slices.ContainsFunc(stores, (*pb.Store).GetFull)
	for i, store := range stores {
		awaited = awaited || statuses[i] == nil && (!store.Draining || !store.Down || !lacksRoom)
	}
	if awaited && slices.ContainsFunc(statuses, hasPieces) {
		return errors.New("the recovery is not accepted, since a store that does not answer may have the parity of stripes that it has forgotten: " +
			"start the stores that are down or remove them, and then run this again")
	}
	return nil
}

// askStores gives no status for a store that is silent.
func askStores(ctx context.Context, router *wire.Router, cluster *pb.MapChange) ([]*pb.Store, []*pb.StoreStatus) {
	stores := new(placement.Map).With(cluster).Present()
	statuses := make([]*pb.StoreStatus, len(stores))
	fanOut(stores, func(i int, store *pb.Store) {
		statuses[i], _ = call(ctx, router.Node, store.Address, wire.StoreStatus, &pb.Empty{}, askLimit)
	})
	return stores, statuses
}

// countSpares adds 1 for each store that may have some, and has yet to look.
func countSpares(ctx context.Context, router *wire.Router) (count spareCount, _ error) {
	timeline, err := ask(ctx, router, wire.TimelineStatus, realm.Timeline, &pb.Empty{})
	if err != nil || timeline.Recovery == nil {
		return count, err
	}
	stores, statuses := askStores(ctx, router, timeline.Map)
	// The map may have forgotten that anything was coded, so only the stores can tell.
	if slices.ContainsFunc(statuses, func(s *pb.StoreStatus) bool { return s != nil }) && !slices.ContainsFunc(statuses, hasPieces) {
		return count, nil
	}
	for i, status := range statuses {
		count.pieces += status.GetUnsettledPieces()
		count.undecodedStripes += status.GetUndecodedStripes()
		if status == nil && !stores[i].Down {
			count.pieces++
		} else if status != nil && status.Incarnation < timeline.Recovery.Era {
			count.pieces++
			count.undecodedStripes++
		}
	}
	return count, nil
}

func hasPieces(status *pb.StoreStatus) bool {
	return slices.ContainsFunc(status.GetGroups(), func(group *pb.GroupStatus) bool { return placement.IsColumn(group.Id) })
}

// explainSpares speaks only while some data has no source, since most unsettled pieces are needed by nobody.
func (s *survey) explainSpares() {
	holders := s.storesThat(func(store StoreReport) bool { return store.status.GetUnsettledPieces() > 0 })
	lacking := s.storesThat(func(store StoreReport) bool {
		return slices.ContainsFunc(store.status.GetGroups(), func(group *pb.GroupStatus) bool { return group.Sourceless > 0 })
	})
	if s.Recovery != nil && len(holders) > 0 && len(lacking) > 0 {
		s.Ill(Trouble{
			What:     s.describe(holders, "has", "have") + " coded pieces that no stripe names, and that may be the only copies of some data",
			Response: "the stores copy them to where the shards expect them, and reads of that data may fail until then",
			Advice:   "wipe and remove no store; if this lasts, start the stores that are down, or make room",
		})
	}
}
