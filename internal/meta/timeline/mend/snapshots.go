package mend

import (
	"cmp"
	"context"
	"maps"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/realmfs/realmfs/internal/wire/pb"
)

// holdings has each shard's snapshots, by sequence.
type holdings []map[uint64]*pb.Snapshot

// mendSnapshots gives all groups the snapshots that stay, and no others.
func (j *Job) mendSnapshots(ctx context.Context, staying []*pb.Snapshot, held holdings) error {
	known := map[uint64]*pb.Snapshot{}
	for _, snapshot := range j.Timeline.Snapshots {
		known[snapshot.Sequence] = snapshot
	}
	deleted, changed := difference(known, staying)
	if err := commitAll(ctx, j, deleted, func(some []*pb.Snapshot) *pb.Mend { return &pb.Mend{Deleted: some} }); err != nil {
		return err
	}
	if err := commitAll(ctx, j, changed, func(some []*pb.Snapshot) *pb.Mend { return &pb.Mend{Remains: some} }); err != nil {
		return err
	}
	for shard := range j.shards {
		deleted, changed := difference(held[shard-1], staying)
		err := commitAll(ctx, j, deleted, func(some []*pb.Snapshot) *pb.Mend {
			part := &pb.ShardMend{Shard: uint32(shard)}
			for _, snapshot := range some {
				part.Deleted = append(part.Deleted, snapshot.Sequence)
			}
			return &pb.Mend{Shard: part}
		})
		if err != nil {
			return err
		}
		err = commitAll(ctx, j, changed, func(some []*pb.Snapshot) *pb.Mend {
			return &pb.Mend{Shard: &pb.ShardMend{Shard: uint32(shard), Snapshots: some}}
		})
		if err != nil {
			return err
		}
	}
	return nil
}

// difference returns what a group must delete, and what it must then store. Those that give
// up their names come first, since others may take them.
func difference(have map[uint64]*pb.Snapshot, want []*pb.Snapshot) (deleted, changed []*pb.Snapshot) {
	surplus := maps.Clone(have)
	var named []*pb.Snapshot
	for _, snapshot := range want {
		theirs := have[snapshot.Sequence]
		if isSame(theirs, snapshot) {
			delete(surplus, snapshot.Sequence)
		}
		switch {
		case proto.Equal(theirs, snapshot):
		case snapshot.RemainsSince != 0:
			changed = append(changed, snapshot)
		default:
			named = append(named, snapshot)
		}
	}
	bySequence := func(a, b *pb.Snapshot) int { return cmp.Compare(a.Sequence, b.Sequence) }
	return slices.SortedFunc(maps.Values(surplus), bySequence), append(changed, named...)
}

// isSame reports whether two descriptions with one sequence, of which the first may be nil, are of one
// snapshot. A timeline that has gone back unnoticed may have given that sequence to another.
func isSame(a, b *pb.Snapshot) bool { return a != nil && a.Dir == b.Dir && a.Created == b.Created }

func (j *Job) heldSnapshots(ctx context.Context) (held holdings, _ error) {
	for shard := range j.shards {
		theirs := map[uint64]*pb.Snapshot{}
		err := j.survey(ctx, shard, pb.SurveyRequest_SNAPSHOTS, func(page *pb.SurveyReply) {
			for _, snapshot := range page.Snapshots {
				theirs[snapshot.Sequence] = snapshot
			}
		})
		if err != nil {
			return nil, err
		}
		held = append(held, theirs)
	}
	return held, nil
}
