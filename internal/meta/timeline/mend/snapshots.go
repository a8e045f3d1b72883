package mend

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/realmfs/realmfs/internal/wire/pb"
)

// mendSnapshots gives all groups the same snapshots. It is told which directories stay.
func (j *Job) mendSnapshots(ctx context.Context, stays func(dir uint64) bool) error {
	held, err := j.heldSnapshots(ctx)
	if err != nil {
		return err
	}
	kept, remains, deleted := j.sortSnapshots(stays, held)
	err = commitAll(ctx, j, deleted, func(some []*pb.Snapshot) *pb.Mend { return &pb.Mend{Deleted: some} })
	if err != nil {
		return err
	}
	err = commitAll(ctx, j, remains, func(some []*pb.Snapshot) *pb.Mend { return &pb.Mend{Remains: some} })
	if err != nil {
		return err
	}
	kept = append(kept, remains...)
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

// heldSnapshots returns each shard's, by sequence.
func (j *Job) heldSnapshots(ctx context.Context) (held []map[uint64]*pb.Snapshot, _ error) {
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

// sortSnapshots decides what becomes of each snapshot. A rescue may have the only copy of saves
// that were live until an earlier recovery, which may have been begun by mistake. So whatever is
// left of one stays. It no longer shows what it did, and therefore gets a new name. Only if
// some group knows that it was deleted on purpose does it go like any other.
func (j *Job) sortSnapshots(stays func(dir uint64) bool, held []map[uint64]*pb.Snapshot) (kept, remains, deleted []*pb.Snapshot) {
	rescues := map[uint64]*pb.Snapshot{}
	for _, snapshots := range held {
		for sequence, snapshot := range snapshots {
			if snapshot.Rescue && stays(snapshot.Dir) && !slices.Contains(j.Timeline.Dismissed, sequence) {
				rescues[sequence] = snapshot
			}
		}
	}
	for _, snapshot := range j.Timeline.Snapshots {
		switch {
		case (stays(snapshot.Dir) || snapshot.Hidden != nil) && j.isWhole(snapshot, held): // A pin may outlive its directory.
			kept = append(kept, snapshot)
			delete(rescues, snapshot.Sequence)
		case rescues[snapshot.Sequence] == nil:
			deleted = append(deleted, snapshot)
		}
	}
	for _, sequence := range slices.Sorted(maps.Keys(rescues)) {
		rest := proto.CloneOf(rescues[sequence])
		rest.Name, rest.RemainsSince = fmt.Appendf(nil, "before-recovery-%d-remains-%d", j.Timeline.Era, sequence), j.Timeline.Era
		remains = append(remains, rest)
	}
	return kept, remains, deleted
}

// isWhole reports whether one of the timeline's snapshots still shows what it always did (P3).
func (j *Job) isWhole(snapshot *pb.Snapshot, held []map[uint64]*pb.Snapshot) bool {
	if snapshot.Sequence > j.Timeline.Era { // The recovery itself has taken it.
		return true
	}
	for i, standing := range j.Standings {
		switch theirs := held[i][snapshot.Sequence]; {
		case theirs == nil && !missed(standing, snapshot):
			return false // It was deleted in the history that the timeline has lost.
		case theirs != nil && (theirs.Dir != snapshot.Dir || !bytes.Equal(theirs.Name, snapshot.Name)):
			return false // The shard's is from another history.
		}
	}
	return !PartIsLost(snapshot, j.Standings)
}

// PartIsLost reports whether a shard that had a part in a snapshot has gone back to before it.
func PartIsLost(snapshot *pb.Snapshot, standings []*pb.ShardStanding) bool {
	for i, standing := range standings {
		// A snapshot from a release that did not list its shards may have a part on any.
		if missed(standing, snapshot) && (len(snapshot.Shards) == 0 || slices.Contains(snapshot.Shards, uint32(i+1))) {
			return true
		}
	}
	return false
}

func missed(standing *pb.ShardStanding, snapshot *pb.Snapshot) bool {
	return standing.Intact != nil && *standing.Intact < snapshot.Sequence
}
