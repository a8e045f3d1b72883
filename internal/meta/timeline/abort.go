package timeline

import (
	"context"
	"errors"
	"syscall"

	"github.com/realmfs/realmfs/internal/meta/kv"
	"github.com/realmfs/realmfs/internal/meta/timeline/restore"
	"github.com/realmfs/realmfs/internal/realm"
	"github.com/realmfs/realmfs/internal/wire"
	"github.com/realmfs/realmfs/internal/wire/pb"
)

// A restore can be aborted while it is building, because nothing that it has made is in
// sight yet. One entry frees its target and answers its client. Its copies are then
// discarded, first by the shards and then by the timeline. A restore that is switching
// has read all that it needs, so only servers that are down can hold it up.

// dirsPerDiscard is how many directories one command removes.
const dirsPerDiscard = 128

func (u update) requestAbort(number uint64) any {
	switch job := u.restores[number]; {
	case job == nil:
		return wire.Denied(syscall.ESRCH, "no rollback or clone with the number %d is under way", number)
	case job.Stage != pb.Restore_BUILDING:
		return wire.Denied(syscall.EBUSY, "it is already switching names, and will finish as soon as all shards have leaders")
	case job.Aborted:
		return &pb.Milestone{}
	default:
		u.abortRestore(job, syscall.ECANCELED)
		return u.milestone(u.state, job.Target.Dir)
	}
}

func (u update) abortRestore(job *pb.Restore, errno syscall.Errno) {
	remains := &pb.Restore{
		Number: job.Number, Time: job.Time, Aborted: true, Asker: job.Asker,
		Snapshot: &pb.Snapshot{}, Source: &pb.Place{}, Target: &pb.Place{}, Ticket: &pb.Ticket{},
	}
	u.restores[job.Number] = remains
	kv.Put(u.state, restoreKeys.Uint(job.Number), remains)
	u.emit(&pb.Event{What: &pb.Event_Restoring{Restoring: &pb.Restoring{Restore: remains}}})
	u.answerRestore(job, uint32(errno))
}

// discardDirs removes some directories of an aborted restore, and ends it after the last.
// It answers ESRCH if the restore is over.
func (u update) discardDirs(number uint64) any {
	job := u.restores[number]
	if !job.GetAborted() {
		return wire.Refused(syscall.ESRCH)
	}
	first, end := realm.Copies(number)
	news := &pb.Restoring{}
	for key := range kv.Range(u.state, dirKeys.Uint(max(uint64(first), job.Discarded)), dirKeys.Uint(uint64(end))) {
		job.Discarded = key.LastUint()
		news.Moves = append(news.Moves, &pb.Decision_Move{Dir: job.Discarded})
		if len(news.Moves) == dirsPerDiscard {
			break
		}
	}
	for _, move := range news.Moves {
		kv.Delete(u.state, dirKeys.Uint(move.Dir)) // All its ancestors go too, so their heights don't matter.
		u.dropQuota(move.Dir)
	}
	if len(news.Moves) == dirsPerDiscard {
		kv.Put(u.state, restoreKeys.Uint(number), job)
	} else {
		job.Stage, news.Restore = pb.Restore_OVER, job
		u.forgetRestore(job)
	}
	u.emit(&pb.Event{What: &pb.Event_Restoring{Restoring: news}})
	return &pb.Empty{}
}

// abortRestore waits a moment for the shards to free the target. It does not insist,
// since a shard that is down may be the reason for the abort.
func (l *leader) abortRestore(ctx context.Context, request *pb.AbortRestoreRequest) (*pb.Empty, error) {
	freed, err := propose[pb.Milestone](ctx, l, &pb.TimelineCommand{What: &pb.TimelineCommand_AbortRestore{AbortRestore: request.Restore}})
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(ctx, progressEvery)
	defer cancel()
	_, _ = l.reach(ctx, freed)
	return &pb.Empty{}, nil
}

// discard removes all that an aborted restore has built. After an error it may be run again.
func (l *leader) discard(number uint64) error {
	if err := restore.Discard(l.ctx, l.router, restorer{l}.Position(), number, l.openShards()); err != nil {
		return err
	}
	for {
		_, err := propose[pb.Empty](l.ctx, l, &pb.TimelineCommand{What: &pb.TimelineCommand_DiscardRestore{DiscardRestore: number}})
		if errors.Is(err, syscall.ESRCH) {
			return nil
		} else if err != nil {
			return err
		}
	}
}
