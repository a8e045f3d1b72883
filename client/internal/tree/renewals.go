package tree

import (
	"context"
	"slices"

	"github.com/realmfs/realmfs/client/internal/metacache"
	"github.com/realmfs/realmfs/internal/realm"
	"github.com/realmfs/realmfs/internal/wire/pb"
)

// maxRenewals is how many may be on their way to one shard. Further callers share the next one.
const maxRenewals = 4

// renewal is a call that makes one shard's leases usable. Callers share it, so it outlives them.
type renewal struct {
	shard realm.Shard
	tick  uint64 // Its request has a later one.
	done  chan struct{}
}

// renew waits for a renewal at a shard, which has then made the leases usable, or emptied that shard's
// part of the cache. It may have been sent too early for the caller, who must then call again.
func (t *Tree[I]) renew(ctx context.Context, shard realm.Shard, walk *Walk) error {
	var since uint64
	if walk == nil {
		t.sendRenewals(t.newRenewals(0, shard))
	} else {
		since = walk.since
		shards := []realm.Shard{shard}
		for _, other := range walk.ahead {
			if !t.cache.AnsweredSince(other, since) { // A branch of the walk may have asked it.
				shards = append(shards, other)
			}
		}
		begun := t.newRenewals(since, shards...)
		walk.ahead = nil
		if t.sendRenewals(t.renewAtOnce(ctx, begun)); t.cache.AnsweredSince(shard, since) {
			return nil
		}
	}
	if r := t.renewalSince(shard, since); r != nil {
		return t.host.Await(ctx, r.done)
	} else if underWay := t.renewals[shard]; len(underWay) == maxRenewals {
		return t.host.Await(ctx, underWay[0].done)
	}
	return nil
}

// renewalSince returns a renewal that is under way and was sent since a tick, or nil.
func (t *Tree[I]) renewalSince(shard realm.Shard, since uint64) *renewal {
	for _, r := range t.renewals[shard] {
		if r.tick >= since {
			return r
		}
	}
	return nil
}

// newRenewals returns one for each shard that has none since a tick, and has room for one. The caller must send them.
func (t *Tree[I]) newRenewals(since uint64, shards ...realm.Shard) (begun []*renewal) {
	for _, shard := range shards {
		if t.renewalSince(shard, since) == nil && len(t.renewals[shard]) < maxRenewals {
			r := &renewal{shard: shard, tick: t.tick(), done: make(chan struct{})}
			t.renewals[shard], begun = append(t.renewals[shard], r), append(begun, r)
		}
	}
	return begun
}

// renewAtOnce returns the renewals that it has not settled. It runs on its caller's goroutine, which spares the waking of a thread.
func (t *Tree[I]) renewAtOnce(ctx context.Context, left []*renewal) []*renewal {
	if len(left) == 0 {
		return nil
	}
	var shards []realm.Shard
	for _, r := range left {
		shards = append(shards, r.shard)
	}
	t.host.RenewAtOnce(ctx, shards, func(leases *pb.Leases, q Query) {
		q.Termless = true
		t.acceptLeases(q, leases)
		i := slices.IndexFunc(left, func(r *renewal) bool { return r.shard == q.Shard })
		t.endRenewal(left[i])
		left = slices.Delete(left, i, i+1)
	})
	return left
}

func (t *Tree[I]) sendRenewals(all []*renewal) {
	for _, r := range all {
		t.host.Go(func(ctx context.Context) {
			defer t.endRenewal(r)
			leases, q, err := t.host.Renew(ctx, r.shard)
			if err != nil {
				t.cache.Accept(r.shard, metacache.Request{}, nil)
				return
			}
			t.acceptLeases(q, leases)
			t.host.Finish(q)
		})
	}
}

func (t *Tree[I]) endRenewal(r *renewal) {
	t.renewals[r.shard] = slices.DeleteFunc(t.renewals[r.shard], func(other *renewal) bool { return other == r })
	close(r.done)
}
