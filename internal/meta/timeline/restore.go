package timeline

import (
	"bytes"
	"cmp"
	"maps"
	"slices"
	"syscall"

	"github.com/cockroachdb/pebble/v2"
	"google.golang.org/protobuf/proto"

	"github.com/realmfs/realmfs/internal/credential"
	"github.com/realmfs/realmfs/internal/level"
	"github.com/realmfs/realmfs/internal/meta/kv"
	"github.com/realmfs/realmfs/internal/realm"
	"github.com/realmfs/realmfs/internal/wire"
	"github.com/realmfs/realmfs/internal/wire/pb"
)

// The timeline's share of rollbacks and clones (R16). See package restore.

// maxRunning bounds the restores that are under way, since every change is checked
// against each. Further ones wait.
const maxRunning = 64

func (m *Machine) loadRestores(state pebble.Reader) {
	m.restores = map[uint64]*pb.Restore{}
	for key, value := range kv.Under(state, restoreKeys) {
		m.restores[key.LastUint()] = kv.Decode[pb.Restore](value)
	}
}

// delaysSnapshotOf keeps a snapshot from holding half of a restore, and from being
// taken of a directory that one is about to remove or is still building.
func (u update) delaysSnapshotOf(dir uint64) bool {
	if u.isUnfinished(dir) {
		return true
	}
	linked := readDir(u.state, dir).GetLinked()
	for _, job := range u.restores {
		if u.under(dir, job.Occupant) && dir != job.Target.Dir ||
			job.Stage == pb.Restore_SWITCHING && (isWide(job) || slices.Contains(linked, job.Number) || u.under(job.Target.Dir, dir)) {
			return true
		}
	}
	return false
}

// isUnfinished reports whether a directory is a copy whose restore is not over. Its
// number is easy to guess, so being out of sight does not keep clients away from it.
func (m *Machine) isUnfinished(dir uint64) bool {
	for number := range m.restores {
		if realm.Ino(dir).IsCopyOf(number) {
			return true
		}
	}
	return false
}

// restoreNeeds reports whether a restore reads from a snapshot.
func (u update) restoreNeeds(snapshot *pb.Snapshot) bool {
	for _, job := range u.restores {
		if snapshot.Sequence == job.Snapshot.Sequence || snapshot.Sequence == job.Undo.GetSequence() {
			return true
		}
	}
	return false
}

func (u update) overlap(a, b *pb.Restore) bool {
	return u.under(a.Target.Dir, b.Occupant) || u.under(b.Target.Dir, a.Occupant) ||
		a.Target.Dir == b.Target.Dir && bytes.Equal(a.Target.Name, b.Target.Name)
}

// storedSnapshot returns the snapshot with the same directory and sequence, or nil.
func storedSnapshot(state pebble.Reader, snapshot *pb.Snapshot) *pb.Snapshot {
	for _, value := range kv.Under(state, snapshotKeys.Uint(snapshot.Dir)) {
		if found := kv.Decode[pb.Snapshot](value); found.Sequence == snapshot.Sequence {
			return found
		}
	}
	return nil
}

// sourceOf returns the snapshot that a request restores, or nil. Only a recovery's own request lacks the name.
func (u update) sourceOf(request *pb.RestoreRequest) *pb.Snapshot {
	wanted := request.Restore.Snapshot
	if len(request.SnapshotName) == 0 {
		return storedSnapshot(u.state, wanted)
	}
	if named := kv.Get[pb.Snapshot](u.state, snapshotKeys.Uint(wanted.Dir).Bytes(request.SnapshotName)); named.GetSequence() == wanted.Sequence {
		return named
	}
	return nil
}

// beginRestore freezes the target.
func (u update) beginRestore(request *pb.RestoreRequest) *pb.SnapshotOutcome {
	if earlier := u.earlierOutcome(request.Restore); earlier != nil {
		return earlier
	} else if request.Refusal != 0 {
		return refusal(syscall.Errno(request.Refusal))
	}
	job, from := request.Restore, u.sourceOf(request)
	switch {
	case u.outside(job.Target.Dir):
		return refusal(syscall.EACCES)
	case from == nil || readDir(u.state, job.Target.Dir) == nil:
		return refusal(syscall.ENOENT)
	case job.Occupant != job.Target.Dir && u.under(job.Target.Dir, job.Occupant) && u.level() >= level.One:
		return refusal(syscall.ESTALE) // A name cannot lead to a directory above it, and the undo snapshot would wait for ever.
	case !u.hasNumberFor(u.spender(request)):
		return refusal(syscall.ENOSPC)
	case u.era() != 0 && !u.recovering() && !kv.Any(u.state, joinKeys):
		return refusal(syscall.EAGAIN) // A store may know of higher numbers: see realm.RestoresInEra.
	case u.isUnfinished(job.Target.Dir) || u.level() > level.Disk5 && isFullFor(request.Asker, maps.Values(u.restores), maxRunning):
		return refusal(syscall.EAGAIN)
	case slices.ContainsFunc(slices.Collect(maps.Values(u.restores)), func(other *pb.Restore) bool { return u.overlap(job, other) }):
		return refusal(syscall.EAGAIN)
	}
	if undo := job.Undo; undo != nil {
		job.RestoresRecords = u.level() >= level.Five
		undo.Dir = u.dirOfUndo(job)
		u.date(undo)
		if u.delaysSnapshotOf(undo.Dir) || u.lacksAlert(u.neighboursOf(job)) {
			return refusal(syscall.EAGAIN)
		}
		if kv.Get[pb.Snapshot](u.state, snapshotKeys.Uint(undo.Dir).Bytes(undo.Name)) != nil || u.isPlannedUndo(undo) {
			return refusal(syscall.EEXIST)
		}
		if undo.Sequence = 0; u.level() < level.One {
			undo.Sequence = u.next() + 1
		}
		if u.level() >= level.Three {
			undo.RolledBack, undo.RolledBackTo = job.Occupant, job.Snapshot.Sequence
		}
	}
	if errno := u.clearReservations(job); errno != 0 {
		return refusal(errno)
	}
	u.takeNumber(u.spender(request))
	u.totals.Frozen = u.next()
	job.Number, job.Stage, job.Ticket, job.Time, job.Applied = u.totals.Restores, pb.Restore_BUILDING, request.Ticket, u.time, 0
	job.Asker = request.Asker
	if postponed := u.recovering() && request.Ticket.GetSession() != 0; !postponed { // That has its deed, which says who asked.
		job.Deed = u.recordRestore(job, from)
	}
	u.claimID(job, from)
	u.emit(&pb.Event{What: &pb.Event_Restoring{Restoring: &pb.Restoring{Restore: job}}})
	if job.Undo != nil && u.level() < level.One {
		u.createSnapshot(job.Undo)
	}
	u.restores[job.Number] = job
	kv.Put(u.state, restoreKeys.Uint(job.Number), job)
	return &pb.SnapshotOutcome{} // Until answerRestore.
}

// dirOfUndo puts a rollback's undo snapshot beside the restored one, where people look, and where it keeps no subdirectory from being removed.
func (u update) dirOfUndo(job *pb.Restore) uint64 {
	if !u.under(job.Target.Dir, job.Snapshot.Dir) || u.outside(job.Snapshot.Dir) {
		return job.Target.Dir
	}
	return job.Snapshot.Dir
}

// neighboursOf returns the shards that a rollback needs only for its undo snapshot. It waits for those before it freezes anything.
func (u update) neighboursOf(job *pb.Restore) []uint32 {
	return without(u.presentShards(u.state, u.dirOfUndo(job)), u.presentShards(u.state, job.Target.Dir))
}

// spender returns the serial of a request's credential if that has only a share of the numbers, and otherwise 0.
func (u update) spender(request *pb.RestoreRequest) uint64 {
	if credential.Role(u.caller.GetRole()) == credential.Supervisor && u.level() >= level.Three {
		return u.caller.Serial
	}
	return request.Asker
}

// hasNumberFor reports whether an asker may begin one more restore. No number is ever
// used again, so a spender never takes more of them than it leaves.
func (u update) hasNumberFor(asker uint64) bool {
	return u.totals.Restores+kv.GetUint(u.state, begunKeys.Uint(asker)) < realm.MaxRestores
}

func (u update) takeNumber(asker uint64) {
	u.totals.Restores++
	if key := begunKeys.Uint(asker); asker != 0 {
		kv.PutUint(u.state, key, kv.GetUint(u.state, key)+1)
	}
}

// isPlannedUndo reports whether a rollback that is under way has chosen the same place and name.
func (u update) isPlannedUndo(undo *pb.Snapshot) bool {
	for _, job := range u.restores {
		if job.Undo.GetDir() == undo.Dir && bytes.Equal(job.Undo.GetName(), undo.Name) {
			return true
		}
	}
	return false
}

// isReserved keeps an ordinary snapshot from taking the name of an undo snapshot that is
// still to come. That rollback would fail, after its tree's writers had lost their leases.
func (u update) isReserved(snapshot *pb.Snapshot) bool {
	return !u.isUndo(snapshot) && u.isPlannedUndo(snapshot)
}

func (u update) isUndo(snapshot *pb.Snapshot) bool {
	for _, job := range u.restores {
		if job.Undo == snapshot {
			return true
		}
	}
	return false
}

// takeUndo comes once the shards have voided the target's leases, so the snapshot has all
// that will ever be confirmed there. It answers EAGAIN while another restore is in the way.
func (u update) takeUndo(job *pb.Restore) any {
	undo := job.Undo
	if undo.GetSequence() != 0 {
		return proto.CloneOf(undo)
	}
	if u.recovering() { // Only earlier releases resumed such a rollback, and their logs are still replayed.
		u.abortRestore(job, syscall.ECANCELED)
		return wire.Refused(syscall.ECANCELED)
	}
	if !u.under(job.Target.Dir, undo.Dir) { // The target has been moved meanwhile.
		undo.Dir = job.Target.Dir
	}
	errno := syscall.Errno(u.createSnapshot(undo).Errno)
	kv.Put(u.state, restoreKeys.Uint(job.Number), job)
	switch errno {
	case 0:
		// An attempt that was prepared earlier may not know that its lease is void.
		u.totals.Frozen = undo.Sequence
		return proto.CloneOf(undo)
	case syscall.EAGAIN:
		return wire.Refused(errno)
	default:
		u.abortRestore(job, errno)
		return wire.Refused(syscall.ECANCELED)
	}
}

// stepRestore skips what an earlier leader has done already. It fails once the restore
// has been aborted, which stops whoever drives it.
func (u update) stepRestore(step *pb.RestoreStep) any {
	job := u.restores[step.Restore]
	if job == nil || job.Aborted {
		return wire.Refused(syscall.ECANCELED)
	}
	if step.TakeUndo {
		return u.takeUndo(job)
	}
	if step.Closing {
		return u.beginClosing(job)
	}
	if step.Errno != 0 && u.level() >= level.One { // Before, it came with the last stage.
		if job.Stage != pb.Restore_BUILDING {
			return wire.Unavailable("it is switching names, and can no longer be refused (%v)", syscall.Errno(step.Errno))
		}
		u.abortRestore(job, syscall.Errno(step.Errno))
		return wire.Refused(syscall.ECANCELED)
	}
	if step.Stage == pb.Restore_SWITCHING && job.Stage == pb.Restore_BUILDING {
		depth, _ := u.distance(job.Target.Dir, uint64(realm.Root))
		if depth+int(step.Levels) > realm.MaxDepth {
			u.abortRestore(job, syscall.ENAMETOOLONG)
			return wire.Refused(syscall.ECANCELED)
		}
	}
	for _, dir := range step.Linked {
		u.markLinked(dir, job.Number)
	}
	news := &pb.Restoring{Edits: step.ShardEdits}
	for ; job.Applied-step.First < uint64(len(step.Edits)); job.Applied++ {
		edit := step.Edits[job.Applied-step.First]
		if move := u.editTree(edit); move != nil {
			news.Moves = append(news.Moves, move)
		} else if len(job.Target.Name) > 0 && edit.Kind == pb.TreeEdit_MAKE {
			job.Top = edit.Dir
		}
	}
	if step.Stage > job.Stage {
		job.Shards = union(job.Shards, union(readDir(u.state, job.Top).GetShards(), readDir(u.state, job.Occupant).GetShards()))
		job.Stage, job.Levels, news.Restore = step.Stage, step.Levels, job
		keepWide(job, step)
		// A recovery's own rollbacks have no readers.
		job.Gradual, job.Closing = step.Gradual && u.level() >= level.Four && !u.recovering(), false
	}
	if proto.Size(news) > 0 {
		u.emit(&pb.Event{What: &pb.Event_Restoring{Restoring: news}})
	}
	if kv.Put(u.state, restoreKeys.Uint(job.Number), job); job.Stage == pb.Restore_OVER {
		u.forgetRestore(job)
		u.markRestored(job)
		u.answerRestore(job, step.Errno)
	}
	return &pb.Empty{}
}

// beginClosing tells the shards to stop showing what a gradual switch has replaced.
func (u update) beginClosing(job *pb.Restore) any {
	if wire.IsGradual(job) && !job.Closing {
		job.Closing = true
		kv.Put(u.state, restoreKeys.Uint(job.Number), job)
		u.emit(&pb.Event{What: &pb.Event_Restoring{Restoring: &pb.Restoring{Restore: job}}})
	}
	return &pb.Empty{}
}

// editTree returns what the shards must know, or nil.
func (u update) editTree(edit *pb.TreeEdit) *pb.Decision_Move {
	dir := &pb.TimelineDir{Shards: []uint32{uint32(realm.Ino(edit.Dir).Shard())}}
	switch edit.Kind {
	case pb.TreeEdit_REACH:
		u.extend(edit.Dir, []uint32{edit.Shard})
		return nil
	case pb.TreeEdit_REMOVE:
		u.removeDir(edit.Dir)
		return &pb.Decision_Move{Dir: edit.Dir}
	case pb.TreeEdit_MOVE:
		dir = cmp.Or(readDir(u.state, edit.Dir), dir)
	case pb.TreeEdit_MAKE:
	}
	u.placeDir(edit.Dir, dir, edit.Parent, edit.Name)
	if edit.Parent == 0 {
		return nil
	}
	return &pb.Decision_Move{Dir: edit.Dir, Parent: edit.Parent, Name: edit.Name}
}

func (u update) forgetRestore(job *pb.Restore) {
	delete(u.restores, job.Number)
	kv.Delete(u.state, restoreKeys.Uint(job.Number))
}

// answerRestore leaves the answer for the client, if that still wants it.
func (u update) answerRestore(job *pb.Restore, errno uint32) {
	if errno != 0 {
		u.recordRefusal(job, errno)
	}
	shards := readDir(u.state, job.Target.Dir).GetShards()
	if undo := job.Undo; undo.GetSequence() != 0 {
		if shards = union(shards, readDir(u.state, undo.Dir).GetShards()); errno != 0 {
			u.deleteSnapshot(&pb.DeleteSnapshotRequest{Dir: undo.Dir, Name: undo.Name})
		}
	}
	milestone := &pb.Milestone{Position: u.totals.Position, Shards: shards}
	if key := ticketKeys.Uint(job.Ticket.Session).Uint(job.Ticket.Number); kv.Get[pb.SnapshotOutcome](u.state, key) != nil {
		kv.Put(u.state, key, &pb.SnapshotOutcome{Errno: errno, Snapshot: job.Undo, Milestone: milestone})
	}
	u.settleID(job, errno, milestone)
	u.keepReceipt(&pb.Receipt{Session: job.Ticket.Session, Ticket: job.Ticket.Number, Errno: errno, Undo: job.Undo, Milestone: milestone})
}
