package timeline

import (
	"cmp"
	"slices"

	"github.com/realmfs/realmfs/internal/kv"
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
	ino := cmp.Or(job.Top, job.Occupant)
	if dir := readDir(u.state, ino); dir != nil {
		dir.Restored = wire.TraceOf(job)
		dir.Restored.Target, dir.Restored.Ended = nil, u.totals.Position
		kv.Put(u.state, dirKeys.Uint(ino), dir)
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
		Target: &pb.Place{Dir: ino}, Shards: dir.Shards,
	}}}})
}

// departedHalfDone reports whether a directory that has left a restore's tree may have some of it, and not all.
func departedHalfDone(trace *pb.RestoreTrace, job *pb.Restore, standings []*pb.ShardStanding) bool {
	if !lacksPart(job.Number, trace.Shards, standings) {
		return false
	} else if job.Undo == nil || isTorn(job, trace.Shards, standings) {
		return true
	}
	// All have lost this rollback. If they went back by different amounts, some may still have an earlier one.
	intact := map[uint64]bool{}
	for i, shard := range standings {
		if slices.Contains(trace.Shards, uint32(i+1)) {
			intact[shard.GetIntact()] = true
		}
	}
	return len(intact) > 1
}
