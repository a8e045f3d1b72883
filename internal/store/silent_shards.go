package store

import (
	"context"
	"sync"

	"github.com/realmfs/realmfs/internal/realm"
	"github.com/realmfs/realmfs/internal/wire"
	"github.com/realmfs/realmfs/internal/wire/pb"
)

// Each of the store's loops works for all shards. So a shard that has once kept one of them
// waiting is away: questions to it fail at once, and only awayLoop waits for it.

func askShard[Q, R any](ctx context.Context, s *store, method wire.Method[Q, R], shard uint32, request *Q) (*R, error) {
	if s.ledger.isAway(shard) {
		return nil, wire.Unavailable("shard %d does not answer", shard)
	}
	call, cancel := context.WithTimeout(ctx, askLimit)
	defer cancel()
	reply, err := method.Ask(call, s.router, realm.Shard(shard), request)
	if err != nil && call.Err() != nil && ctx.Err() == nil {
		s.ledger.noteAway(shard)
	}
	return reply, err
}

func (s *store) awayLoop(ctx context.Context) {
	var waiting sync.WaitGroup
	defer waiting.Wait()
	for {
		select {
		case shard := <-s.ledger.shardAway:
			waiting.Go(func() { s.awaitShard(ctx, shard) })
		case <-ctx.Done():
			return
		}
	}
}

func (s *store) awaitShard(ctx context.Context, shard uint32) {
	for answered := false; !answered && ctx.Err() == nil; {
		// A shard can give a list only if it has a majority, and follows the timeline.
		position, _ := s.ledger.position()
		request := &pb.NamedRequest{Header: &pb.Header{Shard: shard, Position: position}, Group: 1, Limit: 1}
		call, cancel := context.WithTimeout(ctx, askLimit)
		_, err := wire.Named.Ask(call, s.router, realm.Shard(shard), request)
		answered = err == nil || call.Err() == nil
		cancel()
	}
	s.ledger.noteBack(shard)
}

func (l *ledger) isAway(shard uint32) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.away[shard]
}

func (l *ledger) noteAway(shard uint32) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.away[shard] {
		return
	}
	select {
	case l.shardAway <- shard:
		l.away[shard] = true
	default: // There is room for every shard that can exist.
	}
}

func (l *ledger) noteBack(shard uint32) {
	l.mu.Lock()
	defer l.mu.Unlock()
	delete(l.away, shard)
	l.reconcile.ring()
}
