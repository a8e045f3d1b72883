package timeline

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"github.com/realmfs/realmfs/internal/meta/kv"
	"github.com/realmfs/realmfs/internal/meta/timeline/mend"
	"github.com/realmfs/realmfs/internal/realm"
	"github.com/realmfs/realmfs/internal/snapshot/compare"
	"github.com/realmfs/realmfs/internal/wire"
	"github.com/realmfs/realmfs/internal/wire/pb"
)

// A rollback of which some shards have lost their part cannot be resumed, since its undo
// snapshot is lost too. So once the groups agree, and before anybody is served, the recovery
// makes a new rollback to the same snapshot. That takes back nothing that was saved there since:
// it leaves the other shards alone, or is refused (see restore/repeat.go).

// repeatRollback begins the oldest such rollback that is not refused at once, and reports whether there was one.
func (l *leader) repeatRollback(standings []*pb.ShardStanding) (found bool, err error) {
	var stopped []*pb.RestoreTrace
	var eraBegan int64
	l.group.View(func(state pebble.Reader) {
		stopped, eraBegan = stoppedTraces(state), l.machine.totals.Recovery.GetTime()
	})
	for _, trace := range stopped {
		job := switched(trace.Number, standings)
		var mended bool
		l.group.View(func(state pebble.Reader) { mended = isMended(state, trace, standings) })
		if trace.Tried || job.GetUndo() == nil || mended {
			continue
		}
		shards, err := l.occupy(job)
		if err != nil {
			return false, err
		}
		if !isTorn(job, shards, standings) {
			continue
		}
		if trace.Shelf == nil { // What an earlier recovery has put in lost+found is out of a repeat's reach.
			job.Repeat = describeRepeat(job, shards, standings, eraBegan)
		} else {
			job.Snapshot = &pb.Snapshot{} // This has it refused.
		}
		_, err = l.proposeStep(l.ctx, &pb.RecoveryStep{What: &pb.RecoveryStep_Repeat{Repeat: job}})
		l.group.View(func(state pebble.Reader) { found = stoppedTrace(state, trace.Number).GetUndo() != nil })
		if found || err != nil {
			return found, err
		}
	}
	return false, nil
}

// keepCopies gives names back to the copies that a repeat has made twins of, and reports whether there were any.
func (l *leader) keepCopies(job *mend.Job) (found bool, _ error) {
	var repeats []*pb.Restore
	l.group.View(func(state pebble.Reader) {
		job.Timeline.Position = l.machine.totals.Position
		for _, trace := range job.Standings[0].Traces { // Every shard has heard of this era's.
			if repeat := kv.Decode[pb.Restore](trace.Job); repeat.Repeat != nil && repeat.Undo.Sequence > l.machine.era() {
				if original := stoppedTrace(state, repeat.Undo.RescueOf); original != nil && isRepeated(state, original) {
					repeats = append(repeats, repeat)
				}
			}
		}
	})
	job.Find = func(ctx context.Context, dir uint64, name []byte) (uint64, error) {
		edge, err := compare.NewTree(l.router, job.Timeline.Position, 0).Find(ctx, dir, name)
		return edge.Ino, err
	}
	for _, repeat := range repeats {
		steps, err := job.KeepCopies(l.ctx, repeat)
		for _, mends := range steps {
			step := &pb.RecoveryStep_SetAside{Mends: mends}
			if _, err := l.proposeStep(l.ctx, &pb.RecoveryStep{What: &pb.RecoveryStep_SetAside_{SetAside: step}}); err != nil {
				return false, err
			}
		}
		if len(steps) > 0 || err != nil {
			return true, err
		}
	}
	return false, nil
}

// firstOf returns the number of the restore that somebody asked for. A repeat of an earlier release knows only the one before it.
func firstOf(job *pb.Restore) uint64 {
	return cmp.Or(job.Repeat.GetFirst(), job.Undo.GetRescueOf(), job.Number)
}

// describeRepeat is given the shards that had a part in a rollback. Any other has nothing but later saves.
func describeRepeat(job *pb.Restore, shards []uint32, standings []*pb.ShardStanding, eraBegan int64) *pb.Repeat {
	repeat := &pb.Repeat{First: firstOf(job), Id: job.Id, StrayedSince: job.Time, StrayedUntil: eraBegan}
	if earlier := job.Repeat; earlier != nil {
		repeat.Id, repeat.StrayedSince = earlier.Id, earlier.StrayedSince
	}
	for i, standing := range standings {
		shard := uint32(i + 1)
		switch had := latestWhole(standing, repeat.First); {
		case had != nil:
			repeat.Parts = append(repeat.Parts, &pb.Repeat_Part{Shard: shard, Restore: had.Number, Began: had.Began})
			for _, part := range slices.Concat(job.Repeat.GetEarlierParts(), job.Repeat.GetParts()) {
				if part.Shard == shard && part.Restore < had.Number {
					repeat.EarlierParts = append(repeat.EarlierParts, part)
				}
			}
		case !slices.Contains(shards, shard):
			repeat.Parts = append(repeat.Parts, &pb.Repeat_Part{Shard: shard, Restore: job.Number, Began: job.Time})
		case traceAt(standing, job.Number) == nil:
			repeat.Strayed = append(repeat.Strayed, shard)
		}
	}
	return repeat
}

// latestWhole returns the trace of a rollback, or of the latest of its repeats, of which a shard has its whole part, or nil.
func latestWhole(shard *pb.ShardStanding, first uint64) *pb.RestoreTrace {
	for _, trace := range slices.Backward(shard.Traces) {
		if !trace.Clone && len(trace.Job) > 0 && hasAllOf(shard, trace.Number) && firstOf(kv.Decode[pb.Restore](trace.Job)) == first {
			return trace
		}
	}
	return nil
}

// switched returns a rollback or a clone that some shard has seen switch names, or nil.
// Any other has changed nothing, and may have been refused in the lost time.
func switched(number uint64, standings []*pb.ShardStanding) *pb.Restore {
	for _, shard := range standings {
		if job := traceAt(shard, number).GetJob(); len(job) > 0 {
			return kv.Decode[pb.Restore](job)
		}
	}
	return nil
}

// occupy gives a job the inode that its target is now, and returns the shards on which the
// target lies, or lay, and that can have had a part in the job.
func (l *leader) occupy(job *pb.Restore) ([]uint32, error) {
	before := job.Occupant
	if name := job.Target.Name; len(name) > 0 {
		occupant, err := compare.NewTree(l.router, restorer{l}.Position(), 0).Find(l.ctx, job.Target.Dir, name)
		if err != nil && !wire.Is(err, pb.Failure_REFUSED) { // Its directory may have gone.
			return nil, fmt.Errorf("looking at the target of a rollback: %w", err)
		}
		job.Occupant = occupant.Ino
	}
	// The tree no longer has what the loss has cut off, so the job's own list counts too.
	shards := union(job.Shards, []uint32{uint32(realm.Ino(job.Target.Dir).Shard())})
	l.group.View(func(state pebble.Reader) {
		for _, ino := range []uint64{before, job.Occupant} {
			// That list is complete at the job's end. A shard that came in later may lack the trace for good.
			if shards = append(shards, uint32(realm.Ino(ino).Shard())); job.Stage != pb.Restore_OVER {
				shards = union(shards, readDir(state, ino).GetShards())
			}
		}
	})
	return slices.DeleteFunc(shards, func(shard uint32) bool { return !slices.Contains(job.Undo.Shards, shard) }), nil
}

// isTorn reports whether some shards may have some of a rollback, and not all.
func isTorn(job *pb.Restore, shards []uint32, standings []*pb.ShardStanding) bool {
	some, all := false, true
	for i, shard := range standings {
		if !slices.Contains(shards, uint32(i+1)) {
			continue
		}
		some = some || traceAt(shard, job.Number) != nil && isIntactAt(shard, job.Undo.Sequence)
		all = all && hasAllOf(shard, job.Number)
	}
	return some && !all
}

func isIntactAt(shard *pb.ShardStanding, position uint64) bool {
	return shard.Intact == nil || position <= *shard.Intact
}

// hasAllOf reports whether a shard is known to have its whole part of a rollback or a clone.
func hasAllOf(shard *pb.ShardStanding, number uint64) bool {
	trace := traceAt(shard, number)
	return trace.GetWhole() || trace.GetEnded() != 0 && isIntactAt(shard, trace.Ended)
}

// repeat tries each rollback once in an era. One that is refused, as when its snapshot is lost, is set aside.
func (u update) repeat(recovery *pb.Recovery, job *pb.Restore) {
	trace := stoppedTrace(u.state, job.Number)
	if recovery.Stage != pb.Recovery_MENDING || trace == nil || trace.Tried {
		return
	}
	trace.Tried = true
	defer u.putStopped(trace)
	if storedSnapshot(u.state, job.Snapshot).GetRemainsSince() > job.Undo.Sequence {
		return // It no longer shows what the rollback went back to.
	}
	name := fmt.Appendf(nil, "%s%d-%d", mend.RescuePrefix, recovery.Era, job.Number)
	job.Undo = &pb.Snapshot{Name: name, Created: u.time, Uid: job.Undo.Uid, Rescue: true, RescueOf: job.Number}
	job.Levels, job.Top, job.Shards, job.Id, job.Expected = 0, 0, nil, nil, nil
	if u.beginRestore(&pb.RestoreRequest{Ticket: &pb.Ticket{}, Restore: job}).Errno == 0 {
		// The era has ended every session, so there is no writer whose lease must be void first.
		u.createSnapshot(job.Undo)
		kv.Put(u.state, restoreKeys.Uint(job.Number), job)
		trace.Undo = job.Undo
	}
}

// listRescues finds the snapshots of each rollback's repeats. A recovery that began again has made
// several, and it may have lost its own record of some.
func (u update) listRescues() {
	rescues := map[uint64][]*pb.Snapshot{}
	for _, value := range kv.Under(u.state, snapshotKeys) {
		if snapshot := kv.Decode[pb.Snapshot](value); snapshot.Rescue {
			rescues[snapshot.RescueOf] = append(rescues[snapshot.RescueOf], &pb.Snapshot{Dir: snapshot.Dir, Sequence: snapshot.Sequence})
		}
	}
	for _, number := range slices.Sorted(maps.Keys(rescues)) {
		if trace := stoppedTrace(u.state, number); trace != nil {
			trace.Rescues = rescues[number]
			slices.SortFunc(trace.Rescues, func(a, b *pb.Snapshot) int { return cmp.Compare(a.Sequence, b.Sequence) })
			u.putStopped(trace)
		}
	}
}
