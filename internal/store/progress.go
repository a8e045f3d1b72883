package store

import (
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/realmfs/realmfs/internal/store/engine"
	"github.com/realmfs/realmfs/internal/wire/pb"
)

const (
	// followFor is how long a session's writes are followed after a shard has last asked about them.
	followFor = time.Minute
	// slowWriteAfter is how long a write may be in this store's hands before the delay is the store's.
	slowWriteAfter = time.Second
)

// writeProgress follows the writes of the sessions that owe a lease, so that their shards need not take
// their word (R14). It knows nothing of a session until a shard asks. The zero value is ready.
type writeProgress struct {
	mu       sync.Mutex
	sessions map[uint64]*sessionProgress
}

type sessionProgress struct {
	asked   time.Time
	latest  map[uint32]uint64 // By group: the number of the version that was stored last.
	storing int               // How many of its writes the store has in hand,
	moved   time.Time         // and when the first of those came, or any last ended.
}

// begin notes that a write has arrived whole. The caller passes the outcome to end.
func (p *writeProgress) begin(id engine.ID) (end func(stored bool)) {
	p.mu.Lock()
	defer p.mu.Unlock()
	session := p.sessions[id.Session]
	if session == nil {
		return func(bool) {}
	}
	if session.storing == 0 {
		session.moved = time.Now()
	}
	session.storing++
	return func(stored bool) {
		p.mu.Lock()
		defer p.mu.Unlock()
		session.storing--
		session.moved = time.Now()
		if stored {
			session.latest[id.Group] = id.Number
		}
	}
}

// serve answers wire.Progress.
func (p *writeProgress) serve(_ context.Context, request *pb.ProgressRequest) (*pb.ProgressReply, error) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.sessions == nil {
		p.sessions = map[uint64]*sessionProgress{}
	}
	maps.DeleteFunc(p.sessions, func(_ uint64, session *sessionProgress) bool { return time.Since(session.asked) > followFor })
	reply := &pb.ProgressReply{}
	for _, id := range request.Sessions {
		if p.sessions[id] == nil {
			p.sessions[id] = &sessionProgress{latest: map[uint32]uint64{}}
		}
		session := p.sessions[id]
		session.asked = time.Now()
		for _, group := range slices.Sorted(maps.Keys(session.latest)) {
			reply.Latest = append(reply.Latest, &pb.Version{Group: group, Session: id, Number: session.latest[group]})
		}
		if session.storing > 0 && time.Since(session.moved) > slowWriteAfter {
			reply.Delayed = append(reply.Delayed, id)
		}
	}
	return reply, nil
}
