package timeline

import (
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/realmfs/realmfs/internal/wire/pb"
)

// Of a new directory, most shards need only the place in the tree. They get its event in a brief form, which
// has the same effect there, and which is made once for all of them. Briefs are no part of the state.

// briefs has those of the latest positions, by the position modulo its length.
type briefs [4 * maxHeldEvents]brief

type brief struct {
	event     *pb.Event // It never changes.
	size      int
	concerned []uint32 // These need the whole event.
}

func (b *briefs) note(event *pb.Event, concerned []uint32) {
	if decision := event.GetDecision(); decision.GetMade() != nil && decision.Commit {
		short := &pb.Decision{Attempt: decision.Attempt, Commit: true, Moves: decision.Moves}
		event = &pb.Event{Position: event.Position, Time: event.Time, What: &pb.Event_Decision{Decision: short}}
		b[event.Position%uint64(len(b))] = brief{event, proto.Size(event), concerned}
	}
}

// find returns nil if the shard must get the whole event.
func (b *briefs) find(position uint64, shard uint32) *brief {
	if found := &b[position%uint64(len(b))]; found.event.GetPosition() == position && !slices.Contains(found.concerned, shard) {
		return found
	}
	return nil
}
