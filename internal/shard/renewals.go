package shard

import (
	"context"
	"sync"
	"time"

	"github.com/realmfs/realmfs/internal/realm"
	"github.com/realmfs/realmfs/internal/shard/records"
	"github.com/realmfs/realmfs/internal/wire"
	"github.com/realmfs/realmfs/internal/wire/pb"
)

// A path leads through several shards, and a client needs a term with each. It asks one of them to renew
// them all. That shard passes the other renewals on, in one call for many clients. Each leader still starts
// its own terms, and the client still counts them from when it asked, so the rules of R17 are the same.

const (
	// relayLimit is how long a renewal waits for the other shards. The client then asks them itself.
	relayLimit = wire.LeaseTerm / 5
	// A batch delays the next by gapPerRenewal for each renewal in it beyond the first, and by maxRelayGap
	// at most. So a lone renewal goes at once, and a launch costs a hundred calls a second.
	gapPerRenewal = time.Millisecond
	maxRelayGap   = 10 * time.Millisecond
)

// relays gathers the renewals that a leader passes on. The zero value is ready.
type relays struct {
	mu   sync.Mutex
	ways map[realm.Shard]*relay
}

// relay is the way to one other shard. relays.mu guards it.
type relay struct {
	filling *renewalBatch // Nil if no renewal waits to be sent.
	next    time.Time     // No batch goes before.
	// silentSince is when the first batch went since the last answer. It is zero if none has.
	silentSince time.Time
}

type renewalBatch struct {
	headers []*pb.Header
	done    chan struct{}
	replies []*pb.RenewReply // Set before done is closed. It is empty if the call failed.
}

// renewAll answers a client's renewal, with those of its other terms that succeed in time.
func (l *leader) renewAll(ctx context.Context, request *pb.RenewRequest) (*pb.RenewReply, error) {
	limited, cancel := context.WithTimeout(ctx, relayLimit)
	defer cancel()
	own, waits := request.Header, []func() *pb.RenewReply{}
	for _, other := range request.Others {
		// The session is the one that the caller has proved to be its own.
		header := &pb.Header{Shard: other.Shard, Session: own.Session, Position: own.Position, Era: own.Era, Leases: other.Leases}
		waits = append(waits, l.relay(limited, header))
	}
	reply, err := l.renew(ctx, request)
	if err != nil {
		return nil, err
	}
	for _, wait := range waits {
		reply.Others = append(reply.Others, wait())
	}
	return reply, nil
}

// relay adds a renewal to the next batch for its shard. The function that it returns waits for the
// answer, and gives an empty one if there is none by the end of the context.
func (l *leader) relay(ctx context.Context, header *pb.Header) (wait func() *pb.RenewReply) {
	batch, place := l.joinBatch(header)
	return func() *pb.RenewReply {
		if batch != nil {
			select {
			case <-batch.done:
				if place < len(batch.replies) {
					return batch.replies[place]
				}
			case <-ctx.Done():
			}
		}
		return &pb.RenewReply{}
	}
}

// joinBatch returns nil for a shard that does not exist, or is not answering. That one then delays nobody.
func (l *leader) joinBatch(header *pb.Header) (batch *renewalBatch, place int) {
	if header.Shard == 0 || header.Shard > l.router.Cluster().Shards {
		return nil, 0
	}
	shard, r := realm.Shard(header.Shard), &l.relays
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.ways == nil {
		r.ways = map[realm.Shard]*relay{}
	}
	if r.ways[shard] == nil {
		r.ways[shard] = &relay{}
	}
	way := r.ways[shard]
	if !way.silentSince.IsZero() && time.Since(way.silentSince) > relayLimit {
		return nil, 0
	}
	if way.filling == nil {
		way.filling = &renewalBatch{done: make(chan struct{})}
		go l.sendBatch(shard, way, time.Until(way.next)) // It ends with the leadership, if not before.
	}
	way.filling.headers = append(way.filling.headers, header)
	return way.filling, len(way.filling.headers) - 1
}

// sendBatch goes on trying after its clients have stopped waiting, and so finds out when a silent shard is back.
func (l *leader) sendBatch(shard realm.Shard, way *relay, delay time.Duration) {
	if delay > 0 {
		_ = wire.Sleep(l.ctx, delay) // The call then fails too.
	}
	l.relays.mu.Lock()
	batch, now := way.filling, time.Now()
	way.filling, way.next = nil, now.Add(min(time.Duration(len(batch.headers)-1)*gapPerRenewal, maxRelayGap))
	if way.silentSince.IsZero() {
		way.silentSince = now
	}
	l.relays.mu.Unlock()

	// The empty claim lets the other leader trust its majority, as it would for each of these clients.
	request := &pb.RenewRequest{Header: &pb.Header{Shard: uint32(shard), Leases: &pb.LeaseClaim{}}, Others: batch.headers}
	reply, _ := wire.RenewBatch.Ask(l.ctx, l.router, shard, request) // A client that gets no answer asks for itself.
	batch.replies = reply.GetOthers()
	close(batch.done)

	l.relays.mu.Lock()
	defer l.relays.mu.Unlock()
	way.silentSince = time.Time{}
}

// renewBatch starts the terms of the sessions that another shard has passed on. It leaves out any that
// would have to wait, or be refused: that session finds out by asking for itself.
func (l *leader) renewBatch(ctx context.Context, request *pb.RenewRequest) (reply *pb.RenewReply, err error) {
	reply = &pb.RenewReply{}
	_, err = l.readFor(ctx, request.Header, 0, func(records.Reader) error {
		for _, header := range request.Others {
			renewed := &pb.RenewReply{Position: l.machine.totals.Position}
			if l.machine.checkEra(wire.Renew.ID, header) == nil && header.Position <= renewed.Position {
				renewed.Leases = l.beginGrants(header, realm.Live).answer.Finish()
			}
			reply.Others = append(reply.Others, renewed)
		}
		return nil
	})
	return reply, err
}
