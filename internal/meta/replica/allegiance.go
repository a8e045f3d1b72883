package replica

import (
	"github.com/realmfs/realmfs/internal/realm"
	"github.com/realmfs/realmfs/internal/wire/pb"
)

// Allegiance says for some groups of this one's host that the member has voted in no later term than their leaders'. It may be nil.
// It is worth as much as the answer to a leader's heartbeat, so that a client can do the work of Barrier.
//
// A member on an old disk learns of a leader only after its poll, which gave it the newest term (recovery.go).
// One that has lost its seat has an older roster than a part of any majority that has acted on that (seat.go).
// Likewise one that another process has replaced knows other runs (runs.go).
func (g *Group) Allegiance(groups []uint32) *pb.Allegiance {
	h, id := g.host, g.host.identity()
	word := &pb.Allegiance{
		Terms: make([]uint64, len(groups)), RosterVersion: id.Roster.Version, Era: id.Era.GetNumber(), Seat: uint32(h.self), Majority: uint32(h.majority()),
		Runs: h.knownRuns().digest(),
	}
	for i, number := range groups {
		if group := h.Group(realm.Shard(number)); group != nil && number <= realm.MaxShards {
			word.Terms[i] = group.leaderTerm.Load()
		}
	}
	if h.life.Err() != nil || h.reformed.Load().Version != id.Roster.Version || h.knownRuns().digest() != word.Runs {
		return nil
	}
	return word
}
