package timeline

import (
	"bytes"
	"cmp"
	"fmt"
	"slices"

	"github.com/cockroachdb/pebble/v2"
	"google.golang.org/protobuf/proto"

	"github.com/realmfs/realmfs/internal/meta/timeline/mend"
	"github.com/realmfs/realmfs/internal/realm"
	"github.com/realmfs/realmfs/internal/snapshot/compare"
	"github.com/realmfs/realmfs/internal/wire"
	"github.com/realmfs/realmfs/internal/wire/pb"
)

// A loss can leave half of a rollback that cannot be repeated, or half of a clone. No whole
// state is left to serve then. So before anybody is served, the recovery renames the target
// NAME.half-done-ERA, in its own directory. Its old path gives ENOENT, nothing is deleted,
// and nobody gains a right. A credential that is limited to it is not served (see shard/set_aside.go).
// The root has no name, so its entries are renamed instead.

// setHalfDoneAside reports whether it has found anything to rename.
func (l *leader) setHalfDoneAside(standings []*pb.ShardStanding) (found bool, err error) {
	var mark []byte
	var stopped, repeated []*pb.RestoreTrace
	l.group.View(func(state pebble.Reader) {
		mark, stopped = fmt.Appendf(nil, "%s%d", realm.HalfDoneMark, l.machine.era()), stoppedTraces(state)
		for _, trace := range stopped {
			if isRepeated(state, trace) {
				repeated = append(repeated, trace)
			}
		}
	})
	for _, trace := range stopped {
		var place *pb.Place
		l.group.View(func(state pebble.Reader) {
			if !trace.Renamed && !isMended(state, trace, standings) {
				place = halfDonePlace(state, repeated, trace, standings)
			}
		})
		if place == nil {
			continue
		}
		step := &pb.RecoveryStep_SetAside{Restore: trace.Number, From: place, Shelve: true}
		if len(place.Name) == 0 {
			step.To, err = append([]byte("*"), mark...), l.renameAllInRoot(func(place *pb.Place) ([]*pb.ShardMend, error) {
				_, mends, err := l.planRename(place, mark)
				return mends, err
			})
		} else {
			step.To, step.Mends, err = l.planRename(place, mark)
		}
		if err != nil {
			return false, fmt.Errorf("renaming what is half done: %w", err)
		}
		if step.To != nil {
			if _, err := l.proposeStep(l.ctx, &pb.RecoveryStep{What: &pb.RecoveryStep_SetAside_{SetAside: step}}); err != nil {
				return false, err
			}
			found = true
		}
	}
	return found, nil
}

// halfDonePlace returns the name of what a restore has left half done, or nil. The root's is empty.
// It is asked once every torn rollback has been tried, and is given those that were repeated.
// An earlier one makes no later one whole, unless that only went back to a recovery's own snapshot.
func halfDonePlace(state pebble.Reader, repeated []*pb.RestoreTrace, trace *pb.RestoreTrace, standings []*pb.ShardStanding) *pb.Place {
	job := switched(cmp.Or(trace.DepartedFrom, trace.Number), standings)
	isMadeWhole := func(place *pb.Place) bool {
		return slices.ContainsFunc(repeated, func(other *pb.RestoreTrace) bool {
			theirs := switched(other.Number, standings)
			isEarlier := job != nil && theirs != nil && firstOf(theirs) < firstOf(job) &&
				(theirs.Repeat == nil || theirs.Undo.Sequence != job.Snapshot.Sequence)
			return !isEarlier && covers(state, other.Target, place)
		})
	}
	switch {
	case trace.DepartedFrom != 0:
		if isMadeWhole(trace.Target) || !departedHalfDone(trace, job, standings) {
			return nil
		}
		return placeOfDir(state, trace.Target.Dir)
	case job == nil:
		return nil
	}
	top := placeOfDir(state, job.Top) // The clone of a file has none: it gets its link only once it is whole.
	if !trace.CutShort && !lacksPart(job.Number, job.Shards, standings) {
		top = nil
	}
	switch {
	case job.Undo == nil:
		return top
	case top != nil && !bytes.HasPrefix(top.Name, []byte(mend.FoundPrefix)) && !isMadeWhole(top) && !isMadeWhole(&pb.Place{Dir: job.Top}):
		return top // What a rollback by name has made may have been moved since, out of the reach of a repeat.
	case isRepeated(state, trace) || !trace.CutShort && (!trace.Tried || isMadeWhole(job.Target)):
		return nil
	case len(job.Target.Name) > 0 || realm.Ino(job.Target.Dir) == realm.Root:
		return job.Target
	}
	return placeOfDir(state, job.Target.Dir)
}

// lacksPart reports whether one of some shards is not known to have its whole part of a restore.
func lacksPart(number uint64, shards []uint32, standings []*pb.ShardStanding) bool {
	return slices.ContainsFunc(shards, func(shard uint32) bool {
		return int(shard) > len(standings) || !hasAllOf(standings[shard-1], number)
	})
}

// isRepeated relies on a refused rollback's undo snapshot being deleted.
func isRepeated(state pebble.Reader, trace *pb.RestoreTrace) bool {
	return trace.Undo != nil && storedSnapshot(state, trace.Undo) != nil
}

// covers reports whether a rollback of one place restores all of another.
func covers(state pebble.Reader, outer, inner *pb.Place) bool {
	for dir := inner.Dir; dir != 0 && len(outer.Name) == 0; dir = readDir(state, dir).GetParent() {
		if dir == outer.Dir {
			return true
		}
	}
	return proto.Equal(outer, inner)
}

// placeOfDir returns nil for one that is gone.
func placeOfDir(state pebble.Reader, ino uint64) *pb.Place {
	if dir := readDir(state, ino); dir.GetParent() != 0 {
		return &pb.Place{Dir: dir.Parent, Name: dir.Name}
	}
	return nil
}

// planRename returns a free name with the mark, or nil if nothing is at the place.
func (l *leader) planRename(place *pb.Place, mark []byte) (name []byte, _ []*pb.ShardMend, _ error) {
	if bytes.Contains(place.Name, []byte(realm.HalfDoneMark)) { // For another restore, or before the recovery began again.
		return place.Name, nil, nil
	}
	live := compare.NewTree(l.router, restorer{l}.Position(), 0)
	edge, err := live.Find(l.ctx, place.Dir, place.Name)
	if err != nil && !wire.Is(err, pb.Failure_REFUSED) { // Its directory may have gone.
		return nil, nil, err
	} else if edge.Ino == 0 {
		return nil, nil, nil
	}
	for try, suffix := 1, mark; ; try, suffix = try+1, fmt.Appendf(nil, ".%d%s", try, mark) {
		name = slices.Concat(place.Name[:min(len(place.Name), realm.MaxName-len(suffix))], suffix)
		if taken, err := live.Find(l.ctx, place.Dir, name); err != nil {
			return nil, nil, err
		} else if taken.Ino == 0 {
			return name, mend.Rename(place, &pb.Entry{Name: name, Ino: edge.Ino, Type: edge.Type}), nil
		}
	}
}

// renameAllInRoot may be run again after an error.
func (l *leader) renameAllInRoot(plan func(*pb.Place) ([]*pb.ShardMend, error)) error {
	shard := realm.Root.Shard()
	request := &pb.ListRequest{Header: &pb.Header{Shard: uint32(shard), Position: restorer{l}.Position()}, Dir: uint64(realm.Root)}
	for {
		page, err := wire.List.Ask(l.ctx, l.router, shard, request)
		if err != nil {
			return err
		}
		for _, entry := range page.Entries {
			if request.After = entry.Name; bytes.HasPrefix(entry.Name, []byte(mend.FoundPrefix)) {
				continue
			}
			step := &pb.RecoveryStep_SetAside{}
			if step.Mends, err = plan(&pb.Place{Dir: request.Dir, Name: entry.Name}); err != nil {
				return err
			}
			if _, err := l.proposeStep(l.ctx, &pb.RecoveryStep{What: &pb.RecoveryStep_SetAside_{SetAside: step}}); err != nil {
				return err
			}
		}
		if !page.More {
			return nil
		}
	}
}

func (u update) setAside(step *pb.RecoveryStep_SetAside) {
	for _, part := range step.Mends {
		u.mend(&pb.Mend{Shard: part})
	}
	if trace := stoppedTrace(u.state, step.Restore); trace != nil {
		if trace.Renamed = true; trace.SetAside == nil || len(step.Mends) > 0 {
			trace.SetAsideFrom, trace.SetAside = step.From, step.To
		}
		if step.Shelve {
			trace.SetAsideAt = u.totals.Position
		}
		u.putStopped(trace)
	}
}
