package shard

import (
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"github.com/realmfs/realmfs/internal/meta/kv"
	"github.com/realmfs/realmfs/internal/realm"
	"github.com/realmfs/realmfs/internal/wire/pb"
)

// laneID names a lane of a session (see wire.Lanes). To a shard, commits in two
// lanes are as independent as those of two sessions, apart from the leases that they share.
type laneID struct {
	session realm.Session
	number  uint32
}

func laneOfCommit(request *pb.CommitRequest) laneID {
	return laneID{realm.Session(request.Header.Session), request.Lane}
}

func laneOf(attempt *pb.Attempt) laneID {
	return laneID{realm.Session(attempt.GetSession()), attempt.GetLane()}
}

// lane returns nil if the shard has answered nothing in it, or the session has ended.
func (m *Machine) lane(id laneID) *pb.ShardSession_Lane {
	if lanes := m.sessions[id.session].GetLanes(); int(id.number) < len(lanes) {
		return lanes[id.number]
	}
	return nil
}

// editLane returns a lane of a live session. The caller stores the session.
func (u *update) editLane(id laneID) *pb.ShardSession_Lane {
	session := u.sessions[id.session]
	for len(session.Lanes) <= int(id.number) {
		session.Lanes = append(session.Lanes, &pb.ShardSession_Lane{})
	}
	return session.Lanes[id.number]
}

func (id laneID) under(prefix kv.Key) kv.Key {
	return prefix.Uint(uint64(id.session)).Uint(uint64(id.number))
}

func (m *Machine) loadPrepared(state pebble.Reader) {
	m.prepared = map[laneID]*pb.Prepared{}
	for _, value := range kv.Under(state, m.keys.prepared) {
		prepared := kv.Decode[pb.Prepared](value)
		m.prepared[laneOf(prepared.Attempt)] = prepared
	}
}

// standsBy reports whether some claims, which may be nil, allow a request for a lease.
func standsBy(claims *pb.Claims, claim uint64) bool {
	return claim >= claims.GetNext() || slices.Contains(claims.Pending, claim)
}

// bothClaims returns what a session stands by after it has said both. Commits in different
// lanes are applied in any order, and the older one must not bring back a request.
func bothClaims(known, told *pb.Claims) *pb.Claims {
	newer, older := told, known
	if known.GetNext() > told.Next {
		newer, older = known, told
	}
	allowed := slices.Sorted(slices.Values(older.GetPending())) // A client chooses both lists, and every replica does this work.
	pending := slices.DeleteFunc(slices.Clone(newer.Pending), func(claim uint64) bool {
		_, found := slices.BinarySearch(allowed, claim)
		return claim < older.GetNext() && !found
	})
	return &pb.Claims{Next: newer.Next, Pending: pending}
}
