package mend

import (
	"bytes"
	"cmp"
	"context"
	"maps"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/realmfs/realmfs/internal/realm"
	"github.com/realmfs/realmfs/internal/wire/pb"
)

// mendSnapshots gives all groups the same snapshots. `held` has each shard's, by sequence.
func (j *Job) mendSnapshots(ctx context.Context, plan *plan, held []map[uint64]*pb.Snapshot) error {
	var kept, deleted []*pb.Snapshot
	for _, snapshot := range j.Timeline.Snapshots {
		if plan.hasDir(snapshot.Dir) && j.isWhole(snapshot, held) {
			kept = append(kept, snapshot)
		} else {
			deleted = append(deleted, snapshot)
		}
	}
	err := commitAll(ctx, j, deleted, func(some []*pb.Snapshot) *pb.Mend { return &pb.Mend{Deleted: some} })
	if err != nil {
		return err
	}
	slices.SortFunc(kept, func(a, b *pb.Snapshot) int { return cmp.Compare(a.Sequence, b.Sequence) })
	for shard := range j.shards {
		var missing []*pb.Snapshot
		surplus := held[shard-1]
		for _, snapshot := range kept {
			if !proto.Equal(snapshot, surplus[snapshot.Sequence]) {
				missing = append(missing, snapshot)
			}
			delete(surplus, snapshot.Sequence)
		}
		// Deletions go first, since they may free a name.
		err := commitAll(ctx, j, slices.Sorted(maps.Keys(surplus)), func(some []uint64) *pb.Mend {
			return &pb.Mend{Shard: &pb.ShardMend{Shard: uint32(shard), Deleted: some}}
		})
		if err != nil {
			return err
		}
		err = commitAll(ctx, j, missing, func(some []*pb.Snapshot) *pb.Mend {
			return &pb.Mend{Shard: &pb.ShardMend{Shard: uint32(shard), Snapshots: some}}
		})
		if err != nil {
			return err
		}
	}
	return nil
}

// isWhole reports whether one of the timeline's snapshots still shows what it always did (P3).
func (j *Job) isWhole(snapshot *pb.Snapshot, held []map[uint64]*pb.Snapshot) bool {
	for shard := range j.shards {
		theirs, intact := held[shard-1][snapshot.Sequence], j.Standings[shard-1].Intact
		switch {
		case theirs != nil && (theirs.Dir != snapshot.Dir || !bytes.Equal(theirs.Name, snapshot.Name)):
			return false // The shard's is from another history.
		case intact != nil && *intact < snapshot.Sequence:
			// The shard has forgotten the moment of the snapshot. That matters if it had a part in it.
			if j.holdsPart(shard, snapshot.Dir) {
				return false
			}
		case theirs == nil:
			return false // It was deleted in the history that the timeline has lost.
		}
	}
	return true
}

func (j *Job) holdsPart(shard realm.Shard, dir uint64) bool {
	return realm.Ino(dir).Shard() == shard || slices.Contains(j.Timeline.Dirs[dir].GetShards(), uint32(shard))
}
