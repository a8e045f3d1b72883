package client

import (
	"cmp"
	"context"
	"sync"
	"time"

	"github.com/realmfs/realmfs/client/internal/metacache"
	"github.com/realmfs/realmfs/client/internal/objectmap"
	"github.com/realmfs/realmfs/internal/realm"
	"github.com/realmfs/realmfs/internal/wire"
	"github.com/realmfs/realmfs/internal/wire/pb"
)

// These answer reads from the metadata cache, and keep that in step with the shards (R17).
// Each reports whether it is done. If it is not, the caller asks a shard.

func newMetaCache(config Config) *metacache.Cache {
	return metacache.New(config.CacheBytes/2, time.Duration(float64(wire.ClientTerm)/cmp.Or(config.ClockRate, 1)))
}

func (n Node) cacheID() metacache.ID { return metacache.ID{Snapshot: n.Snapshot, Ino: n.Ino} }

// consult runs find, with Client.mu held, until it fails or what it has found may be used by a
// call that began at the given time. It gives up the lock while it renews a term.
func (c *Client) consult(ctx context.Context, began time.Time, find func() (metacache.Source, bool)) (found bool, err error) {
	for !c.closed {
		source, found := find()
		if !found || c.meta.RanSince(source, began) {
			return found, nil
		}
		interest := c.interest(source)
		if !interest.renewing {
			interest.renewing = c.spawn(func() { c.renew(source) })
		}
		if err := c.await(ctx, interest.renewed.next()); err != nil {
			return false, err
		}
	}
	return false, errClosed
}

// renew starts a new term with a shard, or else empties that shard's part of the cache.
// All callers share one renewal, so it outlives any of them.
func (c *Client) renew(shard realm.Shard) {
	reply, q, err := inquire(c.ctx, c, wire.Renew, Node{Ino: uint64(realm.FileIno(shard, 0))}, false,
		func(h *pb.Header) *pb.RenewRequest { return &pb.RenewRequest{Header: h} })
	c.mu.Lock()
	defer c.mu.Unlock()
	if err == nil {
		c.accept(q, reply.Leases)
		c.finish(q)
	} else {
		c.meta.Accept(shard, metacache.Request{}, nil)
	}
	interest := c.interest(shard)
	interest.renewing = false
	interest.renewed.raise()
}

// giveBack returns a function that tells the shards that this client's terms are over, so that
// no writer waits for them. The client must be closed. The function does not need Client.mu.
func (c *Client) giveBack(s *session) func(context.Context) {
	var requests []*pb.AttendRequest
	for shard := range c.interests {
		if !s.ended && c.meta.RanSince(shard, time.Now()) {
			header, tick := c.header(shard, s), c.stamp().tick
			header.Leases = c.claim(shard, tick)
			requests = append(requests, &pb.AttendRequest{Header: header, UnpinBelow: tick, Leaving: true})
		}
	}
	return func(ctx context.Context) {
		ctx, cancel := context.WithTimeout(ctx, wire.LeaseTerm)
		defer cancel()
		var calls sync.WaitGroup
		for _, request := range requests {
			calls.Go(func() { _, _ = ask(ctx, c, wire.Attend, realm.Shard(request.Header.Shard), request) }) // The terms end anyway.
		}
		calls.Wait()
	}
}

// claim returns nil if the client takes no leases.
func (c *Client) claim(shard realm.Shard, tick uint64) *pb.LeaseClaim {
	if c.config.NoReadLeases {
		return nil
	}
	return c.meta.Claim(shard, tick)
}

// accept takes in the leases that came with the answer to a query.
func (c *Client) accept(q query, news *pb.Leases) metacache.Answer {
	if q.snapshot != 0 {
		return q.cache.InSnapshot(q.snapshot)
	} else if q.session == nil {
		return metacache.Answer{}
	}
	c.hearRecalls(q.cache, q.shard, news)
	return q.cache.Accept(q.shard, metacache.Request{Tick: q.tick, At: q.at}, news)
}

// hearRecalls also makes the next lookup of a changed directory show its new mtime, which
// programs such as Python's importer take as the sign to list it again.
func (c *Client) hearRecalls(cache *metacache.Cache, shard realm.Shard, news *pb.Leases) {
	for _, lease := range cache.Hear(shard, news) {
		if dir := c.inodes[Node{Ino: lease.Dir()}]; dir != nil {
			c.doubt(dir)
		}
	}
}

// surrender gives up leases for the time of a change. The caller must call resume, with
// Client.mu held, when that has been answered.
func (c *Client) surrender(header *pb.Header, leases []wire.ReadLease) (resume func()) {
	cache := c.meta
	cache.Surrender(leases)
	if len(leases) > 0 {
		header.Surrendered, header.Leases = wire.EncodeLeases(leases), &pb.LeaseClaim{Tick: c.stamp().tick}
	}
	return func() {
		now := c.stamp()
		cache.Resume(leases, metacache.Request{Tick: now.tick, At: now.at})
	}
}

// leasesBrokenBy is a guess. For a lease that it misses, the shard sends this client a recall.
func (c *Client) leasesBrokenBy(steps []*pb.Step) (leases []wire.ReadLease) {
	add := func(node Node) {
		if n := c.inodes[node]; n != nil {
			leases = append(leases, wire.LeasesOn(n.record)...)
		}
	}
	for _, step := range steps {
		add(Node{Ino: uint64(wire.InodeOf(step))})
		for _, place := range wire.PlacesOf(step) {
			leases = append(leases, wire.ContentsLease(place.Dir))
			add(c.names[name{Node{Ino: place.Dir}, string(place.Name)}].node)
		}
	}
	return leases
}

// cachedFile returns nil unless the cache has all that a caller wants of an inode.
func (c *Client) cachedFile(node Node, want intent) *metacache.File {
	file := c.meta.File(node.cacheID())
	if file == nil || want.uncached || want.objects > 0 && (!file.Mapped || want.start >= objectmap.PageObjects) {
		return nil
	}
	return file
}

// statCached takes Client.mu.
func (c *Client) statCached(ctx context.Context, node Node, want intent) (done bool, err error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	began := c.stamp()
	var file *metacache.File
	found, err := c.consult(ctx, began.at, func() (metacache.Source, bool) {
		file = c.cachedFile(node, want)
		return metacache.SourceOf(node.cacheID()), file != nil
	})
	if !found {
		return err != nil, err
	}
	return true, c.deliver(ctx, node, file.Inode, file.Objects, began, want)
}

// lookupCached returns what lookupAtShard would. It takes Client.mu.
func (c *Client) lookupCached(ctx context.Context, at Place, want intent) (elsewhere uint64, done bool, err error) {
	if want.uncached {
		return 0, false, nil
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	began := c.stamp()
	c.prefetch(ctx, at)
	var ino uint64
	found, err := c.consult(ctx, began.at, func() (source metacache.Source, known bool) {
		ino, source, known = c.meta.Name(at.Dir.cacheID(), at.Name)
		return source, known
	})
	if !found {
		return 0, err != nil, err
	}
	if err := c.noteName(at, ino, began); err != nil {
		return 0, true, err
	}
	node := at.Dir.beside(ino)
	source := metacache.SourceOf(node.cacheID())
	if file := c.cachedFile(node, want); file != nil && c.meta.RanSince(source, began.at) {
		return 0, true, c.deliver(ctx, node, file.Inode, file.Objects, began, want)
	}
	if node.IsDir() && node.Snapshot == 0 && !want.pin {
		fresh, err := c.confirmPlaceLocked(ctx, node, began)
		if n := c.inodes[node]; err == nil && fresh == Recent && c.isRecent(n) {
			want.use(n)
			return 0, true, nil
		}
	}
	// One call gives the name and the inode as of one moment, if they are on one shard.
	return ino, node.IsDir() || node.shard() != at.Dir.shard(), nil
}

// prefetch fetches the next page of a directory in which names keep being missed. It gives up Client.mu.
func (c *Client) prefetch(ctx context.Context, at Place) {
	dir := at.Dir.cacheID()
	if _, _, known := c.meta.Name(dir, at.Name); known {
		return
	}
	after, worthAPage := c.meta.NextPage(dir)
	if !worthAPage {
		return
	}
	c.mu.Unlock()
	defer c.mu.Lock()
	_, _, _ = c.fetchPage(ctx, at.Dir, after, defaultListLimit, dir.Snapshot != 0) // The lookup meets any error itself.
}

// wantsListing takes Client.mu.
func (c *Client) wantsListing(dir Node) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.meta.WantsListing(dir.cacheID())
}

// confirmPlace returns how fresh a directory's record must be for its mode and owner to be the
// latest. Under a place lease only its times can be old. It takes Client.mu.
func (c *Client) confirmPlace(ctx context.Context, dir Node) (Freshness, error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.confirmPlaceLocked(ctx, dir, c.stamp())
}

func (c *Client) confirmPlaceLocked(ctx context.Context, dir Node, began stamp) (Freshness, error) {
	var record *pb.Inode
	found, err := c.consult(ctx, began.at, func() (metacache.Source, bool) {
		record = c.meta.Placed(dir.cacheID())
		return dir.shard(), record != nil
	})
	if !found {
		return Latest, err
	}
	c.absorb(c.inode(dir), record, stamp{era: began.era}) // This makes the record no more recent than it is.
	return Recent, nil
}

// listCached takes Client.mu.
func (c *Client) listCached(ctx context.Context, dir Node, after string, limit int, attrs bool) (page Page, done bool, err error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	began, listing := c.stamp(), &pb.ListReply{}
	found, err := c.consult(ctx, began.at, func() (source metacache.Source, known bool) {
		file := c.meta.File(dir.cacheID())
		if file == nil {
			return 0, false
		}
		listing.Dir = file.Inode
		listing.Entries, listing.More, known = c.meta.Listing(dir.cacheID(), after, limit)
		return metacache.SourceOf(dir.cacheID()), known
	})
	if !found {
		return Page{}, err != nil, err
	}
	for i := 0; attrs && i < len(listing.Entries); i++ {
		id := dir.beside(listing.Entries[i].Ino).cacheID()
		if file := c.meta.File(id); file != nil && c.meta.RanSince(metacache.SourceOf(id), began.at) {
			listing.Inodes = append(listing.Inodes, file.Inode)
		}
	}
	page, err = c.pageOf(ctx, dir, listing, began, attrs)
	return page, true, err
}
