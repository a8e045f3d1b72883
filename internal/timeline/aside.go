package timeline

import (
	"bytes"
	"fmt"
	"slices"

	"github.com/cockroachdb/pebble/v2"
	"google.golang.org/protobuf/proto"

	"github.com/realmfs/realmfs/internal/compare"
	"github.com/realmfs/realmfs/internal/mend"
	"github.com/realmfs/realmfs/internal/realm"
	"github.com/realmfs/realmfs/internal/wire"
	"github.com/realmfs/realmfs/internal/wire/pb"
)

// A loss can leave half of a rollback that cannot be repeated, or half of a clone. No whole
// state is left to serve then. So before anybody is served, the recovery renames the target
// NAME.half-done-ERA, in its own directory. Its old path gives ENOENT, nothing is deleted,
// and nobody gains or loses a right. The root has no name, so its entries are renamed instead.

const halfDoneMark = ".half-done-"

// setHalfDoneAside reports whether it has found anything to rename.
func (l *leader) setHalfDoneAside(standings []*pb.ShardStanding) (found bool, err error) {
	var recovery *pb.Recovery
	l.group.View(func(pebble.Reader) { recovery = l.machine.totals.Recovery })
	mark := fmt.Appendf(nil, "%s%d", halfDoneMark, recovery.Era)
	for _, trace := range recovery.Stopped {
		var place *pb.Place
		l.group.View(func(state pebble.Reader) {
			if job := switched(trace.Number, standings); !trace.Renamed && isHalfDone(state, recovery, trace, job, standings) {
				place = placeOfResult(state, job)
			}
		})
		if place == nil {
			continue
		}
		step := &pb.RecoveryStep_SetAside{Restore: trace.Number, From: place}
		if len(place.Name) == 0 {
			step.To, err = append([]byte("*"), mark...), l.renameAllInRoot(mark)
		} else {
			step.To, step.Mends, err = l.planRename(place, mark)
		}
		if err != nil {
			return false, fmt.Errorf("renaming what is half done: %w", err)
		}
		if step.To != nil {
			_, err = l.proposeStep(l.ctx, &pb.RecoveryStep{What: &pb.RecoveryStep_SetAside_{SetAside: step}})
			return true, err
		}
	}
	return false, nil
}

// isHalfDone is asked once every torn rollback has been tried. The job is nil if it has switched no name.
func isHalfDone(state pebble.Reader, recovery *pb.Recovery, trace *pb.RestoreTrace, job *pb.Restore, standings []*pb.ShardStanding) bool {
	switch {
	case job == nil || isRepeated(state, trace):
		return false
	case trace.CutShort:
		return true
	case job.Undo == nil:
		return slices.ContainsFunc(job.Shards, func(shard uint32) bool {
			return int(shard) > len(standings) || !hasAllOf(standings[shard-1], job.Number)
		})
	}
	// The repeat of another rollback may have made the target whole.
	return trace.Tried && !slices.ContainsFunc(recovery.Stopped, func(other *pb.RestoreTrace) bool {
		return covers(state, other.Target, job.Target) && isRepeated(state, other)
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

// placeOfResult returns the name of what a restore has made, or nil if that is gone. The root's is empty.
func placeOfResult(state pebble.Reader, job *pb.Restore) *pb.Place {
	ino := job.Top // The clone of a file has none: it gets its link only once it is whole.
	if job.Undo != nil {
		if ino = job.Target.Dir; len(job.Target.Name) > 0 || realm.Ino(ino) == realm.Root {
			return job.Target
		}
	}
	if dir := readDir(state, ino); dir.GetParent() != 0 {
		return &pb.Place{Dir: dir.Parent, Name: dir.Name}
	}
	return nil
}

// planRename returns a free name with the mark, or nil if nothing is at the place.
func (l *leader) planRename(place *pb.Place, mark []byte) (name []byte, _ []*pb.ShardMend, _ error) {
	if bytes.Contains(place.Name, []byte(halfDoneMark)) { // For another restore, or before the recovery began again.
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
func (l *leader) renameAllInRoot(mark []byte) error {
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
			if _, step.Mends, err = l.planRename(&pb.Place{Dir: request.Dir, Name: entry.Name}, mark); err != nil {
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

func (u update) setAside(recovery *pb.Recovery, step *pb.RecoveryStep_SetAside) {
	for _, part := range step.Mends {
		u.mend(&pb.Mend{Shard: part})
	}
	for _, trace := range recovery.Stopped {
		if trace.Number == step.Restore {
			if trace.Renamed = true; trace.SetAside == nil || len(step.Mends) > 0 {
				trace.Target, trace.SetAside = step.From, step.To
			}
		}
	}
}
