package tree

import (
	"context"

	"github.com/realmfs/realmfs/client/internal/metacache"
	"github.com/realmfs/realmfs/internal/realm"
	"github.com/realmfs/realmfs/internal/wire/pb"
)

// These keep the metadata cache in step with the shards' read leases (R17).

// Claim returns what a request tells a shard about the cache, or nil if the client takes no leases.
func (t *Tree[I]) Claim(shard realm.Shard, tick uint64) *pb.LeaseClaim {
	if !t.config.ReadLeases {
		return nil
	}
	return t.cache.Claim(shard, tick)
}

// renew starts a new term with a shard, or else empties that shard's part of the cache.
// All callers share one renewal, so it outlives any of them.
func (t *Tree[I]) renew(ctx context.Context, shard realm.Shard) error {
	if t.renewals[shard] == nil {
		t.renewals[shard] = make(chan struct{})
		t.host.Go(func(ctx context.Context) {
			leases, q, err := t.host.Renew(ctx, shard)
			if err == nil {
				t.accept(q, leases)
				t.host.Finish(q)
			} else {
				t.cache.Accept(shard, metacache.Request{}, nil)
			}
			close(t.renewals[shard])
			delete(t.renewals, shard)
		})
	}
	return t.host.Await(ctx, t.renewals[shard])
}

// accept takes in the leases that came with the answer to a query.
func (t *Tree[I]) accept(q Query, news *pb.Leases) metacache.Answer {
	if q.snapshot != 0 {
		return q.cache.InSnapshot(q.snapshot)
	} else if !q.InSession {
		return metacache.Answer{}
	}
	t.hearRecalls(q.cache, q.Shard, news)
	return q.cache.Accept(q.Shard, metacache.Request{Tick: q.Tick, At: q.At}, news)
}

// HearRecalls takes in the recalls that a poll has brought.
func (t *Tree[I]) HearRecalls(shard realm.Shard, news *pb.Leases) {
	t.hearRecalls(t.cache, shard, news)
}

// hearRecalls also makes the next lookup of a changed directory show its new mtime, which
// programs such as Python's importer take as the sign to list it again.
func (t *Tree[I]) hearRecalls(cache *metacache.Cache, shard realm.Shard, news *pb.Leases) {
	for _, lease := range cache.Hear(shard, news) {
		if dir, known := t.inodes[ID{Ino: lease.Dir()}]; known {
			t.Doubt(dir)
		}
	}
}
