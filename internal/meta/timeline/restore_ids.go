package timeline

import (
	"bytes"
	"context"
	"syscall"

	"google.golang.org/protobuf/proto"

	"github.com/realmfs/realmfs/internal/level"
	"github.com/realmfs/realmfs/internal/meta/kv"
	"github.com/realmfs/realmfs/internal/wire"
	"github.com/realmfs/realmfs/internal/wire/pb"
)

// A ticket makes a request safe to repeat only within one session. An id, which the caller chooses,
// makes a rollback or a clone safe to repeat from any client at any time: it takes effect at most once.
//
// The record of an id is written as its restore begins, completed as it succeeds, and deleted if it
// is aborted, since it has then changed nothing. Records never expire, or a late repeat would take
// back later work. There are at most realm.MaxRestores of them.

// idKey is the same for all spellings of an id. The command adds "/0" for its first path. Below level 3 each was stored as it came.
func (u update) idKey(id []byte) kv.Key {
	exact := restoreIDKeys.Bytes(id)
	if len(id) == 0 || u.level() < level.Three {
		return exact
	}
	bare := bytes.Clone(bytes.TrimSuffix(bytes.Trim(id, " \t\r\n"), []byte("/0")))
	for i, letter := range bare {
		if 'A' <= letter && letter <= 'Z' { // Unicode's tables may differ between two metas' programs.
			bare[i] += 'a' - 'A'
		}
	}
	for _, key := range []kv.Key{exact, restoreIDKeys.Bytes(bare)} {
		if kv.Get[pb.RestoreRecord](u.state, key) != nil {
			return key
		}
	}
	return restoreIDKeys.Bytes(append(bare, "/0"...))
}

// claimID notes that a restore has begun.
func (u update) claimID(job *pb.Restore, from *pb.Snapshot) {
	if len(job.Id) > 0 {
		path := shortPath(u.state, job.Target.Dir, job.Target.Name)
		kv.Put(u.state, u.idKey(job.Id), &pb.RestoreRecord{Snapshot: from, Source: job.Source, Target: job.Target, Path: path})
	}
}

// settleID notes how a restore has ended.
func (u update) settleID(job *pb.Restore, errno uint32, end *pb.Milestone) {
	key := u.idKey(job.Id)
	switch record := kv.Get[pb.RestoreRecord](u.state, key); {
	case record == nil:
	case errno != 0:
		kv.Delete(u.state, key)
	default:
		record.Undo, record.End = job.Undo, end
		kv.Put(u.state, key, record)
	}
}

// idOf returns the id of the restore, or of the rollback that it repeats, if a shard's trace shows that it has switched names.
func idOf(trace *pb.RestoreTrace) []byte {
	if len(trace.Job) == 0 {
		return nil
	}
	job := kv.Decode[pb.Restore](trace.Job)
	if job.Repeat != nil {
		return job.Repeat.Id
	}
	return job.Id
}

// relearnID is for an id, which may be empty, that a recovery has found in a trace. If the timeline
// has lost its record, it gets one without an outcome.
func (u update) relearnID(id []byte) {
	if len(id) > 0 && kv.Get[pb.RestoreRecord](u.state, u.idKey(id)) == nil {
		kv.Put(u.state, u.idKey(id), &pb.RestoreRecord{})
	}
}

// earlierOutcome returns the answer to a request whose id has been used, and otherwise nil.
func (u update) earlierOutcome(job *pb.Restore) *pb.SnapshotOutcome {
	record := kv.Get[pb.RestoreRecord](u.state, u.idKey(job.Id))
	if record == nil || u.outside(job.Target.Dir) {
		return nil
	}
	for _, running := range u.restores {
		if bytes.Equal(u.idKey(running.Id), u.idKey(job.Id)) {
			return refusal(syscall.EAGAIN)
		}
	}
	switch {
	case record.End == nil || record.End.Position < u.era(): // A recovery has given it up, or may have undone it.
		return refusal(wire.ErrOutcomeLost)
	case !u.isRepeatOf(record, job):
		return refusal(wire.ErrIDTaken)
	}
	return &pb.SnapshotOutcome{Snapshot: record.Undo, Milestone: record.End, Earlier: record.Snapshot}
}

// isRepeatOf compares the target by its path too, since a directory that has been brought
// back under a name can afterwards be given as itself. A recall gives nothing but the target.
func (u update) isRepeatOf(record *pb.RestoreRecord, job *pb.Restore) bool {
	switch {
	case !proto.Equal(record.Target, job.Target) && !bytes.Equal(record.Path, shortPath(u.state, job.Target.Dir, job.Target.Name)):
		return false
	case job.Snapshot == nil:
		return true
	case job.Snapshot.Sequence != record.Snapshot.Sequence:
		return false
	case job.Undo != nil:
		return record.Undo != nil
	}
	return record.Undo == nil && proto.Equal(record.Source, job.Source)
}

// recall answers as a repeat would be answered, and begins nothing if the id is unused.
func (l *leader) recall(ctx context.Context, request *pb.RestoreRequest) (*pb.SnapshotReply, error) {
	id, target := request.Restore.GetId(), request.Restore.GetTarget()
	if len(id) == 0 || len(id) > wire.MaxRestoreID || !isSoundPlace(target) {
		return nil, wire.Malformed("a recall needs an id and a target")
	}
	job := &pb.Restore{Id: id, Target: &pb.Place{Dir: target.Dir, Name: target.Name}}
	refused := &pb.RestoreRequest{Ticket: request.Ticket, Restore: job, Refusal: uint32(wire.ErrIDUnused)}
	return l.snapshotRequest(ctx, &pb.TimelineCommand{What: &pb.TimelineCommand_Restore{Restore: refused}})
}
