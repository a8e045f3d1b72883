// Package timeline owns the one log of what must have a single order: snapshots,
// the shape of the directory tree, the outcomes of operations across shards,
// rollbacks, the limits of quotas, sessions, and the cluster map. Each command that
// changes one of these yields an event at the next position, and every shard applies
// the events in order. It also keeps state that yields no event: schedules, the audit, the
// roster and the cluster's secret.
//
// The Machine's state survives a crash, through Raft. What the leader has heard
// (heartbeats, store reports, how far each shard is) does not, and a
// session's deadline starts afresh with each leader.
//
// Keys, after the group's prefix:
//
//	c                    pb.TimelineTotals
//	e position           pb.Event, until every shard has applied it
//	d dir                pb.TimelineDir
//	n dir name           pb.Snapshot
//	V sequence           pb.Snapshot: again, if it reserves its directory
//	p sequence           pb.Snapshot: a pin
//	k session            pb.PinHolds
//	T take               pb.TakeInputs
//	s session            pb.TimelineSession
//	t session ticket     pb.SnapshotOutcome
//	j store              the nonce of its last join
//	m ...                the cluster map (see package saved)
//	J number             pb.Restore: a rollback or a clone that is under way
//	U serial             how many of those a credential that is limited to subtrees has ever begun
//	o slot               pb.Receipt: how one of the latest of those ended
//	I id                 pb.RestoreRecord: one that was given an id
//	H number             pb.RestoreTrace: one that the latest recovery has found, and may be half done
//	P number             pb.Restore: one that begins again as the present recovery ends
//	N length name former a credential that a running client has renewed under another name
//	S id                 pb.Schedule
//	A number             pb.Deed
//	a shelf              how many deeds it has ever had
//	a shelf place        a deed's number
//	a spared             the last deed that has left that shelf
//	a spared number      empty: a deed that is too young to go
//	w                    the cluster's secret (see package warrant)
//	Q dir                pb.Quota
//	r reign              the Raft index at which it ended (see wire.Includes)
//	h slot               see replica.Digests
//	v shard              pb.ShardSighting
//	D sequence           a snapshot that somebody has deleted, and that old disks may have (see dismissed.go)
//	R                    pb.Cluster: the roster of meta nodes
package timeline

import (
	"bytes"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"

	"github.com/realmfs/realmfs/internal/level"
	"github.com/realmfs/realmfs/internal/meta/kv"
	"github.com/realmfs/realmfs/internal/meta/replica"
	"github.com/realmfs/realmfs/internal/meta/saved"
	"github.com/realmfs/realmfs/internal/placement"
	"github.com/realmfs/realmfs/internal/realm"
	"github.com/realmfs/realmfs/internal/wire/pb"
)

var (
	prefix       = kv.Key(replica.Prefix(realm.Timeline))
	totalsKey    = prefix.Byte('c')
	eventKeys    = prefix.Byte('e')
	dirKeys      = prefix.Byte('d')
	snapshotKeys = prefix.Byte('n')
	pinKeys      = prefix.Byte('p')
	pinHoldKeys  = prefix.Byte('k')
	sessionKeys  = prefix.Byte('s')
	ticketKeys   = prefix.Byte('t')
	joinKeys     = prefix.Byte('j')
	mapKeys      = prefix.Byte('m')
	restoreKeys  = prefix.Byte('J')
	begunKeys    = prefix.Byte('U')
	receiptKeys  = prefix.Byte('o')
	stoppedKeys  = prefix.Byte('H')
	scheduleKeys = prefix.Byte('S')
	deedKeys     = prefix.Byte('A')
	shelfKeys    = prefix.Byte('a')
	secretKey    = prefix.Byte('w')
	quotaKeys    = prefix.Byte('Q')
	reignKeys    = prefix.Byte('r')
	sightingKeys = prefix.Byte('v')

	reservationKeys = prefix.Byte('V')
	takeInputKeys   = prefix.Byte('T')
	renewalKeys     = prefix.Byte('N')

	restoreIDKeys = prefix.Byte('I')
	postponedKeys = prefix.Byte('P')
	dismissedKeys = prefix.Byte('D')
	rosterKey     = prefix.Byte('R')
	digests       = replica.Digests(prefix.Byte('h'))
)

// maxFenced bounds the list of fenced sessions that stores are told of. It only
// spares them useless writes: the shards refuse the commits in any case.
const maxFenced = 4096

// maxEventBytes bounds the events that a shard applies in one command.
const maxEventBytes = 64 << 10

// Machine is the timeline's replicated state.
type Machine struct {
	Origin level.Origin

	roster    *pb.Cluster // Replaced, never changed. Its first leader gives it one.
	totals    *pb.TimelineTotals
	sessions  map[realm.Session]*pb.TimelineSession
	nonces    map[uint64]realm.Session
	cluster   *placement.Map
	secret    []byte
	pins      *pinTable
	fenced    []*pb.Event
	restores  map[uint64]*pb.Restore
	schedules []*pb.Schedule // Replaced, never changed.
	concerns  concerns
	briefs    *briefs

	halted atomic.Bool // A copy of recovering, for callers outside a View.
}

// Load implements replica.Machine.
func (m *Machine) Load(state pebble.Reader) error {
	if m.totals = kv.Get[pb.TimelineTotals](state, totalsKey); m.totals == nil {
		m.totals = &pb.TimelineTotals{}
	}
	if err := m.level().Check(); err != nil {
		return err
	}
	m.sessions, m.nonces = map[realm.Session]*pb.TimelineSession{}, map[uint64]realm.Session{}
	for key, value := range kv.Under(state, sessionKeys) {
		id, session := realm.Session(key.LastUint()), kv.Decode[pb.TimelineSession](value)
		m.sessions[id], m.nonces[session.Nonce] = session, id
	}
	m.cluster, m.roster = saved.Map(state, mapKeys), kv.Get[pb.Cluster](state, rosterKey)
	m.secret = nil
	kv.Read(state, secretKey, func(secret []byte) { m.secret = bytes.Clone(secret) })
	m.halted.Store(m.recovering())
	m.pins, m.concerns, m.briefs = loadPins(state), concerns{all: m.totals.Position}, &briefs{}
	m.loadRestores(state)
	m.loadSchedules(state)
	return nil
}

// Events returns the next few events after a position, for a shard. The caller must not change them.
func (m *Machine) Events(state pebble.Reader, after uint64, shard realm.Shard) (events []*pb.Event) {
	for position, size := after+1, 0; position <= m.totals.Position && size < maxEventBytes; position++ {
		if short := m.briefs.find(position, uint32(shard)); short != nil {
			events, size = append(events, short.event), size+short.size
			continue
		}
		kv.Read(state, eventKeys.Uint(position), func(value []byte) {
			events, size = append(events, kv.Decode[pb.Event](value)), size+len(value)
		})
		if len(events) > 0 && events[len(events)-1].GetBackups() != nil {
			break // A shard freezes its state after a whole command, so a backup's event must end one.
		}
	}
	return events
}

// update is one command being applied.
type update struct {
	*Machine
	state  *kv.State
	time   int64
	caller *pb.Holder

	alerted *pb.TimelineCommand_Alerted
}

// Apply implements replica.Machine. It returns a reply or an error.
func (m *Machine) Apply(state *kv.State, index uint64, encoded []byte) any {
	command := kv.Decode[pb.TimelineCommand](encoded)
	if err := checkKnown(command); err != nil {
		return err
	}
	return m.applyDecoded(state, index, encoded, command)
}

// Skip implements replica.Machine.
func (m *Machine) Skip(state *kv.State, index uint64, encoded []byte) {
	m.applyDecoded(state, index, encoded, &pb.TimelineCommand{})
}

func (m *Machine) applyDecoded(state *kv.State, index uint64, encoded []byte, command *pb.TimelineCommand) any {
	u := update{m, state, command.Time, command.Caller, command.Alerted}
	state.Omit(omittedAt[m.level()])
	defer kv.Put(state, totalsKey, m.totals)
	if reign := command.GetReign(); reign != 0 {
		u.crown(reign)
	}
	m.totals.Index, m.totals.Digest = index, digests.Add(state, m.totals.Digest, index, encoded)
	if !m.admits(command) {
		return errRecovering
	}
	return u.apply(command)
}

func (u update) apply(command *pb.TimelineCommand) any {
	switch what := command.What.(type) {
	case *pb.TimelineCommand_Recovery:
		return u.stepRecovery(what.Recovery)
	case *pb.TimelineCommand_Backup:
		return u.changeBackups(what.Backup)
	case *pb.TimelineCommand_Raise:
		u.raise(what.Raise, command.LostMoves)
	case *pb.TimelineCommand_Sighting:
		u.recordSighting(what.Sighting)
	case *pb.TimelineCommand_Open:
		return u.open(what.Open)
	case *pb.TimelineCommand_End:
		return u.end(what.End)
	case *pb.TimelineCommand_Create:
		return u.once(what.Create.Ticket, func() *pb.SnapshotOutcome {
			return u.recorded(pb.Deed_CREATE, what.Create.Ticket, u.createAsked(what.Create))
		})
	case *pb.TimelineCommand_Delete:
		return u.once(what.Delete.Ticket, func() *pb.SnapshotOutcome {
			return u.recorded(pb.Deed_DELETE, what.Delete.Ticket, u.deleteSnapshot(what.Delete))
		})
	case *pb.TimelineCommand_Restore:
		return u.once(what.Restore.Ticket, func() *pb.SnapshotOutcome { return u.beginRestore(what.Restore) })
	case *pb.TimelineCommand_RestoreStep:
		return u.stepRestore(what.RestoreStep)
	case *pb.TimelineCommand_AbortRestore:
		return u.requestAbort(what.AbortRestore)
	case *pb.TimelineCommand_DiscardRestore:
		return u.discardDirs(what.DiscardRestore)
	case *pb.TimelineCommand_Keep:
		return u.once(what.Keep.Ticket, func() *pb.SnapshotOutcome { return u.keep(what.Keep) })
	case *pb.TimelineCommand_Flushing:
		u.noteFlushing(what.Flushing)
	case *pb.TimelineCommand_Renewed:
		u.noteRenewal(what.Renewed)
	case *pb.TimelineCommand_Inherited:
		u.inherit(what.Inherited)
	case *pb.TimelineCommand_Quota:
		return u.once(what.Quota.Ticket, func() *pb.SnapshotOutcome { return u.setQuota(what.Quota.Quota) })
	case *pb.TimelineCommand_HoldPins:
		return u.holdPins(what.HoldPins)
	case *pb.TimelineCommand_ReleasePins:
		u.releasePins(realm.Session(what.ReleasePins))
	case *pb.TimelineCommand_BreakPin:
		u.breakPin(what.BreakPin)
	case *pb.TimelineCommand_Take:
		return u.once(what.Take.Ticket, func() *pb.SnapshotOutcome { return u.changeTake(what.Take) })
	case *pb.TimelineCommand_RenewInputs:
		u.renewInputs(what.RenewInputs)
	case *pb.TimelineCommand_ExpireInputs:
		u.expireInputs(what.ExpireInputs)
	case *pb.TimelineCommand_Chore:
		return u.chore(what.Chore)
	case *pb.TimelineCommand_Decide:
		return u.decide(what.Decide)
	case *pb.TimelineCommand_Leaving_:
		return u.noteLeaving(what.Leaving)
	case *pb.TimelineCommand_Join:
		return u.join(what.Join)
	case *pb.TimelineCommand_Replan_:
		if realm.Position(what.Replan.Base) == u.cluster.Position {
			u.changeMap(what.Replan.Change)
		}
	case *pb.TimelineCommand_Roster:
		return u.setRoster(what.Roster)
	case *pb.TimelineCommand_Secret:
		if u.secret == nil {
			u.secret = what.Secret
			kv.Set(u.state, secretKey, what.Secret)
		}
	case *pb.TimelineCommand_Forget:
		for ; u.totals.Forgotten < what.Forget; u.totals.Forgotten++ {
			kv.Delete(u.state, eventKeys.Uint(u.totals.Forgotten+1))
		}
	}
	return &pb.Empty{}
}

// next returns the position that the next event will have.
func (m *Machine) next() uint64 { return m.totals.Position + 1 }

func (u update) emit(event *pb.Event) {
	u.totals.Position++
	event.Position, event.Time = u.totals.Position, u.time
	kv.Put(u.state, eventKeys.Uint(event.Position), event)
	u.briefs.note(event, u.concerns.note(event))
}
