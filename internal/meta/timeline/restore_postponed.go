package timeline

import (
	"maps"
	"slices"
	"syscall"

	"github.com/cockroachdb/pebble/v2"
	"google.golang.org/protobuf/proto"

	"github.com/realmfs/realmfs/internal/meta/kv"
	"github.com/realmfs/realmfs/internal/realm"
	"github.com/realmfs/realmfs/internal/wire"
	"github.com/realmfs/realmfs/internal/wire/pb"
)

// A rollback or a clone that has switched no name has changed nothing. If a recovery cannot resume
// it, the recovery postpones it: the era drops it with its copies, and the command that ends
// the recovery begins it again, before anybody is served. It keeps its ticket and its id, so its caller learns the outcome.

// awaitsUndo reports whether a job is a rollback that has yet to take its undo snapshot.
// A recovery does not resume that, since the snapshot would be of a tree that is not mended.
func awaitsUndo(job *pb.Restore) bool { return job.Undo != nil && job.Undo.Sequence == 0 }

// findPostponed leaves out what may have ended in a history that the timeline has lost. A shard
// that is ahead of the timeline has then seen it switch names, or has dropped its trace on a refusal.
func (l *leader) findPostponed(standings []*pb.ShardStanding, resumed []uint64) (numbers []uint64, _ error) {
	var position uint64
	l.group.View(func(pebble.Reader) {
		position = l.machine.totals.Position
		for _, number := range slices.Sorted(maps.Keys(l.machine.restores)) {
			job := l.machine.restores[number]
			if job.Stage == pb.Restore_BUILDING && !job.Aborted && !job.Undo.GetRescue() && !slices.Contains(resumed, number) {
				numbers = append(numbers, number)
			}
		}
	})
	for i, shard := range standings {
		if len(numbers) == 0 {
			break
		}
		hasSwitched := map[uint64]bool{}
		err := l.visitTraces(realm.Shard(i+1), shard, numbers[0], func(trace *pb.RestoreTrace) { hasSwitched[trace.Number] = len(trace.Job) > 0 })
		if err != nil {
			return nil, err
		}
		numbers = slices.DeleteFunc(numbers, func(number uint64) bool {
			switched, traced := hasSwitched[number]
			return switched || !traced && shard.Position > position
		})
	}
	return numbers, nil
}

func (u update) beginPostponed() {
	for key, value := range kv.Under(u.state, postponedKeys) {
		kv.Delete(u.state, key)
		kv.Delete(u.state, stoppedKeys.Uint(key.LastUint())) // A recovery that began again has listed it.
		job := kv.Decode[pb.Restore](value)
		if errno := u.beginAgain(job); errno != 0 {
			u.answerRestore(job, errno)
			u.putStopped(wire.TraceOf(job))
		}
	}
}

// beginAgain first frees the name of the undo snapshot, and the id.
func (u update) beginAgain(job *pb.Restore) (errno uint32) {
	if undo := job.Undo; undo.GetSequence() != 0 {
		u.deleteSnapshot(&pb.DeleteSnapshotRequest{Dir: undo.Dir, Name: undo.Name, Sequence: undo.Sequence})
		undo.Sequence = 0
	}
	if storedSnapshot(u.state, job.Snapshot).GetRemainsSince() >= u.era() {
		return uint32(syscall.ENOENT) // Only a part of the snapshot is left.
	}
	u.settleID(job, uint32(syscall.ECANCELED), nil)
	again := proto.CloneOf(job)
	again.Top = 0
	return u.beginRestore(&pb.RestoreRequest{Ticket: job.Ticket, Asker: job.Asker, Restore: again}).Errno
}
