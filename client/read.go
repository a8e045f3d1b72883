package client

import (
	"context"
	"fmt"
	"syscall"

	"github.com/realmfs/realmfs/client/internal/diskcache"
	"github.com/realmfs/realmfs/client/internal/oplog"
	"github.com/realmfs/realmfs/client/internal/stores"
	"github.com/realmfs/realmfs/internal/process/cache"
	"github.com/realmfs/realmfs/internal/realm"
	"github.com/realmfs/realmfs/internal/wire"
	"github.com/realmfs/realmfs/internal/wire/pb"
)

const (
	// A handle that has read streamAfter bytes in a row fetches whole objects, and
	// reads ahead. Others fetch blocks, so that a random read moves little.
	streamAfter = 128 << 10
	blockSize   = wire.ChecksumBlock
	// maxAhead is how many objects one read has on their way.
	maxAhead = 8
	// maxRead keeps the pages that one read needs within what a map can hold.
	maxRead = 4 << 30
)

// readPattern tells streaming from random reads.
type readPattern struct{ next, run uint64 }

// observe returns the length of the run that a read continues. The kernel's own
// read-ahead arrives a little out of order, so large reads need only be near.
func (r *readPattern) observe(offset, length uint64) uint64 {
	near := length >= streamAfter && max(offset, r.next)-min(offset, r.next) <= 2*realm.ObjectSize
	if offset != r.next && !near {
		r.run = 0
	}
	r.next, r.run = offset+length, r.run+length
	return r.run
}

// part is one object's share of a read.
type part struct {
	oplog.View
	base *pb.Object // Nil if no committed byte shows.
}

// readPlan is a read as of one moment. It needs no lock, and no more metadata.
type readPlan struct {
	parts  []part
	length int
	stream bool
	// ahead is the objects to fetch: those of the parts, and then some.
	ahead []*pb.Object
	// siblings is the objects of the small files that are likely to be read next.
	siblings []*pb.Object
}

// ReadAt reads as pread(2) does: it is short only at the end of the file, which is
// no error. It sees this client's writes, and others' commits within MaxAge, or at
// once at the end of the file, after taking a lock, or without read leases. All of
// it is from one state of the file.
func (f *File) ReadAt(ctx context.Context, p []byte, offset int64) (int, error) {
	if offset < 0 {
		return 0, syscall.EINVAL
	}
	p = p[:min(len(p), maxRead)]
	var backoff wire.Backoff
	var absence stores.Absence
	for retry := false; ; retry = true {
		plan, err := f.plan(ctx, uint64(offset), len(p), retry)
		if err != nil {
			return 0, err
		}
		if err = f.client.carryOut(ctx, plan, p); err == nil {
			return plan.length, nil
		}
		// The version may have been replaced and released, so the read starts again.
		if absence.Lasts(err) {
			return 0, fmt.Errorf("reading inode %d: %w: %w", f.Node().Ino, err, syscall.EIO)
		}
		if backoff.Wait(ctx) != nil {
			return 0, interrupted(ctx)
		}
	}
}

// plan takes Client.mu.
func (f *File) plan(ctx context.Context, offset uint64, length int, retry bool) (*readPlan, error) {
	c, n := f.client, f.inode
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.closed {
		return nil, errClosed
	}
	mayGrow := n.node.Snapshot == 0 && n.lease.state != held
	stale := retry || !c.isRecent(n) || c.goesByNoClock(n) || mayGrow && offset >= n.size()
	run := f.reads.observe(offset, uint64(length))
	for index := min(offset, realm.MaxFileSize) / realm.ObjectSize; ; stale = true {
		if f.closed {
			return nil, syscall.EBADF
		}
		if stale {
			// What is cached of a snapshot never expires, so only the shard can tell of its deletion.
			uncached := retry || n.node.Snapshot != 0 && !c.isRecent(n)
			if err := c.refresh(ctx, n, index, uncached); err != nil {
				return nil, err
			}
		}
		plan := &readPlan{length: int(min(uint64(length), max(n.size(), offset)-offset)), stream: run >= streamAfter}
		var known bool
		if index, known = plan.divide(n, offset); known {
			if plan.stream && len(plan.parts) > 0 {
				plan.lookAhead(n, min(2*run, uint64(c.config.CacheBytes)/4)/realm.ObjectSize)
			}
			if offset == 0 {
				plan.siblings = c.smallSiblings(n.node)
			}
			return plan, nil
		}
	}
}

// divide finds the parts of a read, or else the index whose page it lacks.
func (plan *readPlan) divide(n *inode, offset uint64) (missing uint64, known bool) {
	end := offset + uint64(plan.length)
	for index := offset / realm.ObjectSize; plan.length > 0 && index*realm.ObjectSize < end; index++ {
		p := part{View: oplog.View{Index: index, From: oplog.Share(offset, index), To: oplog.Share(end, index)}}
		p.Keep = oplog.Share(n.record.Size, index)
		for _, ch := range n.changes {
			p.Apply(ch.Delta)
		}
		if p.NeedsBase() {
			object, known := n.objects.Get(index)
			if !known {
				return index, false
			}
			if p.Keep = min(p.Keep, int(object.GetLength())); p.NeedsBase() {
				p.base = object
			}
		}
		plan.parts, plan.ahead = append(plan.parts, p), append(plan.ahead, p.base)
	}
	return 0, true
}

func (plan *readPlan) lookAhead(n *inode, objects uint64) {
	last := plan.parts[len(plan.parts)-1].Index
	for i := range min(objects, maxAhead) {
		if object, _ := n.objects.Get(last + 1 + i); object != nil && len(n.changes) == 0 {
			plan.ahead = append(plan.ahead, object)
		}
	}
}

// smallSiblings takes no more than a quarter of the cache.
func (c *Client) smallSiblings(file Node) (small []*pb.Object) {
	room := c.config.CacheBytes / 4
	for _, object := range c.meta.ReadAhead(file.cacheID()) {
		if object.Length <= streamAfter && int64(object.Length) <= room {
			small, room = append(small, object), room-int64(object.Length)
		}
	}
	return small
}

// carryOut runs without Client.mu.
func (c *Client) carryOut(ctx context.Context, plan *readPlan, p []byte) error {
	// The pieces are kept here as well, in case the cache is too small for them.
	pieces := make([]*cachedRange, len(plan.ahead))
	asked := 0
	for _, object := range plan.siblings {
		c.fetch(object, 0, realm.ObjectSize)
	}
	for i, part := range plan.parts {
		for ; plan.stream && asked < min(len(plan.ahead), i+1+maxAhead); asked++ {
			if object := plan.ahead[asked]; object != nil {
				pieces[asked] = c.fetch(object, 0, realm.ObjectSize)
			}
		}
		buffer := p[:part.To-part.From]
		filled := 0
		for part.base != nil && part.From+filled < min(part.To, part.Keep) {
			at := part.From + filled
			piece := pieces[i]
			if piece == nil {
				piece = c.fetchBlock(part.base, at)
			}
			if err := c.receive(ctx, piece.Done); err != nil {
				return err
			}
			if piece.Err != nil {
				return piece.Err
			}
			if at-piece.Key.Offset >= len(piece.Data) {
				return fmt.Errorf("a version is shorter than its object: %w", stores.ErrGone)
			}
			filled += copy(buffer[filled:min(part.To, part.Keep)-part.From], piece.Data[at-piece.Key.Offset:])
		}
		clear(buffer[filled:])
		part.Dirty.CopyTo(buffer, part.From)
		p, pieces[i] = p[len(buffer):], nil
	}
	return nil
}

// rangeKey names a range of a version.
type rangeKey struct {
	Session, Number uint64
	Digest          realm.Digest
	Offset, Length  int
}

type cachedRange = cache.Piece[rangeKey, []byte]

func pieceKey(object *pb.Object, offset, length int) rangeKey {
	v := object.Version
	return rangeKey{Session: v.GetSession(), Number: v.GetNumber(), Digest: wire.DigestOf(v), Offset: offset, Length: length}
}

// fetchBlock returns a piece that holds one byte of an object, and few others
// unless they are cached already.
func (c *Client) fetchBlock(object *pb.Object, at int) *cachedRange {
	if object.Length <= streamAfter || c.cache.Find(pieceKey(object, 0, realm.ObjectSize)) != nil {
		return c.fetch(object, 0, realm.ObjectSize)
	}
	return c.fetch(object, at-at%blockSize, blockSize)
}

// fetch returns a range of a version, which may still be on its way. Others may
// come to wait for it too, so the fetch outlives its caller. It takes Client.mu.
func (c *Client) fetch(object *pb.Object, offset, length int) *cachedRange {
	piece, isNew := c.cache.Claim(pieceKey(object, offset, length))
	c.mu.Lock()
	defer c.mu.Unlock()
	if !isNew {
		c.counters.CacheHits++
		return piece
	}
	c.counters.CacheMisses++
	if !c.spawn(func() {
		data, err := c.load(object, offset, length)
		c.cache.Fill(piece, data, cap(data), err)
	}) {
		c.cache.Fill(piece, nil, 0, errClosed)
	}
	return piece
}

// load gets a range of a version from the cache on disk, or else from the stores.
func (c *Client) load(object *pb.Object, offset, length int) ([]byte, error) {
	v, least := object.Version, min(length, int(object.Length)-offset)
	fromStores := func() ([]byte, error) {
		data, err := c.stores.Read(c.ctx, v, offset, length, least)
		return data, c.stores.GoneIfGivenUp(c.ctx, v, err)
	}
	if c.disk == nil {
		return fromStores()
	}
	key := diskcache.Key{
		Cluster: c.router.Node.Cluster(), Era: c.era.Load(), Session: v.GetSession(), Number: v.GetNumber(), Digest: wire.DigestOf(v),
		Offset: uint32(offset), Length: uint32(length),
	}
	data, found := c.disk.Get(c.ctx, key)
	if found && len(data) >= least {
		return data, nil
	}
	data, err := fromStores()
	if err == nil {
		c.disk.Put(key, data, fromStores)
	}
	return data, err
}
