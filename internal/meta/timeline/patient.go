package timeline

import (
	"context"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"github.com/realmfs/realmfs/internal/wire/pb"
)

// Every shard applies every event (R1), and each delivery costs it a commit on all its replicas. But a directory or
// a snapshot concerns few shards, and to the others it only has to come in time. So a shard that has no callers says that it is
// patient (shard/patience.go), and gets such events together. No answer depends on this, since any shard may be behind.

const (
	// maxHold is the longest that an event is held back.
	maxHold = 100 * time.Millisecond
	// maxHeldEvents is about what one command of a shard takes.
	maxHeldEvents = 256
)

// concerns has the positions of the last events that shards should get at once. It is no part of the state.
type concerns struct {
	all     uint64
	byShard map[uint32]uint64
}

// note returns the shards that an event concerns, unless that is all of them.
func (c *concerns) note(event *pb.Event) (shards []uint32) {
	switch what := event.What.(type) {
	case *pb.Event_Decision: // An abort lists none, but a shard that has locks is not patient.
		shards = append([]uint32{what.Decision.Attempt.GetHome()}, what.Decision.Shards...)
	case *pb.Event_Created:
		shards = what.Created.Shards
	case *pb.Event_Deleted, *pb.Event_Held: // Their requests hurry the shards that they wait for.
	default:
		c.all = event.Position
	}
	if c.byShard == nil {
		c.byShard = map[uint32]uint64{}
	}
	for _, shard := range shards {
		c.byShard[shard] = event.Position
	}
	return shards
}

// holds is what the leader knows of the events that it holds back.
type holds struct {
	mu      sync.Mutex
	byShard map[uint32]*hold
}

type hold struct {
	awaited uint64             // The highest position for which a request has waited.
	end     context.CancelFunc // Of the latest hold.
}

// of needs mu held.
func (h *holds) of(shard uint32) *hold {
	if h.byShard == nil {
		h.byShard = map[uint32]*hold{}
	}
	if h.byShard[shard] == nil {
		h.byShard[shard] = &hold{end: func() {}}
	}
	return h.byShard[shard]
}

// hurry is for a request that waits until a milestone is reached.
func (h *holds) hurry(milestone *pb.Milestone) {
	h.mu.Lock()
	defer h.mu.Unlock()
	for _, shard := range milestone.GetShards() {
		if held := h.of(shard); held.awaited < milestone.Position {
			held.awaited = milestone.Position
			held.end()
		}
	}
}

// holdBack is for a patient shard that lacks some events. It returns when they are due.
func (l *leader) holdBack(ctx context.Context, request *pb.FollowRequest) {
	ctx, end := context.WithTimeout(ctx, maxHold)
	defer end()
	l.holds.mu.Lock()
	held := l.holds.of(request.Shard)
	held.end = end
	awaited := held.awaited
	l.holds.mu.Unlock()
	_ = l.group.Await(ctx, func(pebble.Reader) bool { // They are due in any case.
		m := l.machine
		return max(awaited, m.concerns.all, m.concerns.byShard[request.Shard]) > request.Applied || m.totals.Position >= request.Applied+maxHeldEvents
	})
}
