package timeline

import (
	"syscall"

	"github.com/cockroachdb/pebble/v2"

	"github.com/realmfs/realmfs/internal/level"
	"github.com/realmfs/realmfs/internal/meta/kv"
	"github.com/realmfs/realmfs/internal/realm"
	"github.com/realmfs/realmfs/internal/wire"
	"github.com/realmfs/realmfs/internal/wire/pb"
)

// maxTickets bounds the answers that a session keeps, which one command may have to remove.
const maxTickets = 1 << 16

// once carries out a request unless its ticket has been seen. Refusals are
// remembered too, or a late duplicate of one could succeed.
func (u update) once(ticket *pb.Ticket, do func() *pb.SnapshotOutcome) any {
	session := u.sessions[realm.Session(ticket.GetSession())]
	if session == nil {
		return wire.Ended(realm.Session(ticket.GetSession()))
	}
	if ticket.Number < session.OldestTicket {
		return wire.Malformed("ticket %d was given up", ticket.Number)
	}
	tickets := ticketKeys.Uint(ticket.Session)
	if oldest := min(ticket.Oldest, ticket.Number); oldest > session.OldestTicket {
		for key := range kv.Range(u.state, tickets.Uint(session.OldestTicket), tickets.Uint(oldest)) {
			kv.Delete(u.state, key)
		}
		session.OldestTicket = oldest
		u.putSession(session)
	}
	if ticket.Number-session.OldestTicket > maxTickets && u.level() > level.Disk5 {
		return wire.Denied(syscall.EBUSY, "a session may be at most %d tickets ahead of its oldest", maxTickets)
	}
	outcome := kv.Get[pb.SnapshotOutcome](u.state, tickets.Uint(ticket.Number))
	if outcome == nil {
		if outcome = do(); syscall.Errno(outcome.Errno) == syscall.EAGAIN {
			return wire.Unavailable("a rollback or a clone is in the way, or a shard does not answer")
		}
		kv.Put(u.state, tickets.Uint(ticket.Number), outcome)
	}
	return outcome
}

func refusal(errno syscall.Errno) *pb.SnapshotOutcome {
	return &pb.SnapshotOutcome{Errno: uint32(errno)}
}

// milestone is the present position, at the shards that may hold something below a directory.
func (m *Machine) milestone(state pebble.Reader, dir uint64) *pb.Milestone {
	return &pb.Milestone{Position: m.totals.Position, Shards: readDir(state, dir).GetShards()}
}

// checkName returns nil if a snapshot can get its name now, and otherwise the refusal.
func (u update) checkName(snapshot *pb.Snapshot) *pb.SnapshotOutcome {
	if u.outside(snapshot.Dir) {
		return refusal(syscall.EACCES)
	}
	dir := readDir(u.state, snapshot.Dir)
	if dir == nil {
		return refusal(syscall.ENOENT)
	}
	if existing := kv.Get[pb.Snapshot](u.state, snapshotKeys.Uint(snapshot.Dir).Bytes(snapshot.Name)); existing != nil {
		// Whoever is told that it exists must be able to read it.
		return &pb.SnapshotOutcome{Errno: uint32(syscall.EEXIST), Milestone: &pb.Milestone{Position: existing.Sequence, Shards: dir.Shards}}
	}
	if u.delaysSnapshotOf(snapshot.Dir) || u.isReserved(snapshot) {
		return refusal(syscall.EAGAIN)
	}
	return nil
}

func (u update) storeSnapshot(snapshot *pb.Snapshot) {
	kv.Put(u.state, snapshotKeys.Uint(snapshot.Dir).Bytes(snapshot.Name), snapshot)
	u.listReservation(snapshot)
	u.totals.Snapshots++
}

func (u update) createSnapshot(snapshot *pb.Snapshot) *pb.SnapshotOutcome {
	if refused := u.checkName(snapshot); refused != nil {
		return refused
	}
	dir := readDir(u.state, snapshot.Dir)
	shards := u.presentIn(dir)
	if u.lacksAlert(shards) {
		return refusal(syscall.EAGAIN)
	}
	// It lists the shards that have left too, since a recovery may take one back to before that.
	snapshot.Sequence, snapshot.Shards = u.next(), dir.Shards
	if !u.isUndo(snapshot) { // A recovery knows that by the date which it got when its tree was frozen.
		u.date(snapshot)
	}
	u.storeSnapshot(snapshot)
	u.totals.LastSnapshot = snapshot.Sequence
	u.emit(&pb.Event{What: &pb.Event_Created{Created: snapshot}})
	return &pb.SnapshotOutcome{Snapshot: snapshot, Milestone: &pb.Milestone{Position: snapshot.Sequence, Shards: shards}}
}

// date replaces the date of a snapshot's request, which may have waited for a shard for any time.
func (u update) date(snapshot *pb.Snapshot) {
	if u.alerted != nil {
		snapshot.Created = u.time
	}
}

// isMeant reports whether what has a name, which may be nil, is the snapshot that a request
// expects. Names are used again, and sequences are not. With the sequence 0, any will do.
func isMeant(snapshot *pb.Snapshot, sequence uint64) bool {
	return snapshot != nil && (sequence == 0 || sequence == snapshot.Sequence)
}

func (u update) deleteSnapshot(request *pb.DeleteSnapshotRequest) *pb.SnapshotOutcome {
	if u.outside(request.Dir) {
		return refusal(syscall.EACCES)
	}
	key := snapshotKeys.Uint(request.Dir).Bytes(request.Name)
	snapshot := kv.Get[pb.Snapshot](u.state, key)
	if !isMeant(snapshot, request.Sequence) {
		return refusal(syscall.ENOENT)
	}
	if expected := request.Whereabouts; expected != nil && u.checkWhereabouts([]*pb.Whereabouts{expected}) != 0 {
		return refusal(wire.Unexpected)
	}
	if snapshot.Hold != nil {
		return refusal(syscall.EPERM)
	}
	if u.restoreNeeds(snapshot) {
		return refusal(syscall.EBUSY)
	}
	kv.Delete(u.state, key)
	u.unlistReservation(snapshot)
	u.totals.Snapshots--
	if snapshot.Rescue {
		kv.Set(u.state, dismissedKeys.Uint(snapshot.Sequence), nil)
	}
	u.emit(&pb.Event{What: &pb.Event_Deleted{Deleted: snapshot.Sequence}})
	return &pb.SnapshotOutcome{Snapshot: snapshot, Milestone: u.milestone(u.state, request.Dir)}
}
