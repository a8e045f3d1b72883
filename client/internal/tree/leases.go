package tree

import (
	"context"
	"time"

	"github.com/realmfs/realmfs/client/internal/metacache"
	"github.com/realmfs/realmfs/internal/realm"
	"github.com/realmfs/realmfs/internal/wire/pb"
)

// These keep the metadata cache in step with the shards' read leases (R17).

// termlessFor is how long a client does without a term after a shard has refused one, as it does to a holder that has been late.
const termlessFor = 5 * time.Second

// LacksTerm reports whether the client takes only leases without a term at a shard. Reads there are cheaper in a Walk.
func (t *Tree[I]) LacksTerm(shard realm.Shard) bool {
	at, refused := t.refused[shard]
	return t.config.Term == 0 || refused && time.Since(at) < termlessFor
}

// Claim returns what a request tells a shard about the cache.
func (t *Tree[I]) Claim(shard realm.Shard, tick uint64) *pb.LeaseClaim {
	claim := t.cache.Claim(shard, tick)
	claim.Termless = t.LacksTerm(shard)
	// In the second half of a term, a lookup should start the next one.
	claim.InTerm = !claim.Termless && t.cache.RanSince(shard, time.Now().Add(t.config.Term/2))
	return claim
}

// accept is acceptLeases for an answer that brings records.
func (t *Tree[I]) accept(ctx context.Context, q Query, news *pb.Leases) metacache.Answer {
	answer := t.acceptLeases(q, news)
	if walk := t.walkOf(ctx); walk != nil && q.snapshot == 0 {
		now := t.tick()
		q.cache.NoteFilled(q.Shard, now)
		if walk.noteStep(q.Shard, now); news == nil || !q.InSession || q.cache != t.cache {
			walk.shard = 0 // The present cache has heard no recalls from this answer.
		}
	} else if q.snapshot == 0 { // A walk may use these records too.
		q.cache.NoteFilled(q.Shard, t.tick())
	}
	return answer
}

// acceptLeases takes in the leases that came with the answer to a query.
func (t *Tree[I]) acceptLeases(q Query, news *pb.Leases) metacache.Answer {
	if q.snapshot != 0 {
		return q.cache.InSnapshot(q.snapshot)
	} else if !q.InSession {
		return metacache.Answer{}
	}
	if q.Termless && t.config.Term > 0 {
		q.At = time.Time{} // The answer starts no term.
	} else if news == nil && q.cache == t.cache {
		t.refused[q.Shard] = time.Now()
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
