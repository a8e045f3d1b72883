package shard

import (
	"github.com/cockroachdb/pebble/v2"

	"github.com/realmfs/realmfs/internal/level"
	"github.com/realmfs/realmfs/internal/meta/kv"
	"github.com/realmfs/realmfs/internal/meta/share"
	"github.com/realmfs/realmfs/internal/realm"
	"github.com/realmfs/realmfs/internal/wire"
	"github.com/realmfs/realmfs/internal/wire/pb"
)

// Every replica has a record of every session in memory, so that record has a fixed size. The
// session's last answers and its claims are only on disk. Its leases, marks and locks are
// counted against its credential (see package share).

const (
	// ownFiles and commonFiles are a credential's share of files that are open for writing, each
	// of which takes about 150 bytes. It has as many again for files on which it has locks.
	ownFiles    = 32
	commonFiles = 1 << 19
	// maxRememberedBytes is how much of its inodes an answer keeps for a repeat.
	maxRememberedBytes = 64 << 10
)

// loadSessions comes before the leases and the marks, which are counted as they are loaded.
func (m *Machine) loadSessions(state pebble.Reader) {
	m.writers = share.Ledger{Own: m.ownFiles, Common: m.commonFiles}
	m.lockers = share.Ledger{Own: m.ownFiles, Common: m.commonFiles}
	m.sessions = map[realm.Session]*pb.ShardSession{}
	for key, value := range kv.Under(state, m.keys.sessions) {
		id, session := realm.Session(key.LastUint()), kv.Decode[pb.ShardSession](value)
		readOlderSession(session)
		m.sessions[id] = session
		m.lockers.Note(id, session.Credential, int(session.LockedFiles))
	}
	m.ended = map[realm.Session]uint64{}
	for key, value := range kv.Under(state, m.keys.ended) {
		m.ended[realm.Session(key.LastUint())] = kv.Key(value).Uint(0).UintAt(0) // It was empty before level.One.
	}
}

func (u *update) putSession(id realm.Session, session *pb.ShardSession) {
	u.sessions[id] = session
	kv.Put(u.state, u.keys.sessions.Uint(uint64(id)), session)
}

func (u *update) endSession(id realm.Session) {
	u.ended[id] = u.credentialOf(id) // It pays for the session's files until they are swept.
	delete(u.sessions, id)
	for _, prefix := range []kv.Key{u.keys.sessions, u.keys.claims} {
		kv.Delete(u.state, prefix.Uint(uint64(id)))
	}
	u.lockers.Note(id, 0, 0)
	for number := range uint32(wire.Lanes) {
		lane := laneID{id, number}
		kv.Delete(u.state, lane.under(u.keys.answers))
		u.unprepare(lane)
	}
	u.sweepSession(id, maxCommandWeight)
}

// credentialOf returns the serial of the credential that pays for a session.
func (m *Machine) credentialOf(id realm.Session) uint64 {
	if session := m.sessions[id]; session != nil {
		return session.Credential
	}
	return m.ended[id]
}

// writing returns how many files a session has open for writing here, at most.
func (m *Machine) writing(session realm.Session) int {
	return len(m.leased[session]) + len(m.marks[session])
}

// mayWriteMore reports whether a session may open one more file for writing. Write-backs have as
// many again: a program that ends has its mappings written back before any of its files is closed.
func (m *Machine) mayWriteMore(id realm.Session, writeBack bool) bool {
	limit := m.maxHeld
	if writeBack {
		limit *= 2
	}
	return m.level() == level.Disk5 || m.writing(id) < limit && m.writers.HasRoom(id, m.credentialOf(id))
}

// mayLockMore reports whether a session may have locks on one more file.
func (m *Machine) mayLockMore(id realm.Session) bool {
	return m.level() == level.Disk5 || m.lockers.Held(id) < m.maxHeld && m.lockers.HasRoom(id, m.credentialOf(id))
}

// recount follows each change to a session's leases or marks.
func (m *Machine) recount(id realm.Session) {
	if !m.writers.Note(id, m.credentialOf(id), m.writing(id)) {
		return
	}
	if leased := m.leased[id]; leased != nil {
		m.leased[id] = share.Repacked(leased)
	}
	if marks := m.marks[id]; marks != nil {
		m.marks[id] = share.Repacked(marks)
	}
}

// remember keeps the outcomes of a session's commit for its repeats. A few bytes of a commit can
// name huge inodes, so those are left out beyond a limit. The client then does without them, as it
// does without those of other shards. It needs only the inode that a step has made.
func (u *update) remember(id laneID, outcomes []*pb.Outcome, makes func(step int) bool) {
	kept, size := &pb.ShardAnswer{}, 0
	for i, outcome := range outcomes {
		brief := &pb.Outcome{Errno: outcome.Errno, Conflict: outcome.Conflict, Overtaken: outcome.Overtaken}
		for j, inode := range outcome.Inodes {
			if size += inode.SizeVT(); size <= maxRememberedBytes || j == 0 && makes(i) {
				brief.Inodes = append(brief.Inodes, inode)
			}
		}
		kept.Outcomes = append(kept.Outcomes, brief)
	}
	kv.Put(u.state, id.under(u.keys.answers), kept)
}

func (m *Machine) remembered(state pebble.Reader, id laneID) []*pb.Outcome {
	return kv.Get[pb.ShardAnswer](state, id.under(m.keys.answers)).GetOutcomes()
}
