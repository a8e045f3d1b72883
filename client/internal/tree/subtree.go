package tree

import (
	"context"
	"maps"
	"slices"

	"github.com/realmfs/realmfs/internal/realm"
	"github.com/realmfs/realmfs/internal/wire"
	"github.com/realmfs/realmfs/internal/wire/pb"
)

// A reader who enters a directory of a snapshot gets what is below it too, with one call to each shard
// for each level at which the tree changes shards. These calls only fill the cache. If one fails or leaves
// something out, the reader asks for that in the ordinary way, and meets any error there.

const (
	// A snapshot's first fetch is for firstSubtree entries, since its reader may want only one file.
	// Each further one is for twice as many, up to maxSubtree over all the shards.
	firstSubtree = 512
	maxSubtree   = 4096
	// cacheBytesPerEntry keeps one fetch to a quarter of the cache.
	cacheBytesPerEntry = 4 << 10
	// maxSubtreeSizes bounds the snapshots for which the size of the last fetch is remembered.
	maxSubtreeSizes = 256
	// cheapMissesPerPage is how many names are looked up one by one, where that is cheap, before a large directory's next page
	// is fetched. A page costs the shard and the client as much time as about forty of them, and lets files be read ahead.
	cheapMissesPerPage = 16
	// subtreePatience ends a fetch from a silent shard, for which there may be no reader any more.
	subtreePatience = 2 * wire.LongPoll
)

// subtrees is the state of those fetches.
type subtrees struct {
	pending map[ID]chan struct{} // For each inode that a call has asked for. It is closed when the call is over.
	sizes   map[uint64]int       // By snapshot: for how many entries its last fetch was.
}

func newSubtrees() subtrees {
	return subtrees{pending: map[ID]chan struct{}{}, sizes: map[uint64]int{}}
}

func (s *subtrees) nextSize(snapshot uint64, least int) int {
	size := min(max(2*s.sizes[snapshot], least), maxSubtree)
	if len(s.sizes) >= maxSubtreeSizes {
		clear(s.sizes)
	}
	s.sizes[snapshot] = size
	return size
}

// loadSubtree fetches a directory and what is below it, if it lies in a snapshot and none of it is cached.
// A large directory is left out if the reader wants only one name, and that is cheap to look up.
func (t *Tree[I]) loadSubtree(ctx context.Context, dir ID, wantsAll bool) {
	if t.beginSubtree(dir, firstSubtree, wantsAll) {
		t.awaitSubtree(ctx, dir)
	}
}

// ExpectReads is loadSubtree without the wait, for a directory in which a task is about to read many files.
func (t *Tree[I]) ExpectReads(dir ID) { t.beginSubtree(dir, maxSubtree, false) }

// ExpectTasks gives all of a snapshot's fetches the largest size, so that other clients' tasks ask the same questions.
func (t *Tree[I]) ExpectTasks(snapshot uint64) { t.subtrees.nextSize(snapshot, maxSubtree) }

// beginSubtree asks for at least so many entries, and reports whether there is anything to wait for.
func (t *Tree[I]) beginSubtree(dir ID, least int, wantsAll bool) bool {
	if dir.Snapshot == 0 || !t.cache.WantsListing(dir) {
		return false
	}
	needed := wantsAll || !t.host.LooksUpCheaply(dir)
	if !needed && t.cache.IsLarge(dir) {
		return false
	}
	if t.subtrees.pending[dir] == nil {
		entries := min(t.subtrees.nextSize(dir.Snapshot, least), int(t.config.CacheBytes/cacheBytesPerEntry))
		t.fetchSubtrees([]ID{dir}, entries, needed)
	}
	return true
}

// sparesPage reports whether one more name in a directory of a snapshot should be looked up by itself.
func (t *Tree[I]) sparesPage(dir ID) bool {
	return dir.Snapshot != 0 && t.cache.Misses(dir) < cheapMissesPerPage && t.host.LooksUpCheaply(dir)
}

// awaitSubtree waits for the call that is bringing an inode, if there is one.
func (t *Tree[I]) awaitSubtree(ctx context.Context, id ID) {
	if done := t.subtrees.pending[id]; done != nil {
		_ = t.host.Await(ctx, done) // The read that follows meets the same error.
	}
}

// fetchSubtrees starts a call for some inodes of one shard. The shards below those share the entries that it leaves over.
func (t *Tree[I]) fetchSubtrees(ids []ID, entries int, needed bool) {
	ids = ids[:min(len(ids), entries, wire.MaxSubtreeEntries)]
	if len(ids) == 0 {
		return
	}
	done, inos := make(chan struct{}), make([]uint64, len(ids))
	for i, id := range ids {
		t.subtrees.pending[id], inos[i] = done, id.Ino
	}
	t.host.Go(func(ctx context.Context) {
		defer close(done)
		ctx, cancel := wire.WithSilenceLimit(ctx, subtreePatience)
		defer cancel()
		reply, q, err := t.host.Subtree(ctx, ids[0], func(h *pb.Header) *pb.SubtreeRequest {
			return &pb.SubtreeRequest{Header: h, Snapshot: ids[0].Snapshot, Inos: inos, Entries: uint32(entries), Needed: needed}
		})
		for _, id := range ids {
			delete(t.subtrees.pending, id)
		}
		if err != nil {
			return
		}
		defer t.host.Finish(q)
		answer := t.acceptLeases(q, nil)
		answer.Inodes(reply.Asked)
		answer.Listings(reply.Listings)
		answer.Large(reply.Large)
		t.fetchFromOtherShards(ids[0], reply.Listings, entries-len(ids))
	})
}

// fetchFromOtherShards asks for the entries of some listings whose inodes live elsewhere than near.
func (t *Tree[I]) fetchFromOtherShards(near ID, listings []*pb.ListReply, entries int) {
	elsewhere, count := map[realm.Shard][]ID{}, 0
	for _, page := range listings {
		entries -= 1 + len(page.Entries)
		for _, entry := range page.Entries {
			id := near.Beside(entry.Ino)
			if id.Shard() != near.Shard() && t.subtrees.pending[id] == nil && t.cache.File(id) == nil {
				elsewhere[id.Shard()], count = append(elsewhere[id.Shard()], id), count+1
			}
		}
	}
	for _, shard := range slices.Sorted(maps.Keys(elsewhere)) {
		ids := elsewhere[shard] // Their own inodes come in any case, since a listing needs them.
		t.fetchSubtrees(ids, len(ids)+max(entries, 0)*len(ids)/count, false)
	}
}
