package tree

import (
	"context"
	"slices"

	"github.com/realmfs/realmfs/client/internal/metacache"
	"github.com/realmfs/realmfs/internal/realm"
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
	tick uint64 // Its request has a later one.
	done chan struct{}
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
	return t.host.Await(ctx, t.beginRenewal(shard, since).done)
}

// beginRenewal returns a renewal that has been sent since a tick, or else the next to make room for one.
// Callers share renewals, so each outlives its callers.
func (t *Tree[I]) beginRenewal(shard realm.Shard, since uint64) *renewal {
	all := t.renewalsOf(shard)
	if i := slices.IndexFunc(all.underWay, func(r *renewal) bool { return r.tick >= since }); i >= 0 {
		return all.underWay[i]
	} else if len(all.underWay) == maxRenewals {
		return all.underWay[0]
	}
	r := &renewal{tick: t.tick(), done: make(chan struct{})}
	all.underWay = append(all.underWay, r)
	t.host.Go(func(ctx context.Context) {
		leases, q, err := t.host.Renew(ctx, shard)
		if err == nil {
			t.acceptLeases(q, leases)
			t.host.Finish(q)
		} else {
			t.cache.Accept(shard, metacache.Request{}, nil)
		}
		close(r.done)
		all.underWay = slices.DeleteFunc(all.underWay, func(other *renewal) bool { return other == r })
	})
	return r
}

// RenewAhead is for a walk that is about to begin at a directory. It asks the shards that recent walks from that
// directory's shard have crossed into, so that all round trips are side by side.
func (t *Tree[I]) RenewAhead(walk *Walk, dir ID) {
	walk.origin = dir.Shard()
	from := t.renewalsOf(walk.origin)
	for i, c := range from.companions {
		t.beginRenewal(c.shard, walk.since)
		from.companions[i].walks--
	}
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
