package tree

import (
	"context"
	"slices"

	"github.com/realmfs/realmfs/client/internal/metacache"
	"github.com/realmfs/realmfs/internal/realm"
	"github.com/realmfs/realmfs/internal/wire/pb"
)

const (
	// maxRenewals is how many may be on their way to one shard. Further callers share the next one.
	maxRenewals = 4
	// companionFor is for how many more walks a shard is asked in advance, once a walk has crossed into it.
	companionFor = 4
)

// renewals are the calls that make one shard's leases usable.
type renewals struct {
	underWay []*renewal // Oldest first.
	// companions are the shards into which walks that began here have lately crossed.
	companions []companion
}

type renewal struct {
	shard realm.Shard
	tick  uint64 // Its request has a later one.
	done  chan struct{}
}

type companion struct {
	shard realm.Shard
	walks int // How many more will ask it.
}

func (t *Tree[I]) renewalsOf(shard realm.Shard) *renewals {
	if t.renewals[shard] == nil {
		t.renewals[shard] = &renewals{}
	}
	return t.renewals[shard]
}

// renew waits for a renewal at a shard, which has then made the leases usable, or emptied that shard's
// part of the cache. It may have been sent too early for the caller, who must then call again.
func (t *Tree[I]) renew(ctx context.Context, shard realm.Shard, walk *Walk) error {
	var since uint64
	if walk != nil {
		since = walk.since
	}
	t.beginRenewals(since, shard)
	r := t.renewalSince(shard, since)
	if r == nil {
		r = t.renewals[shard].underWay[0] // Its end makes room for another.
	}
	return t.host.Await(ctx, r.done)
}

// renewalSince returns a renewal that is under way and was sent since a tick, or nil.
func (t *Tree[I]) renewalSince(shard realm.Shard, since uint64) *renewal {
	for _, r := range t.renewalsOf(shard).underWay {
		if r.tick >= since {
			return r
		}
	}
	return nil
}

// beginRenewals sends a renewal to each shard that has none since a tick, and has room for one.
// Callers share renewals, so each outlives its callers.
func (t *Tree[I]) beginRenewals(since uint64, shards ...realm.Shard) {
	var begun []*renewal
	for _, shard := range shards {
		if all := t.renewalsOf(shard); t.renewalSince(shard, since) == nil && len(all.underWay) < maxRenewals {
			r := &renewal{shard: shard, tick: t.tick(), done: make(chan struct{})}
			all.underWay, begun = append(all.underWay, r), append(begun, r)
		}
	}
	if len(begun) > 0 {
		t.host.Go(func(ctx context.Context) { t.sendRenewals(ctx, begun) })
	}
}

func (t *Tree[I]) sendRenewals(ctx context.Context, left []*renewal) {
	if t.config.Term == 0 {
		var shards []realm.Shard
		for _, r := range left {
			shards, r.tick = append(shards, r.shard), t.tick()
		}
		t.host.RenewAtOnce(ctx, shards, func(leases *pb.Leases, q Query) {
			t.acceptLeases(q, leases)
			i := slices.IndexFunc(left, func(r *renewal) bool { return r.shard == q.Shard })
			t.endRenewal(left[i])
			left = slices.Delete(left, i, i+1)
		})
	}
	for _, r := range left {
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
	all := t.renewals[r.shard]
	all.underWay = slices.DeleteFunc(all.underWay, func(other *renewal) bool { return other == r })
	close(r.done)
}

// RenewAhead is for a walk that is about to begin at a directory. It asks the shards that recent walks from that
// directory's shard have crossed into, so that all round trips are side by side.
func (t *Tree[I]) RenewAhead(walk *Walk, dir ID) {
	walk.origin = dir.Shard()
	var shards []realm.Shard
	if t.cache.File(dir) != nil { // Otherwise the walk's first read goes to that shard anyway.
		shards = append(shards, walk.origin)
	}
	from := t.renewalsOf(walk.origin)
	for i, c := range from.companions {
		shards = append(shards, c.shard)
		from.companions[i].walks--
	}
	t.beginRenewals(walk.since, shards...)
	from.companions = slices.DeleteFunc(from.companions, func(c companion) bool { return c.walks == 0 })
}

// noteCrossing follows a walk's use of a shard's leases. The walk may be nil.
func (t *Tree[I]) noteCrossing(walk *Walk, shard realm.Shard) {
	if walk == nil || walk.origin == 0 || shard == metacache.Forever || shard == walk.origin || shard == walk.shard {
		return
	}
	from := t.renewalsOf(walk.origin)
	from.companions = slices.DeleteFunc(from.companions, func(c companion) bool { return c.shard == shard })
	from.companions = append(from.companions, companion{shard, companionFor})
}
