package mend

import (
	"bytes"
	"cmp"
	"fmt"
	"maps"
	"regexp"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/realmfs/realmfs/internal/realm"
	"github.com/realmfs/realmfs/internal/wire/pb"
)

// A snapshot may have the only copy of a file, so whatever any group has of one stays, unless
// somebody has deleted it. If a part is lost it no longer shows what it did, and P3 demands
// that it get another name. It is then called remains. Should better disks bring that part
// back, it is whole again, and gets its name back.

// RescuePrefix begins the name of every snapshot that a recovery has taken or renamed.
const RescuePrefix = "before-recovery-"

// remainsMark matches what precedes the original name in that of remains.
var remainsMark = regexp.MustCompile(`^` + RescuePrefix + `\d+-remains-\d+\.?`)

// stayingSnapshots returns them by sequence.
func (j *Job) stayingSnapshots(held holdings) (staying []*pb.Snapshot) {
	copies := map[uint64][]*pb.Snapshot{} // The timeline's comes first.
	known := map[uint64]*pb.Snapshot{}
	for _, snapshot := range j.Timeline.Snapshots {
		known[snapshot.Sequence], copies[snapshot.Sequence] = snapshot, []*pb.Snapshot{snapshot}
	}
	for _, theirs := range held {
		for sequence, snapshot := range theirs {
			copies[sequence] = append(copies[sequence], snapshot)
		}
	}
	for _, sequence := range j.Timeline.Dismissed {
		delete(copies, sequence)
	}
	for _, sequence := range slices.Sorted(maps.Keys(copies)) {
		if snapshot := j.judge(known[sequence], copies[sequence], held); snapshot != nil {
			staying = append(staying, snapshot)
		}
	}
	j.settleNames(staying, known)
	return staying
}

// judge returns what becomes of a sequence, or nil. The timeline's description of it may be nil.
func (j *Job) judge(known *pb.Snapshot, copies []*pb.Snapshot, held holdings) *pb.Snapshot {
	// Of two with one sequence, the later was taken on the wrong disks, in the moment before that was noticed.
	first := slices.MinFunc(copies, func(a, b *pb.Snapshot) int { return cmp.Compare(a.Created, b.Created) })
	copies = slices.DeleteFunc(copies, func(other *pb.Snapshot) bool { return !isSame(other, first) })
	if !isSame(known, first) {
		known = nil
	}
	if slices.ContainsFunc(copies, func(other *pb.Snapshot) bool { return other.Hidden == nil }) { // A group may have lost a draft's naming.
		copies = slices.DeleteFunc(copies, func(other *pb.Snapshot) bool { return other.Hidden != nil })
	}
	// An original description lists all the shards that had a part.
	original := slices.IndexFunc(copies, func(other *pb.Snapshot) bool { return other.RemainsSince == 0 })
	snapshot := withHolds(copies[max(original, 0)], copies)
	keepers := j.keepers(snapshot, held)
	// The last release listed all shards in the remains of a rescue, so those never count as whole again.
	isWhole := original >= 0 && len(keepers) == len(j.parts(snapshot)) &&
		(snapshot.RescueOf == 0 || !slices.ContainsFunc(copies, func(other *pb.Snapshot) bool { return other.RemainsSince != 0 }))
	switch {
	case snapshot.Hidden.GetDraft():
		return nil // It goes with its session, which the era has ended. Mirrors would wait for it.
	case snapshot.Hidden != nil && !isWhole:
		return nil // The tasks of a pin report its loss, and are run again.
	case slices.ContainsFunc(j.Timeline.Postponed, func(job *pb.Restore) bool { return isUndoOf(job, snapshot) }):
		return nil // That rollback has changed nothing, and takes another.
	case snapshot.Hidden != nil, known != nil && max(known.Sequence, known.RemainsSince) >= j.Timeline.Era:
		return known // A pin that the timeline has lost has no tasks. The others are this recovery's own work.
	case isWhole:
		if snapshot.Schedule > j.Timeline.Schedules { // Another schedule will get that id.
			snapshot.Schedule = 0
		}
		return snapshot
	case len(keepers) == 0:
		return nil
	case known.GetRemainsSince() != 0 && slices.Equal(known.Shards, keepers):
		return withHolds(known, copies)
	}
	return j.remainsOf(snapshot, keepers)
}

// isUndoOf also knows an undo snapshot that was taken in the time that the timeline has lost.
func isUndoOf(job *pb.Restore, snapshot *pb.Snapshot) bool {
	undo := job.Undo
	if undo.GetSequence() != 0 {
		return undo.Sequence == snapshot.Sequence
	}
	return undo != nil && isSame(undo, snapshot) && bytes.Equal(undo.Name, snapshot.Name)
}

// parts returns the shards that may have had a part in a snapshot.
func (j *Job) parts(snapshot *pb.Snapshot) (shards []uint32) {
	for shard := range j.shards {
		if hasPart(uint32(shard), snapshot) {
			shards = append(shards, uint32(shard))
		}
	}
	return shards
}

// keepers returns the shards that have their part of a snapshot. One that was given remains has no more than
// it had then, so it goes by its own description. That may list it though another history's does not.
func (j *Job) keepers(snapshot *pb.Snapshot, held holdings) (shards []uint32) {
	for i, standing := range j.Standings {
		shard, theirs := uint32(i+1), held[i][snapshot.Sequence]
		if isSame(theirs, snapshot) && hasPart(shard, theirs) && !missed(standing, snapshot) {
			shards = append(shards, shard)
		}
	}
	return shards
}

// withHolds returns a new description with the holds of all. It may bring back one that was released, which loses nothing.
func withHolds(snapshot *pb.Snapshot, copies []*pb.Snapshot) *pb.Snapshot {
	var holds []*pb.Hold
	for _, other := range copies {
		for _, hold := range append([]*pb.Hold{other.Hold}, other.LaterHolds...) {
			if hold != nil && !slices.ContainsFunc(holds, func(h *pb.Hold) bool { return proto.Equal(h, hold) }) {
				holds = append(holds, hold)
			}
		}
	}
	if snapshot = proto.CloneOf(snapshot); len(holds) > 0 {
		snapshot.Hold, snapshot.LaterHolds = holds[0], holds[1:]
	}
	return snapshot
}

// remainsOf belongs to no schedule, which would let it expire, and passes for no mirror's copy.
func (j *Job) remainsOf(snapshot *pb.Snapshot, keepers []uint32) *pb.Snapshot {
	rest := proto.CloneOf(snapshot)
	rest.Name = fmt.Appendf(nil, "%s%d-remains-%d", RescuePrefix, j.Timeline.Era, rest.Sequence)
	if original := remainsMark.ReplaceAll(snapshot.Name, nil); len(original) > 0 && snapshot.RescueOf == 0 {
		rest.Name = slices.Concat(rest.Name, []byte("."), original)
		rest.Name = rest.Name[:min(len(rest.Name), realm.MaxSnapshotName)]
	}
	rest.Reserves = false
	rest.Rescue, rest.RemainsSince, rest.Schedule, rest.Origin, rest.Shards = true, j.Timeline.Era, 0, 0, keepers
	return rest
}

// settleNames renames all but one of the snapshots that different histories have given one name. The timeline's keeps it.
func (j *Job) settleNames(staying []*pb.Snapshot, known map[uint64]*pb.Snapshot) {
	type name struct {
		dir  uint64
		name string
	}
	taken := map[name]bool{}
	for _, timelines := range []bool{true, false} {
		for i, snapshot := range staying {
			if snapshot.Hidden != nil || bytes.Equal(known[snapshot.Sequence].GetName(), snapshot.Name) != timelines {
				continue
			}
			key := name{snapshot.Dir, string(snapshot.Name)}
			if taken[key] {
				staying[i] = j.remainsOf(snapshot, j.parts(snapshot))
			}
			taken[key] = true
		}
	}
}

// PartIsLost reports whether a shard that had a part in a snapshot has gone back to before it.
func PartIsLost(snapshot *pb.Snapshot, standings []*pb.ShardStanding) bool {
	for i, standing := range standings {
		if missed(standing, snapshot) && hasPart(uint32(i+1), snapshot) {
			return true
		}
	}
	return false
}

// hasPart says yes of a snapshot from a release that did not list its shards.
func hasPart(shard uint32, snapshot *pb.Snapshot) bool {
	return len(snapshot.Shards) == 0 || slices.Contains(snapshot.Shards, shard)
}

func missed(standing *pb.ShardStanding, snapshot *pb.Snapshot) bool {
	return standing.Intact != nil && *standing.Intact < snapshot.Sequence
}
