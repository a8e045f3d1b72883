package timeline

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"google.golang.org/protobuf/proto"

	"github.com/realmfs/realmfs/internal/level"
	"github.com/realmfs/realmfs/internal/meta/kv"
	"github.com/realmfs/realmfs/internal/meta/saved"
	"github.com/realmfs/realmfs/internal/meta/timeline/mend"
	"github.com/realmfs/realmfs/internal/placement"
	"github.com/realmfs/realmfs/internal/realm"
	"github.com/realmfs/realmfs/internal/wire"
	"github.com/realmfs/realmfs/internal/wire/pb"
)

// When any group has lost commands, the whole cluster goes through a recovery:
//
//  1. Halt. The timeline takes no more commands, and the shards apply what they can.
//  2. Begin. Positions jump above all that were used (see realm.NextEra). That ends every
//     session and every store's incarnation. Each shard jumps too.
//  3. Mend. Rollbacks and clones that were under way are finished, if all that they need is
//     left. Then the groups are made to agree (see package mend), and rollbacks that
//     are half done are repeated (see torn_repeat.go). What stays half done is renamed (see torn_rename.go).
//  4. Finish. Those that had changed nothing begin again (see restore_postponed.go).
//     Everybody is served again, but the stores delete nothing.
//  5. Accept. An operator lets the stores delete.
//
// The stage is in the replicated state, so a new leader carries on. Whatever else puts
// a group back in time needs only to commit the first step before the group serves.

// dirsInPage is how many directories a recovery reads from the timeline at once.
const dirsInPage = 1024

var errRecovering = wire.Unavailable("the cluster is recovering from a loss of metadata; 'realmfs status' says how that goes")

// servedInRecovery lists what the shards, the meta nodes and an operator need meanwhile.
func servedInRecovery(method uint16) bool {
	served := []uint16{wire.Follow.ID, wire.Spread.ID, wire.Arrival.ID, wire.TimelineStatus.ID, wire.Roster.ID, wire.ReportMeta.ID, wire.Arrange.ID}
	return slices.Contains(served, method)
}

// admits reports whether a command may be applied at the present stage of a recovery.
func (m *Machine) admits(command *pb.TimelineCommand) bool {
	switch command.What.(type) {
	case *pb.TimelineCommand_Recovery, *pb.TimelineCommand_Roster, *pb.TimelineCommand_Secret, *pb.TimelineCommand_Reign, *pb.TimelineCommand_Raise:
		return true
	case *pb.TimelineCommand_RestoreStep, *pb.TimelineCommand_DiscardRestore:
		return m.totals.Recovery.GetStage() != pb.Recovery_HALTED
	}
	return !m.recovering()
}

func (m *Machine) era() uint64 { return m.totals.Recovery.GetEra() }

func (m *Machine) recovering() bool { return m.totals.Recovery.GetStage() != pb.Recovery_OVER }

// unaccepted reports whether an operator may still go back to other disks.
func (m *Machine) unaccepted() bool {
	return m.totals.Recovery.GetPending() && !m.totals.Recovery.AwaitsBackup
}

// continues reports whether the timeline has all that follows a shard's last event, and
// that event is the timeline's own, as far as can be told.
func (m *Machine) continues(state pebble.Reader, applied uint64, time int64) bool {
	if applied < m.totals.Forgotten || applied > m.totals.Position {
		return false
	}
	last := kv.Get[pb.Event](state, eventKeys.Uint(applied))
	return last == nil || time == 0 || last.Time == time
}

func (m *Machine) eraStart(state pebble.Reader) *pb.EraStart {
	start := &pb.EraStart{Era: m.era(), Time: m.totals.Recovery.Time, Map: m.cluster.Since(0), Resumed: slices.Sorted(maps.Keys(m.restores))}
	for _, value := range kv.Under(state, quotaKeys) {
		start.Quotas = append(start.Quotas, kv.Decode[pb.Quota](value))
	}
	start.Dismissed = dismissed(state)
	start.Backups = m.totals.Backups
	return start
}

// dismissed returns the sequences of the snapshots that no recovery may bring back. Each era
// begins with all groups knowing the same ones, since any may be the next to go back.
func dismissed(state pebble.Reader) (sequences []uint64) {
	for key := range kv.Under(state, dismissedKeys) {
		sequences = append(sequences, key.LastUint())
	}
	return sequences
}

// stepRecovery replaces the description of the recovery, since replies share it.
func (u update) stepRecovery(step *pb.RecoveryStep) any {
	recovery := proto.CloneOf(cmp.Or(u.totals.Recovery, &pb.Recovery{}))
	switch what := step.What.(type) {
	case *pb.RecoveryStep_Halt:
		recovery, u.totals.Forced = u.halt(recovery), what.Halt
	case *pb.RecoveryStep_Witness:
		if u.includes(u.state, what.Witness) { // Another store's proof has begun an era meanwhile.
			return recovery
		}
		recovery, u.totals.Witnessed = u.halt(recovery), max(u.totals.Witnessed, what.Witness.Position)
	case *pb.RecoveryStep_Untold:
		if what.Untold.Era < recovery.Era {
			return recovery
		}
		recovery, u.totals.Witnessed = u.halt(recovery), max(u.totals.Witnessed, what.Untold.Position)
	case *pb.RecoveryStep_Stopped_:
		u.noteStopped(what.Stopped.Traces)
	case *pb.RecoveryStep_Begin_:
		recovery.Stage, recovery.Era, recovery.Time = pb.Recovery_MENDING, what.Begin.Era, u.time
		u.tryStoppedAfresh()
		u.beginEra(what.Begin)
		u.keepOnlyBackup(recovery.Backup)
	case *pb.RecoveryStep_Stop:
		job := u.restores[what.Stop]
		if recovery.Stage == pb.Recovery_MENDING && job != nil {
			u.stop(job)
		}
	case *pb.RecoveryStep_Repeat:
		u.repeat(recovery, what.Repeat)
	case *pb.RecoveryStep_SetAside_:
		u.setAside(what.SetAside)
	case *pb.RecoveryStep_Mend:
		recovery.RemovedNames += what.Mend.RemovedNames
		recovery.FoundInodes += what.Mend.FoundInodes
		for _, snapshot := range what.Mend.Deleted {
			if snapshot.Hidden == nil { // The tasks of a pin report its loss, and are run again.
				recovery.DeletedSnapshots++
			}
		}
		u.mend(what.Mend)
	case *pb.RecoveryStep_Finish:
		recovery.Stage = pb.Recovery_OVER
		u.listRescues()
		u.renewMarks()
		u.beginPostponed()
		u.emitRecovered()
	case *pb.RecoveryStep_Accept:
		if u.recovering() || what.Accept != recovery.Era {
			return wire.Denied(syscall.EINVAL, "another recovery has begun meanwhile: look at its outcome first")
		}
		recovery.Pending = recovery.Pending && step.KeepBackups && wire.LastBackup(u.totals.Backups) == nil
		recovery.AwaitsBackup = recovery.Pending
		if step.ForgetTaken {
			u.mend(&pb.Mend{Shard: &pb.ShardMend{ForgetTaken: true}})
		}
	}
	u.totals.Recovery = recovery
	u.halted.Store(u.recovering())
	return recovery
}

// stop gives up a rollback or a clone for good. If it was a repeat, the original stays half done.
func (u update) stop(job *pb.Restore) {
	if original := stoppedTrace(u.state, job.Undo.GetRescueOf()); original != nil && original.Undo.GetSequence() == job.Undo.Sequence {
		original.Undo = nil
		u.putStopped(original)
	}
	trace := cmp.Or(stoppedTrace(u.state, job.Number), wire.TraceOf(job))
	trace.Tried, trace.CutShort = true, job.Stage == pb.Restore_SWITCHING
	u.putStopped(trace)
	if u.level() >= level.One {
		job.Ticket, job.Id = &pb.Ticket{}, nil // Its client must not hear that it has succeeded.
	}
	u.stepRestore(&pb.RestoreStep{Restore: job.Number, Stage: pb.Restore_OVER})
}

// halt keeps the counts and the stopped restores of a recovery that has to begin again.
func (u update) halt(recovery *pb.Recovery) *pb.Recovery {
	if recovery.Stage == pb.Recovery_OVER {
		recovery = &pb.Recovery{Era: recovery.Era, Backup: u.restoredBackup()}
		kv.DeleteUnder(u.state, stoppedKeys)
	}
	recovery.Stage, recovery.Pending = pb.Recovery_HALTED, true
	return recovery
}

func (u update) beginEra(begin *pb.RecoveryStep_Begin) {
	for _, keys := range []kv.Key{eventKeys, sessionKeys, ticketKeys, joinKeys, sightingKeys} {
		kv.DeleteUnder(u.state, keys)
	}
	clear(u.sessions)
	clear(u.nonces)
	for _, number := range slices.Sorted(maps.Keys(u.restores)) {
		if slices.Contains(begin.Postponed, number) {
			kv.Put(u.state, postponedKeys.Uint(number), u.restores[number])
		}
		if !slices.Contains(begin.Resumed, number) {
			delete(u.restores, number)
			kv.Delete(u.state, restoreKeys.Uint(number))
		}
	}
	for _, sequence := range begin.Dismissed {
		kv.Set(u.state, dismissedKeys.Uint(sequence), nil)
	}
	u.totals.Position, u.totals.Forgotten, u.totals.Reshuffled, u.totals.Frozen = begin.Era, begin.Era, begin.Era, begin.Era
	u.totals.Restores = begin.Restores
	if begin.LostMoves {
		u.totals.LostMovesUntil = begin.Era
	}
	placement.Stamp(begin.Map, begin.Era)
	u.cluster = u.cluster.With(begin.Map)
	saved.Change(u.state, mapKeys, begin.Map)
	u.levelEra(begin.Level)
}

func (u update) mend(batch *pb.Mend) {
	for _, snapshot := range batch.Deleted {
		if snapshot.Hidden != nil {
			u.forgetPin(snapshot)
			continue
		}
		kv.Delete(u.state, snapshotKeys.Uint(snapshot.Dir).Bytes(snapshot.Name))
		u.unlistReservation(snapshot)
		u.totals.Snapshots--
	}
	for _, snapshot := range batch.Remains {
		u.replaceSnapshot(snapshot)
	}
	for _, edit := range batch.Tree {
		u.editTree(edit) // Each shard gets the moves that its own copy needs.
	}
	if batch.Shard != nil {
		u.emit(&pb.Event{What: &pb.Event_Mend{Mend: batch.Shard}})
	}
}

// replaceSnapshot stores a snapshot in place of the one with its sequence, if there is one.
func (u update) replaceSnapshot(snapshot *pb.Snapshot) {
	keys := snapshotKeys.Uint(snapshot.Dir)
	for _, value := range kv.Under(u.state, keys) {
		if old := kv.Decode[pb.Snapshot](value); old.Sequence == snapshot.Sequence {
			kv.Delete(u.state, keys.Bytes(old.Name))
			u.unlistReservation(old)
			u.totals.Snapshots--
		}
	}
	if pin := u.pins.snapshots[snapshot.Sequence]; pin.GetHidden().GetDraft() {
		u.forgetPin(pin)
	}
	u.storeSnapshot(snapshot)
}

func (l *leader) proposeStep(ctx context.Context, step *pb.RecoveryStep) (*pb.Recovery, error) {
	return propose[pb.Recovery](ctx, l, &pb.TimelineCommand{What: &pb.TimelineCommand_Recovery{Recovery: step}})
}

func (l *leader) halt(why string) error {
	l.log.Warn("halting for a recovery", "cause", why)
	_, err := l.proposeStep(l.ctx, &pb.RecoveryStep{What: &pb.RecoveryStep_Halt{Halt: l.group.Forced()}})
	return err
}

// haltIfForced comes before a new leader serves anybody.
func (l *leader) haltIfForced() error {
	var known uint64
	l.group.View(func(pebble.Reader) { known = l.machine.totals.Forced })
	if l.group.Forced() == known {
		return nil
	}
	return l.halt("an operator has forced the timeline's crew to recover")
}

// tendRecovery returns once no recovery is under way, or the leadership has ended.
func (l *leader) tendRecovery() {
	if !l.shardLost.Swap(false) && !l.machine.halted.Load() {
		return
	}
	defer l.recoveryAwaits.Store(nil)
	for {
		err := l.advanceRecovery()
		if err != nil {
			l.recoveryAwaits.Store(new(err.Error()))
			l.tendCrews()
			_ = wire.Sleep(l.ctx, tick)
		}
		if l.ctx.Err() != nil || !l.machine.halted.Load() {
			return
		}
	}
}

// advanceRecovery takes the next step, or says what that waits for.
func (l *leader) advanceRecovery() error {
	var stage pb.Recovery_Stage
	var position uint64
	var restores int
	l.group.View(func(pebble.Reader) {
		m := l.machine
		stage, position, restores = m.totals.Recovery.GetStage(), m.totals.Position, len(m.restores)
	})
	if stage == pb.Recovery_HALTED {
		if err := l.agreeOnHistory(); err != nil {
			return err
		}
	}
	if stage != pb.Recovery_MENDING {
		position = 0 // Some shards may be unable to reach it.
	}
	standings, err := l.standings(position)
	lost := slices.IndexFunc(standings, (*pb.ShardStanding).GetLost)
	switch {
	case lost >= 0 && stage != pb.Recovery_HALTED:
		return l.halt(fmt.Sprintf("shard %d and the timeline may no longer share one history", lost+1))
	case err != nil || stage == pb.Recovery_OVER:
		return err
	case stage == pb.Recovery_HALTED:
		return l.beginEra(standings)
	case restores > 0:
		l.driveRestores()
		return errors.New("the end of the rollbacks and clones that were under way")
	}
	return l.mendGroups(standings)
}

// standings asks all the shards that serve, once they have reached a position. Those
// that do not answer are nil, and the error names one of them.
func (l *leader) standings(position uint64) ([]*pb.ShardStanding, error) {
	ctx, cancel := context.WithTimeout(l.ctx, 2*wire.LongPoll)
	defer cancel()
	current, _ := l.crews()
	standings, failures := make([]*pb.ShardStanding, current.Open), make([]error, current.Open)
	var calls sync.WaitGroup
	for i := range standings {
		calls.Go(func() {
			var err error
			request := &pb.StandingRequest{Header: &pb.Header{Shard: uint32(i + 1), Position: position}}
			if standings[i], err = wire.Standing.Ask(ctx, l.router, realm.Shard(i+1), request); err != nil {
				failures[i] = fmt.Errorf("an answer from shard %d", i+1)
			}
		})
	}
	calls.Wait()
	return standings, cmp.Or(failures...)
}

// beginEra waits for the shards that can still apply the timeline's events. Those that
// cannot must know that they are lost, since that decides which snapshots stay.
func (l *leader) beginEra(standings []*pb.ShardStanding) (err error) {
	var used, restores uint64
	var known []*pb.MapChange
	var resumed []uint64
	var lostMoves bool
	l.group.View(func(state pebble.Reader) {
		m := l.machine
		used, restores, known = max(m.totals.Position, m.totals.Witnessed), m.totals.Restores, []*pb.MapChange{m.cluster.Since(0)}
		for i, shard := range standings {
			follows := m.continues(state, shard.Position, shard.EventTime)
			if follows && shard.Position < m.totals.Position || !follows && !shard.Lost {
				err = fmt.Errorf("shard %d, which is applying the timeline's events", i+1)
			}
			isOnlyOlder := m.era() <= shard.Position && shard.Position < m.totals.Forgotten
			lostMoves = lostMoves || !follows && !isOnlyOlder
			used, restores, known = max(used, shard.Position, shard.Serial), max(restores, shard.LastRestore), append(known, shard.Map)
		}
		resumed = m.resumable(state, standings)
	})
	if err != nil {
		return err
	}
	postponed, err := l.findPostponed(standings, resumed)
	if err != nil {
		return err
	}
	if err := l.findStopped(standings, slices.Concat(resumed, postponed)); err != nil {
		return err
	}
	// A shard that is ahead may name versions in groups that the timeline has forgotten.
	slices.SortFunc(known, func(a, b *pb.MapChange) int { return cmp.Compare(a.Position, b.Position) })
	cluster := &placement.Map{}
	for _, change := range known {
		cluster = cluster.With(change)
	}
	era := realm.NextEra(time.Now(), used)
	begin := &pb.RecoveryStep_Begin{Era: era, Restores: realm.RestoresInEra(era, restores), Map: cluster.Renewed(), Resumed: resumed, Postponed: postponed}
	begin.LostMoves = lostMoves
	if begin.Dismissed, err = l.findDismissed(standings); err != nil {
		return err
	}
	for _, shard := range standings {
		begin.Level = max(begin.Level, shard.Level)
	}
	if _, err = l.proposeStep(l.ctx, &pb.RecoveryStep{What: &pb.RecoveryStep_Begin_{Begin: begin}}); err == nil {
		l.log.Warn("a new era begins", "era", era)
		l.endSeeding()
	}
	return err
}

// resumable returns the rollbacks and clones that can be finished. Their edits are worked
// out from their snapshots alone, so a shard that has lost some simply gets them again.
// One that was aborted has only its copies to discard.
func (m *Machine) resumable(state pebble.Reader, standings []*pb.ShardStanding) (numbers []uint64) {
	if slices.ContainsFunc(standings, func(shard *pb.ShardStanding) bool { return !m.continues(state, shard.Position, shard.EventTime) }) {
		return nil
	}
	for _, number := range slices.Sorted(maps.Keys(m.restores)) {
		job := m.restores[number]
		source := storedSnapshot(state, job.Snapshot)
		if job.Aborted || !awaitsUndo(job) && !mend.PartIsLost(source, standings) && (job.Undo == nil || !mend.PartIsLost(job.Undo, standings)) {
			numbers = append(numbers, number)
		}
	}
	return numbers
}

// stopInRecovery gives up a rollback or a clone that has met what a loss left behind.
// Trying again would hold up the recovery for good.
func (l *leader) stopInRecovery(number uint64, cause error) {
	if l.machine.halted.Load() && !wire.Passing(cause) {
		// After a failure the job is driven again, and fails again.
		_, _ = l.proposeStep(l.ctx, &pb.RecoveryStep{What: &pb.RecoveryStep_Stop{Stop: number}})
	}
}

func (l *leader) mendGroups(standings []*pb.ShardStanding) error {
	l.recoveryAwaits.Store(new("the comparison of the shards' directories"))
	job := &mend.Job{Router: l.router, Standings: standings, Commit: l.commitMend}
	l.group.View(func(state pebble.Reader) {
		job.Timeline = mend.Timeline{Era: l.machine.era(), Position: l.machine.totals.Position, Dirs: l.allDirs, Dir: l.dir}
		for _, keys := range []kv.Key{snapshotKeys, pinKeys} {
			for _, value := range kv.Under(state, keys) {
				job.Timeline.Snapshots = append(job.Timeline.Snapshots, kv.Decode[pb.Snapshot](value))
			}
		}
		for _, value := range kv.Under(state, postponedKeys) {
			job.Timeline.Postponed = append(job.Timeline.Postponed, kv.Decode[pb.Restore](value))
		}
		job.Timeline.Dismissed, job.Timeline.Schedules = dismissed(state), l.machine.totals.Schedules
	})
	if err := job.Run(l.ctx); err != nil {
		return err
	}
	if err := l.addTraces(standings); err != nil {
		return err
	}
	if found, err := l.giveNamesBack(); found || err != nil {
		return err
	}
	if found, err := l.keepCopies(job); found || err != nil {
		return err
	}
	if found, err := l.repeatRollback(standings); found || err != nil {
		return err
	}
	if found, err := l.setHalfDoneAside(standings); found || err != nil {
		return err // The next comparison has the copies of the tree follow the new names.
	}
	return l.finishRecovery()
}

// finishRecovery waits until every shard has applied its mends. One that failed without them
// would be judged by the loss before, and the next recovery would undo what is saved from now on.
func (l *leader) finishRecovery() error {
	standings, err := l.standings(restorer{l}.Position())
	if err != nil || slices.ContainsFunc(standings, (*pb.ShardStanding).GetLost) {
		return err
	}
	recovery, err := l.proposeStep(l.ctx, &pb.RecoveryStep{What: &pb.RecoveryStep_Finish{Finish: &pb.Empty{}}})
	if err != nil {
		return err
	}
	l.log.Warn("the recovery is over, and the stores delete nothing until an operator accepts it",
		"removed_names", recovery.RemovedNames, "found_inodes", recovery.FoundInodes, "deleted_snapshots", recovery.DeletedSnapshots)
	l.mu.Lock()
	defer l.mu.Unlock()
	clear(l.health) // No store could report meanwhile.
	return nil
}

func (l *leader) dir(ino uint64) (dir *pb.TimelineDir) {
	l.group.View(func(state pebble.Reader) { dir = readDir(state, ino) })
	return dir
}

// allDirs reads a page at a time, so that a large tree does not hold up the group.
func (l *leader) allDirs(yield func(uint64, *pb.TimelineDir) bool) {
	for next := uint64(1); next != 0; {
		var page map[uint64]*pb.TimelineDir
		l.group.View(func(state pebble.Reader) { page, next = dirsFrom(state, next) })
		for ino, dir := range page {
			if !yield(ino, dir) {
				return
			}
		}
	}
}

// dirsFrom returns a page of directories, and the number at which the next begins, or 0.
func dirsFrom(state pebble.Reader, first uint64) (page map[uint64]*pb.TimelineDir, next uint64) {
	page = map[uint64]*pb.TimelineDir{}
	for key, value := range kv.Range(state, dirKeys.Uint(first), dirKeys.End()) {
		if len(page) == dirsInPage {
			return page, key.LastUint()
		}
		page[key.LastUint()] = kv.Decode[pb.TimelineDir](value)
	}
	return page, 0
}

func (l *leader) commitMend(ctx context.Context, batch *pb.Mend) error {
	for _, snapshot := range batch.Deleted {
		var path []byte
		l.group.View(func(state pebble.Reader) { path = pathOf(state, snapshot.Dir) })
		l.log.Warn("deleting a snapshot of which nothing of use is left, or that was deleted in the lost time", "dir", string(path), "name", string(snapshot.Name))
	}
	_, err := l.proposeStep(ctx, &pb.RecoveryStep{What: &pb.RecoveryStep_Mend{Mend: batch}})
	return err
}

// checkEra refuses to confirm what was done before a recovery, which may have undone it.
func (l *leader) checkEra(milestone *pb.Milestone) (err error) {
	l.group.View(func(pebble.Reader) {
		if len(milestone.GetShards()) > 0 && milestone.Position < l.machine.era() {
			err = wire.NewEra()
		}
	})
	return err
}

func (l *leader) acceptRecovery(ctx context.Context, request *pb.AcceptRecoveryRequest) (*pb.Recovery, error) {
	step := &pb.RecoveryStep{What: &pb.RecoveryStep_Accept{Accept: request.Era}, KeepBackups: request.KeepBackups, ForgetTaken: true}
	return l.proposeStep(ctx, step)
}
