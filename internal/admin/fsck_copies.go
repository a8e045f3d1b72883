package admin

import (
	"cmp"
	"context"
	"slices"

	"github.com/realmfs/realmfs/internal/placement"
	"github.com/realmfs/realmfs/internal/realm"
	"github.com/realmfs/realmfs/internal/wire"
	"github.com/realmfs/realmfs/internal/wire/pb"
)

// Shards and stores list a group's versions in the same order. So the lists are compared as
// they come, and fsck holds only a page of each.

func (v version) compare(w version) int {
	return cmp.Or(cmp.Compare(v.shard, w.shard), cmp.Compare(v.session, w.session), cmp.Compare(v.number, w.number),
		cmp.Compare(v.digest.High, w.digest.High), cmp.Compare(v.digest.Low, w.digest.Low))
}

// listing is a sorted list of versions that is fetched a page at a time.
type listing struct {
	fetch func() (page []version, more bool)
	page  []version
	ended bool
}

// peek returns the next version, if there is one.
func (l *listing) peek() (version, bool) {
	for len(l.page) == 0 && !l.ended {
		page, more := l.fetch()
		l.page, l.ended = page, !more
	}
	if len(l.page) == 0 {
		return version{}, false
	}
	return l.page[0], true
}

// take passes the next version if it is the given one.
func (l *listing) take(v version) bool {
	next, ok := l.peek()
	if ok = ok && next == v; ok {
		l.page = l.page[1:]
	}
	return ok
}

// earliest returns the first of the listings' next versions.
func earliest(listings []*listing) (first version, found bool) {
	for _, l := range listings {
		next, ok := l.peek()
		if ok && (!found || next.compare(first) < 0) {
			first, found = next, true
		}
	}
	return first, found
}

// named lists the versions of a group that the shards name. It ends early if it sets failure.
func (f *fsck) named(ctx context.Context, view view, group uint32, failure *error) *listing {
	request := &pb.NamedRequest{Header: view.header(1), Group: group}
	return &listing{fetch: func() (page []version, more bool) {
		shard := request.Header.Shard
		reply, err := ask(ctx, f.router, wire.Named, realm.Shard(shard), request)
		if err != nil {
			*failure = err
			return nil, false
		}
		for _, v := range reply.Versions {
			page, request.After = append(page, keyOf(v)), v
		}
		if !reply.More {
			request = &pb.NamedRequest{Header: view.header(shard + 1), Group: group}
		}
		return page, request.Header.Shard <= f.router.Cluster().Shards
	}}
}

// inventory lists a store's sound copies of a group. If the store falls silent, the listing
// ends and silent is set. The first pass also reads and counts the copies.
func (f *fsck) inventory(ctx context.Context, store *pb.Store, group uint32, first bool, silent *bool) *listing {
	request := &pb.InventoryRequest{Group: group, Verify: first && !f.quick}
	return &listing{fetch: func() (page []version, more bool) {
		reply, ok := callStore(ctx, f, store, wire.Inventory, request, scanLimit)
		if !ok {
			*silent = true
			return nil, false
		}
		damaged := map[version]bool{}
		for _, v := range reply.Damaged {
			damaged[keyOf(v)] = true
			if first {
				// No race explains a wrong checksum, so it is told even if repair is quick.
				f.update(func() { f.report.Damaged++ })
				f.problem("%s had a damaged copy of %v", f.stores[store.GetId()], keyOf(v))
			}
		}
		for _, v := range reply.Versions {
			if !damaged[keyOf(v)] {
				page = append(page, keyOf(v))
			}
		}
		if first {
			f.update(func() { f.report.Copies += len(page); f.listed[store.GetId()] += uint64(len(page)) })
		}
		request.After = reply.Resume
		return page, reply.Resume != nil
	}}
}

// compare goes through one group's versions at the shards and at its stores.
func (f *fsck) compare(ctx context.Context, view view, group *pb.Group, first bool) (found []finding, err error) {
	holders := placement.Holders(group)
	silent, listings := make([]bool, len(holders)), []*listing{f.named(ctx, view, group.GetId(), &err)}
	for i, id := range holders {
		listings = append(listings, f.inventory(ctx, view.Store(id), group.GetId(), first, &silent[i]))
	}
	versions, unnamed := 0, map[version][]uint32{}
	for more := true; more && err == nil; {
		var v version
		v, more = earliest(listings)
		named, anywhere := more && listings[0].take(v), false
		for i, id := range holders {
			held := more && listings[1+i].take(v)
			anywhere = anywhere || held
			if held && !named {
				unnamed[v] = append(unnamed[v], id)
			} else if named && !held && !silent[i] && slices.Contains(group.GetMembers(), id) {
				found = append(found, finding{missing, id, v})
			}
		}
		if named {
			versions++
		}
		if named && !anywhere {
			found = append(found, finding{lost, 0, v})
		}
		if err == nil && (!more || len(unnamed) == wire.MaxVersionsPerPage) {
			var released []finding
			released, err = f.judge(ctx, view, unnamed, first)
			found = append(found, released...)
			clear(unnamed)
		}
	}
	if first {
		f.update(func() { f.report.Versions += versions })
	}
	return found, err
}

// strays returns what a store holds of a group that it has no part in.
func (f *fsck) strays(ctx context.Context, store *pb.Store, group *pb.Group) (found []finding) {
	if slices.Contains(placement.Holders(group), store.GetId()) {
		return nil
	}
	held := f.inventory(ctx, store, group.GetId(), false, new(bool))
	for v, ok := held.peek(); ok; v, ok = held.peek() {
		held.take(v)
		found = append(found, finding{leaked, store.GetId(), v})
	}
	return found
}

// judge asks the shards about versions that they had not named, given with
// their holders. Those committed since are neither released nor staged.
func (f *fsck) judge(ctx context.Context, view view, unnamed map[version][]uint32, first bool) (released []finding, err error) {
	staged := 0
	byShard := map[uint32][]*pb.Version{}
	for v := range unnamed {
		byShard[v.shard] = append(byShard[v.shard], v.message())
	}
	for shard, versions := range byShard {
		for page := range slices.Chunk(versions, wire.MaxVersionsPerPage) {
			// A version of a shard that does not exist can never be named.
			verdicts := slices.Repeat([]pb.JudgeReply_Verdict{pb.JudgeReply_RELEASED}, len(page))
			if shard >= 1 && shard <= f.router.Cluster().Shards {
				reply, err := ask(ctx, f.router, wire.Judge, realm.Shard(shard), &pb.JudgeRequest{Header: view.header(shard), Versions: page})
				if err != nil {
					return nil, err
				}
				copy(verdicts, reply.Verdicts)
			}
			for i, v := range page {
				for _, store := range unnamed[keyOf(v)] {
					switch verdicts[i] {
					case pb.JudgeReply_RELEASED:
						released = append(released, finding{leaked, store, keyOf(v)})
					case pb.JudgeReply_STAGED:
						staged++
					}
				}
			}
		}
	}
	if first {
		f.update(func() { f.report.Staged += staged })
	}
	return released, nil
}
