package replica

import "github.com/realmfs/realmfs/internal/wire/pb"

// Allegiance says that this member has voted in no later term than its leader's, or is nil if it knows no leader.
// It is worth as much as the answer to a leader's heartbeat, so that a client can do the work of Barrier.
//
// A member on an old disk learns of a leader only after its poll, which gave it the newest term (recovery.go).
// One that has lost its seat has an older roster than a part of any majority that has acted on that (seat.go).
func (g *Group) Allegiance() *pb.Allegiance {
	h := g.host
	id, term := h.identity(), g.leaderTerm.Load()
	if term == 0 || h.life.Err() != nil || h.reformed.Load() != id.Roster.Version {
		return nil
	}
	return &pb.Allegiance{Term: term, RosterVersion: id.Roster.Version, Era: id.Era.GetNumber(), Seat: uint32(h.self), Majority: uint32(h.majority())}
}
