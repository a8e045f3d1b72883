package timeline

import (
	"cmp"
	"slices"

	"github.com/realmfs/realmfs/internal/meta/kv"
	"github.com/realmfs/realmfs/internal/realm"
	"github.com/realmfs/realmfs/internal/wire"
	"github.com/realmfs/realmfs/internal/wire/pb"
)

// A directory that is moved out of what a rollback or a clone has made takes a part of that with it.
// If a loss then tears the restore, neither a repeat nor the renaming of the target reaches that
// directory. So its departure leaves a trace of its own at the shards, by which a recovery renames it.

// departures is added to a departure's position to give its trace a number that no restore has.
const departures = 1 << 63

// markRestored is called just after the event that ends a restore.
func (u update) markRestored(job *pb.Restore) {
	trace := wire.TraceOf(job)
	trace.Ended = u.totals.Position
	u.mark(trace)
}

// mark has the top of a restore, or a directory that has left it, remember that restore unless it knows a later one.
func (u update) mark(trace *pb.RestoreTrace) {
	if dir := readDir(u.state, trace.Top); dir != nil && trace.Ended > dir.Restored.GetEnded() {
		dir.Restored = &pb.RestoreTrace{Number: cmp.Or(trace.DepartedFrom, trace.Number), Clone: trace.Clone, Began: trace.Began, Ended: trace.Ended}
		kv.Put(u.state, dirKeys.Uint(trace.Top), dir)
	}
}

// renewMarks brings back those that the timeline may have lost. A restore that has stayed whole can be torn by the next loss.
func (u update) renewMarks() {
	for _, trace := range stoppedTraces(u.state) {
		u.mark(trace)
	}
}

// traceDeparture is called before a directory moves. Only the latest of the restores that
// it leaves matters, since a shard that has lost an earlier one has lost that too.
func (u update) traceDeparture(ino, parent uint64) {
	dir := readDir(u.state, ino)
	if dir.Parent == parent {
		return
	}
	above := map[uint64]bool{}
	for ancestor := range u.upward(parent) {
		above[ancestor] = true
	}
	latest := dir.Restored
	for ancestor, left := range u.upward(dir.Parent) {
		if above[ancestor] {
			break
		} else if left.Restored.GetEnded() > latest.GetEnded() {
			latest = left.Restored
		}
	}
	if latest == dir.Restored {
		return
	}
	dir.Restored = latest
	kv.Put(u.state, dirKeys.Uint(ino), dir)
	u.emit(&pb.Event{What: &pb.Event_Restoring{Restoring: &pb.Restoring{Departure: &pb.RestoreTrace{
		Number: departures + u.next(), DepartedFrom: latest.Number, Clone: latest.Clone, Began: latest.Began, Ended: latest.Ended,
		Target: &pb.Place{Dir: ino}, Top: ino, Shards: dir.Shards,
	}}}})
}

// departedHalfDone reports whether a directory that has left a restore's tree may have some of it, and not all.
// The job is nil if an earlier recovery has dropped its traces. Those of the departure then stand in for them.
func departedHalfDone(trace *pb.RestoreTrace, job *pb.Restore, standings []*pb.ShardStanding) bool {
	job = cmp.Or(job, &pb.Restore{Number: trace.Number, Undo: &pb.Snapshot{Sequence: trace.Ended}})
	// An earlier loss may have cost a shard either trace, though it had no part in the restore.
	if !lacksPart(job.Number, trace.Shards, standings) || !lacksPart(trace.Number, trace.Shards, standings) {
		return false
	} else if trace.Clone || isTorn(job, trace.Shards, standings) {
		return true
	}
	// All have lost this rollback. If they went back by different amounts, some may still have an earlier one.
	// So may one that went back into the middle of that, or into the making of the directory itself.
	intact := map[uint64]bool{}
	for i, shard := range standings {
		if slices.Contains(trace.Shards, uint32(i+1)) {
			if wentBackIntoARollback(shard) || lacksSomeOfCopy(shard, realm.Ino(trace.Top)) {
				return true
			}
			intact[shard.GetIntact()] = true
		}
	}
	return len(intact) > 1
}

// wentBackIntoARollback reports whether a shard may have some of its part of any rollback, and not all.
// Nothing says which rollbacks a directory was in before the latest, so each one counts.
func wentBackIntoARollback(shard *pb.ShardStanding) bool {
	return slices.ContainsFunc(shard.Traces, func(trace *pb.RestoreTrace) bool {
		if trace.Clone || len(trace.Job) == 0 || hasAllOf(shard, trace.Number) {
			return false
		}
		return isIntactAt(shard, kv.Decode[pb.Restore](trace.Job).Undo.Sequence)
	})
}

// lacksSomeOfCopy reports whether a directory was made by a clone or a rollback of which a shard may not have its whole part.
func lacksSomeOfCopy(shard *pb.ShardStanding, dir realm.Ino) bool {
	return slices.ContainsFunc(shard.Traces, func(trace *pb.RestoreTrace) bool {
		return trace.DepartedFrom == 0 && dir.IsCopyOf(trace.Number) && !hasAllOf(shard, trace.Number)
	})
}
