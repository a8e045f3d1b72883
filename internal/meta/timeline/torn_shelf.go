package timeline

import (
	"bytes"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"github.com/realmfs/realmfs/internal/meta/kv"
	"github.com/realmfs/realmfs/internal/meta/timeline/mend"
	"github.com/realmfs/realmfs/internal/realm"
	"github.com/realmfs/realmfs/internal/snapshot/compare"
	"github.com/realmfs/realmfs/internal/wire"
	"github.com/realmfs/realmfs/internal/wire/pb"
)

// The shards shelve the trace of a restore that has been set aside. Later recoveries pass over it, unless
// one of its shards has gone back to before the renaming. Its disks may then make the restore whole,
// or have the half under its old name. So the target gets that name back, and the restore is judged afresh.

// staysShelved reports whether this recovery passes over a shard's trace.
func (l *leader) staysShelved(trace *pb.RestoreTrace) (stays bool) {
	l.group.View(func(state pebble.Reader) {
		stays = trace.Shelf != nil && stoppedTrace(state, trace.Number).GetShelf() == nil
	})
	return stays
}

// isReopened reports whether a shard that has a part of a shelved restore, or its name, has gone back to before the renaming.
func isReopened(trace *pb.RestoreTrace, standings []*pb.ShardStanding) bool {
	job := kv.Decode[pb.Restore](trace.Job)
	shards := slices.Concat(trace.Shards, job.Shards, []uint32{uint32(realm.Ino(trace.Shelf.From.GetDir()).Shard())})
	isComplete := trace.DepartedFrom != 0 || job.Stage == pb.Restore_OVER
	for i, shard := range standings {
		// A shard that went back together with the timeline may not know it.
		wentBack := shard.Position < trace.Shelf.Position || !isIntactAt(shard, trace.Shelf.Position)
		if wentBack && (!isComplete || slices.Contains(shards, uint32(i+1))) {
			return true
		}
	}
	return false
}

// isMended reports whether somebody has rolled back what was set aside, and every shard has its part of that.
func isMended(state pebble.Reader, trace *pb.RestoreTrace, standings []*pb.ShardStanding) bool {
	mends := func(other *pb.RestoreTrace) bool {
		if other.Clone || other.Ended <= trace.Shelf.Position || len(other.Job) == 0 {
			return false
		}
		job := kv.Decode[pb.Restore](other.Job)
		return job.Repeat == nil && !lacksPart(job.Number, job.Shards, standings) && covers(state, job.Target, &pb.Place{Dir: trace.Top})
	}
	return trace.Shelf != nil && slices.ContainsFunc(standings, func(shard *pb.ShardStanding) bool { return slices.ContainsFunc(shard.Traces, mends) })
}

// giveNamesBack does nothing once any restore has been judged. It reports whether it has renamed anything.
func (l *leader) giveNamesBack() (found bool, err error) {
	var stopped []*pb.RestoreTrace
	l.group.View(func(state pebble.Reader) { stopped = stoppedTraces(state) })
	if slices.ContainsFunc(stopped, func(trace *pb.RestoreTrace) bool { return trace.Renamed || trace.Undo != nil }) {
		return false, nil
	}
	plan := func(place *pb.Place, name []byte) ([]*pb.ShardMend, error) {
		mends, err := l.planRenameBack(place, name)
		found = found || mends != nil
		return mends, err
	}
	for _, trace := range slices.Backward(stopped) {
		switch shelf, step := trace.Shelf, new(pb.RecoveryStep_SetAside); {
		case len(shelf.GetName()) == 0:
		case len(shelf.From.Name) == 0:
			err = l.renameAllInRoot(func(place *pb.Place) ([]*pb.ShardMend, error) {
				if len(place.Name) == realm.MaxName { // It may have been cut.
					return nil, nil
				}
				return plan(place, bytes.TrimSuffix(place.Name, shelf.Name[len("*"):]))
			})
		default:
			if step.Mends, err = plan(&pb.Place{Dir: shelf.From.Dir, Name: shelf.Name}, shelf.From.Name); step.Mends != nil {
				_, err = l.proposeStep(l.ctx, &pb.RecoveryStep{What: &pb.RecoveryStep_SetAside_{SetAside: step}})
			}
		}
		if err != nil {
			return false, err
		}
	}
	return found, nil
}

// planRenameBack returns nil if nothing is at the place, or the name is taken.
func (l *leader) planRenameBack(place *pb.Place, name []byte) ([]*pb.ShardMend, error) {
	live := compare.NewTree(l.router, restorer{l}.Position(), 0)
	edge, err := live.Find(l.ctx, place.Dir, place.Name)
	if err != nil && !wire.Is(err, pb.Failure_REFUSED) { // Its directory may have gone.
		return nil, err
	} else if edge.Ino == 0 || len(name) == 0 {
		return nil, nil
	}
	if taken, err := live.Find(l.ctx, place.Dir, name); err != nil || taken.Ino != 0 {
		return nil, err
	}
	return mend.Rename(place, &pb.Entry{Name: name, Ino: edge.Ino, Type: edge.Type}), nil
}
