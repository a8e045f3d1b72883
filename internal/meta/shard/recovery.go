package shard

import (
	"context"
	"maps"
	"slices"
	"syscall"

	"github.com/cockroachdb/pebble/v2"
	"google.golang.org/protobuf/proto"

	"github.com/realmfs/realmfs/internal/level"
	"github.com/realmfs/realmfs/internal/meta/kv"
	"github.com/realmfs/realmfs/internal/meta/saved"
	"github.com/realmfs/realmfs/internal/realm"
	"github.com/realmfs/realmfs/internal/wire"
	"github.com/realmfs/realmfs/internal/wire/pb"
)

// A shard's share of a recovery from a loss of metadata. The timeline leads it: see
// timeline/recovery.go.
//
// A shard is lost once its crew has been forced to recover, once somebody shows it a command
// that it lacks (see witness.go), or once the timeline has no event that follows the shard's
// last. From then, or from when it enters a new era, until the event that ends the recovery,
// it answers only the timeline.
//
// A shard may be lost again before it hears that event, while the others have heard it and take
// saves. Unless that relapse has cost it some of the recovery's work, it counts as having come
// afterwards. The next recovery would otherwise do that work again, over those saves.

// surveyStride is how many records one page of a survey looks at.
const surveyStride = 4096

// tracePageBytes is where a list of traces or of snapshots is cut.
const tracePageBytes = 64 << 10

// maxTracedJob bounds the room that a trace takes.
const maxTracedJob = 4 << 10

func (m *Machine) publishEra() {
	m.era.Store(m.totals.Era)
	m.records.Era = m.totals.Era
	m.lost.Store(m.totals.Lost)
	m.mending.Store(m.totals.Mending)
}

// checkEra refuses a caller while the shard recovers, and afterwards one that would
// misread the answer because it has not heard of that.
func (m *Machine) checkEra(method uint16, header *pb.Header) error {
	switch era := m.era.Load(); {
	case m.lost.Load(), m.mending.Load() && !servedWhileMending(method, header):
		return wire.Unavailable("shard %d is recovering from a loss of metadata", m.id)
	case m.outdated.Load():
		return wire.Unavailable("shard %d waits for the timeline to raise its format level", m.id)
	case header.Session != 0 && header.Era < era, method == wire.Judge.ID && header.Position < era:
		return wire.NewEra()
	case method == wire.Named.ID && header.Position != 0 && header.Position < era:
		return wire.NewEra() // The store would take the list for whole, since it has yet to hear of the loss.
	}
	return nil
}

// servedWhileMending admits what the timeline needs to finish a rollback or a clone. Those
// are its edits, and reads that are made in no session.
func servedWhileMending(method uint16, header *pb.Header) bool {
	reads := []uint16{wire.Lookup.ID, wire.Stat.ID, wire.List.ID, wire.Snapshots.ID, wire.ChangedInodes.ID, wire.ChangedEntries.ID, wire.Vacancy.ID}
	reads = append(reads, wire.Edition.ID, wire.MakeBlob.ID) // These refuse at once, and their readers then make those.
	restoring := []uint16{wire.Void.ID, wire.Edits.ID, wire.RecallAhead.ID, wire.Discard.ID}
	return slices.Contains(restoring, method) || header.Session == 0 && slices.Contains(reads, method)
}

// noteForced comes before a new leader serves anybody.
func (l *leader) noteForced() error {
	var known uint64
	l.group.View(func(pebble.Reader) { known = l.machine.totals.Forced })
	if forced := l.group.Forced(); forced != known {
		return l.run(l.ctx, &pb.ShardCommand{What: &pb.ShardCommand_Forced{Forced: forced}})
	}
	return nil
}

// noteDiverged acts on the timeline's word that no event follows a request. The next
// request then asks for a recovery.
func (l *leader) noteDiverged(request *pb.FollowRequest) {
	if !request.Lost {
		l.log.Warn("the timeline has no event that follows this shard's last", "position", request.Applied)
		// After a failure the timeline says it again.
		_ = l.run(l.ctx, &pb.ShardCommand{What: &pb.ShardCommand_Diverged{Diverged: request.Applied}})
	}
	_ = wire.Sleep(l.ctx, tick)
}

// hasWholePart is asked at a restore's end. A shard that has lost commands hears the events
// again, but gets no edits, so only their count tells whether it had them all before the loss.
func (u *update) hasWholePart(job *pb.Restore, edits *pb.EditCounts) bool {
	if edits == nil {
		return false // It was given up.
	}
	var count uint64
	if int(u.id) <= len(edits.ByShard) {
		count = edits.ByShard[u.id-1]
	}
	if u.restores[job.Number].GetApplied() != count {
		return false
	} else if job.Undo == nil {
		return count > 0 // Without any, the shard may have gone back to long before the clone.
	}
	// A rollback has no edits for what is right already, so the shard must still have the tree that it began with.
	// During a recovery's repeat, Intact still tells of the loss before.
	return !u.totals.Lost || job.Undo.Sequence <= max(u.totals.GetIntact(), u.totals.Relapse)
}

// trace takes a restore's new stage, before the shard's own record of it changes. One that
// ends before it has switched any name has changed nothing, and is forgotten. The others stay for
// good, since nothing limits how old the disks are to which another crew may go back.
func (u *update) trace(job *pb.Restore, edits *pb.EditCounts) {
	key, trace := u.keys.traces.Uint(job.Number), wire.TraceOf(job)
	if job.Stage != pb.Restore_BUILDING {
		traced := proto.CloneOf(job)
		if traced.User != nil && proto.Size(traced) > maxTracedJob {
			traced.User.Groups = nil // Nothing else can be so large. A repeat then has fewer rights, never more.
		}
		trace.Job = kv.Encode(nil, traced)
	}
	switch over := job.Stage == pb.Restore_OVER; {
	case job.Aborted, over && u.restores[job.Number].GetStage() != pb.Restore_SWITCHING:
		kv.Delete(u.state, key)
	case over:
		trace.Ended, trace.Whole = u.totals.Position, u.hasWholePart(job, edits)
		if kv.Put(u.state, key, trace); !trace.Whole {
			u.totals.Relapse = 0
		}
	default:
		kv.Put(u.state, key, trace)
	}
}

func (u *update) traceDeparture(trace *pb.RestoreTrace) {
	kv.Put(u.state, u.keys.traces.Uint(trace.Number), trace)
	kv.Set(u.state, u.keys.departed.Uint(trace.Target.Dir).Uint(trace.Number), nil)
}

// forgetDepartures drops the traces of a directory that is removed, since nothing of a restore is
// left in it. Otherwise all that ever passed through a restored tree would take room on every shard.
func (u *update) forgetDepartures(move *pb.Decision_Move) {
	if move.Parent != 0 {
		return
	}
	for key := range kv.Under(u.state, u.keys.departed.Uint(move.Dir)) {
		kv.Delete(u.state, u.keys.traces.Uint(key.LastUint()))
		kv.Delete(u.state, key)
	}
}

// dismiss deletes a snapshot at somebody's wish. Its data will be released, so no recovery may
// take a rescue on another crew's old disks for one that this shard has merely missed.
func (u *update) dismiss(sequence realm.Position) {
	if u.Snapshot(sequence).GetRescue() {
		kv.Set(u.state, u.keys.dismissed.Uint(uint64(sequence)), nil)
	}
	u.DeleteSnapshot(sequence)
}

func (u *update) markLost() {
	if u.totals.Intact == nil {
		u.totals.Intact = new(u.totals.Position)
	}
	if u.totals.Mending && !u.totals.Lost {
		u.totals.Relapse = u.totals.Position
	}
	u.totals.Lost = true
	u.totals.StoppedRestore = u.totals.StoppedRestore || len(u.restores) > 0
	u.publishEra()
}

// enterEra ends the sessions and the restores that cannot go on, and takes the timeline's map and quotas.
// The tree and the snapshots follow as events.
func (u *update) enterEra(start *pb.EraStart) {
	if u.totals.Position >= start.Era {
		return
	}
	// The position rises first, so that no snapshot sees what follows.
	fresh := u.totals.Position == 0
	u.totals.Position, u.totals.EventTime, u.Now = start.Era, 0, realm.Position(start.Era)
	u.totals.Era, u.totals.Serial = start.Era, max(u.totals.Serial, start.Era)
	u.totals.Lost, u.totals.Mending, u.totals.Relapse = false, true, 0
	u.publishEra()
	if fresh && u.id == realm.Root.Shard() {
		u.makeRoot(start.Time)
	}
	for _, id := range slices.Sorted(maps.Keys(u.sessions)) {
		u.endSession(id)
	}
	u.totals.StoppedRestore = u.totals.StoppedRestore || len(u.restores) > 0
	for _, number := range slices.Sorted(maps.Keys(u.restores)) {
		if !slices.Contains(start.Resumed, number) {
			delete(u.restores, number)
			kv.Delete(u.state, u.keys.restores.Uint(number))
		}
	}
	u.setBackups(start.Backups)
	u.cluster = u.cluster.With(start.Map)
	saved.Change(u.state, u.keys.cluster, start.Map)
	for _, dir := range slices.Sorted(maps.Keys(u.meter.Limits)) {
		u.setQuota(&pb.Quota{Dir: dir})
	}
	for _, quota := range start.Quotas {
		u.setQuota(quota)
	}
	for _, sequence := range start.Dismissed {
		kv.Set(u.state, u.keys.dismissed.Uint(sequence), nil)
	}
}

// mend applies an event. A shard that is lost skips it, since it was planned for other
// records, and the next recovery will plan again.
func (u *update) mend(mend *pb.ShardMend, time int64) {
	if mend.ForgetTaken {
		kv.DeleteUnder(u.state, u.keys.taken)
		u.giveUpShelved()
	}
	if realm.Shard(mend.Shard) != u.id {
		return
	} else if u.totals.Lost {
		u.totals.Relapse = 0
		return
	}
	for _, sequence := range mend.Deleted {
		if u.Snapshot(realm.Position(sequence)) != nil {
			u.DeleteSnapshot(realm.Position(sequence))
		}
	}
	for _, snapshot := range mend.Snapshots {
		if u.Snapshot(realm.Position(snapshot.Sequence)) != nil {
			u.AmendSnapshot(snapshot)
		} else {
			u.CreateSnapshot(snapshot)
		}
	}
	for _, move := range mend.Moves {
		u.moveDir(move)
	}
	if dir := mend.Made; dir != nil && u.Inode(realm.Ino(dir.Ino), realm.Live) == nil {
		dir.Atime, dir.Mtime, dir.Ctime = time, time, time
		u.putInode(dir)
		u.totals.Inodes++
	}
	for _, part := range mend.Parts {
		if part.Time = time; u.hasInodesOf(part) {
			if mend.Undoable {
				u.noteTaken(part)
			}
			u.carryOut(0, part, nil)
		}
	}
}

func (u *update) hasInodesOf(part *pb.Part) bool {
	lacks := func(ino uint64) bool { return u.Inode(realm.Ino(ino), realm.Live) == nil }
	return !slices.ContainsFunc(part.Entries, func(edit *pb.Part_EntryEdit) bool { return lacks(edit.Dir) }) &&
		!slices.ContainsFunc(part.Links, func(edit *pb.Part_LinkEdit) bool { return lacks(edit.Ino) })
}

// recovered applies the event that ends a recovery. A shard that has been lost again,
// and has missed some of it, waits for the next. The traces of restores that have ended stay,
// since another shard may yet go back to before them. That of a torn rollback gives way to
// its repeat's: some shard will always lack it, so it would look torn to the next recovery.
func (u *update) recovered(event *pb.Recovered) {
	if u.totals.Lost && u.totals.Relapse == 0 {
		return
	}
	for _, number := range event.Tried {
		kv.Delete(u.state, u.keys.traces.Uint(number))
	}
	for _, news := range event.Shelved {
		u.shelve(news)
	}
	if event.More {
		return
	}
	if u.totals.Lost {
		u.totals.Intact = new(u.totals.Relapse)
	} else {
		u.totals.Intact, u.totals.StoppedRestore = nil, false
	}
	u.totals.Mending, u.totals.Relapse = false, 0
	for key, value := range kv.Under(u.state, u.keys.traces) {
		if trace := kv.Decode[pb.RestoreTrace](value); trace.Ended == 0 && trace.Shelf == nil {
			kv.Delete(u.state, key)
		}
	}
	u.publishEra()
}

func (l *leader) standing(ctx context.Context, request *pb.StandingRequest) (standing *pb.ShardStanding, err error) {
	if err := l.barrier(ctx); err != nil {
		return nil, err
	}
	l.group.View(func(state pebble.Reader) {
		totals := l.machine.totals
		standing = &pb.ShardStanding{
			Position: totals.Position, EventTime: totals.EventTime, Lost: totals.Lost, Intact: totals.Intact,
			Serial: totals.Serial, LastRestore: totals.LastRestore, Map: l.machine.cluster.Since(0), Level: totals.Level,
		}
		if request.TracesFrom != 0 && l.machine.level() >= level.One { // Older traces do not say what is torn.
			standing.Traces, standing.NextTrace = l.machine.tracesFrom(state, request.TracesFrom)
		}
		if !totals.Mending {
			standing.SettledEra = new(totals.Era)
		}
		if request.SnapshotsFrom != 0 {
			standing.Snapshots, standing.NextSnapshot = l.machine.records.Read(state).SnapshotsFrom(request.SnapshotsFrom, tracePageBytes)
		}
		for key := range kv.Under(state, l.machine.keys.dismissed) {
			standing.Dismissed = append(standing.Dismissed, key.LastUint())
		}
	})
	return standing, nil
}

// tracesFrom returns a page of traces, and the number at which the next begins, or 0.
func (m *Machine) tracesFrom(state pebble.Reader, first uint64) (page []*pb.RestoreTrace, next uint64) {
	size := 0
	for key, value := range kv.Range(state, m.keys.traces.Uint(first), m.keys.traces.End()) {
		if size >= tracePageBytes {
			return page, key.LastUint()
		}
		page, size = append(page, kv.Decode[pb.RestoreTrace](value)), size+len(value)
	}
	return page, 0
}

// survey needs no frozen state: while a shard is being mended, only the timeline's
// events change what it lists.
func (l *leader) survey(ctx context.Context, request *pb.SurveyRequest) (reply *pb.SurveyReply, err error) {
	if request.Snapshot != 0 {
		return l.surveyRemains(request)
	}
	if err := l.barrier(ctx); err != nil {
		return nil, err
	}
	l.group.View(func(state pebble.Reader) {
		switch m := l.machine; {
		case m.totals.Lost || !m.totals.Mending:
			err = wire.Denied(syscall.ESTALE, "shard %d has lost metadata again", m.id)
		case request.Kind == pb.SurveyRequest_TAKEN_BEFORE, request.Kind == pb.SurveyRequest_TAKEN_NOW:
			reply = m.surveyTaken(state, request)
		default:
			reply = m.records.Read(state).Survey(request, surveyStride, m.totals.StoppedRestore, m.hasTaken(state))
		}
	})
	return reply, err
}
