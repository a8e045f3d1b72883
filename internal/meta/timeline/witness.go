package timeline

import (
	"context"
	"math/rand/v2"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"google.golang.org/protobuf/proto"

	"github.com/realmfs/realmfs/internal/meta/kv"
	"github.com/realmfs/realmfs/internal/realm"
	"github.com/realmfs/realmfs/internal/wire"
	"github.com/realmfs/realmfs/internal/wire/pb"
)

// The stores are the timeline's witnesses, and the timeline is one of each shard's.
// See wire.Includes.

// recordSightingEvery is how often the timeline commits how far it has seen a busy shard get.
const recordSightingEvery = time.Second

// beginReign comes before a new leader's other commands.
func (l *leader) beginReign() error {
	l.reign = rand.Uint64() | 1
	_, err := propose[pb.Empty](l.ctx, l, &pb.TimelineCommand{What: &pb.TimelineCommand_Reign{Reign: l.reign}})
	return err
}

// crown applies that command. The last reign ended with the command before it. The digest
// begins afresh, so that members agree however they came by their state.
func (u update) crown(reign uint64) {
	kv.PutUint(u.state, reignKeys.Uint(u.totals.Reign), u.totals.Index)
	u.totals.Reign, u.totals.Digest = reign, 0
}

func (m *Machine) point() *pb.LogPoint {
	return &pb.LogPoint{Era: m.era(), Reign: m.totals.Reign, Index: m.totals.Index, Digest: m.totals.Digest, Position: m.totals.Position}
}

func (m *Machine) includes(state pebble.Reader, seen *pb.LogPoint) bool {
	return wire.Includes(m.point(), seen,
		func(reign uint64) uint64 { return kv.GetUint(state, reignKeys.Uint(reign)) },
		func(index, digest uint64) bool { return digests.Differ(state, index, digest) })
}

// tell returns the point for a reply to a store. It is nil once this leader has been deposed,
// so that each leader knows of all that has been told of its reign.
func (l *leader) tell(store uint32, point *pb.LogPoint) *pb.LogPoint {
	if point.Reign != l.reign {
		return nil
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	point.Store, l.told[store] = store, max(l.told[store], point.Index)
	return point
}

// untold reports whether a store has heard more from this leader than that remembers. Then it has
// been put back with its memory, as a virtual machine can be, and its log proves nothing: it has
// kept its reign, and may have used the lost indexes again.
func (l *leader) untold(seen *pb.LogPoint) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	return seen.GetReign() == l.reign && seen.Index > l.told[seen.Store]
}

// checkWitness takes what a store has heard from the timeline. If the log lacks that, the
// timeline has gone back without being forced, as when a whole crew gets old disks. The
// store gets no answer until the halt is committed, so it goes on showing its proof.
//
// A recovery stops the cluster and fences every client, which one stray message must not bring
// about. So the leader calls the store back, and believes only that answer.
func (l *leader) checkWitness(ctx context.Context, address string, seen *pb.LogPoint) error {
	included := func(point *pb.LogPoint) (yes bool) {
		l.group.View(func(state pebble.Reader) {
			yes = l.machine.includes(state, point) && (point.GetEra() < l.machine.era() || !l.untold(point))
		})
		return yes
	}
	if included(seen) {
		return nil
	}
	if err := l.group.Barrier(ctx); err != nil || included(seen) { // This leader may have been deposed.
		return err
	}
	if position := max(seen.Era, seen.Position); position > realm.MaxPosition {
		return wire.Malformed("there can be no position %d", position)
	}
	call, cancel := context.WithTimeout(l.ctx, wire.LongPoll)
	defer cancel()
	heard, err := wire.Witness.Call(call, l.router.Node, address, &pb.Empty{})
	if err != nil || included(heard) {
		return wire.Unavailable("no store at %q confirms that it has heard of commands that the timeline lacks", address)
	}
	l.log.Warn("halting for a recovery", "cause", "a store has heard of commands that the timeline lacks", "store", address)
	step := &pb.RecoveryStep{What: &pb.RecoveryStep_Witness{Witness: heard}}
	if l.untold(heard) {
		step.What = &pb.RecoveryStep_Untold{Untold: heard}
	}
	if _, err := l.proposeStep(l.ctx, step); err != nil {
		return err
	}
	return errRecovering
}

func (l *leader) vouch(ctx context.Context, request *pb.VouchRequest) (*pb.Empty, error) {
	return &pb.Empty{}, l.checkWitness(ctx, l.clusterMap().Store(request.Store).GetAddress(), request.Seen)
}

// sighting is the latest point that a shard has shown to this leader.
type sighting struct {
	point    *pb.LogPoint
	recorded time.Time // When one was last committed.
}

// sight notes how far a shard is, or returns an earlier point for which the shard must vouch
// first. One that has gone back would otherwise apply a snapshot again, to other records. So
// before a snapshot counts as applied, the sighting is where the next leader will find it.
func (l *leader) sight(ctx context.Context, request *pb.FollowRequest) (doubt *pb.LogPoint, err error) {
	if request.Lost {
		return nil, nil
	}
	due := false
	l.group.View(func(state pebble.Reader) {
		m, stored := l.machine, kv.Get[pb.ShardSighting](state, sightingKeys.Uint(uint64(request.Shard)))
		l.mu.Lock()
		defer l.mu.Unlock()
		last := l.sightings[request.Shard]
		if last.point == nil || last.point.Era != m.era() {
			last.point = stored.GetPoint()
		}
		// A later index of the same reign proves nothing, since the crew may have been put back with its memory.
		if last.point != nil && !proto.Equal(request.Point, last.point) && !proto.Equal(request.Vouched, last.point) {
			doubt = last.point
			return
		}
		// A shard that has applied nothing may yet begin afresh, and forget its reigns.
		if request.Applied == 0 || request.Point.GetEra() != m.era() {
			return
		}
		last.point = request.Point
		snapshots := stored.GetApplied() < min(request.Applied, m.totals.LastSnapshot)
		due = !m.recovering() && !wire.Covers(stored.GetPoint(), last.point) && (snapshots || time.Since(last.recorded) >= recordSightingEvery)
		if due {
			last.recorded = time.Now()
		}
		l.sightings[request.Shard] = last
	})
	if due {
		sighted := &pb.ShardSighting{Shard: request.Shard, Applied: request.Applied, Point: request.Point}
		_, err = propose[pb.Empty](ctx, l, &pb.TimelineCommand{What: &pb.TimelineCommand_Sighting{Sighting: sighted}})
	}
	return doubt, err
}

// recordSighting ignores one that has been overtaken on its way into the log.
func (u update) recordSighting(sighted *pb.ShardSighting) {
	key := sightingKeys.Uint(uint64(sighted.Shard))
	if sighted.Point.Era == u.era() && sighted.Point.Index > kv.Get[pb.ShardSighting](u.state, key).GetPoint().GetIndex() {
		kv.Put(u.state, key, sighted)
	}
}
