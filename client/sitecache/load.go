package sitecache

import (
	"bytes"
	"context"
	"slices"
	"syscall"

	"github.com/realmfs/realmfs/client/internal/diskcache"
	"github.com/realmfs/realmfs/internal/process/cache"
	"github.com/realmfs/realmfs/internal/wire"
	"github.com/realmfs/realmfs/internal/wire/pb"
)

// maxLoads bounds the ranges that wait for the disk or the link. Callers beyond it are turned away, and try again.
const maxLoads = 1 << 14

// source is what it takes to fetch a version.
type source struct {
	version *pb.Version
	reader  uint64 // The credential for which its permit was made.
	size    int    // See pb.ReadCachedRequest.

	blob *pb.BlobRequest // In place of those, for a blob or a pointer.
}

// keyOf returns the key of a whole version.
func (c *Cache) keyOf(v *pb.Version) diskcache.Key {
	return diskcache.Key{
		Cluster: c.router.Node.Cluster(), Era: c.era.Load(), Session: v.Session, Number: v.Number, Digest: wire.DigestOf(v),
	}.Whole()
}

// attestationBit is in the session of an attestation's key, and in that of no version.
const attestationBit = 1 << 63

func (c *Cache) attestationKey(v *pb.Version) diskcache.Key {
	key := c.keyOf(v)
	key.Session |= attestationBit
	return key
}

// read returns a range, which is short only where the version ends.
func (c *Cache) read(ctx context.Context, from source, offset, length uint32) ([]byte, error) {
	key := c.keyOf(from.version)
	if first := offset - offset%wire.ChecksumBlock; offset+length <= first+wire.ChecksumBlock && c.memory.Find(key) == nil {
		key.Offset, key.Length = first, wire.ChecksumBlock // A random read takes only its block from the disk.
	}
	data, err := c.get(ctx, from, key)
	return cut(data, offset-key.Offset, length), err
}

// warm returns once a whole version or its attestation is on the disk.
func (c *Cache) warm(ctx context.Context, from source, key diskcache.Key) error {
	data, err := c.get(ctx, from, key)
	if err != nil {
		return err
	}
	if err := c.disk.Keep(ctx, key, data); err != nil {
		return wire.Denied(syscall.EIO, "its disk keeps nothing: %v", err)
	}
	return nil
}

func cut(data []byte, offset, length uint32) []byte {
	data = data[min(int(offset), len(data)):]
	return slices.Clip(data[:min(int(length), len(data))])
}

// get returns a whole version, one of its blocks, or its attestation. However many callers want it, it is loaded once.
func (c *Cache) get(ctx context.Context, from source, key diskcache.Key) ([]byte, error) {
	return await(ctx, c.begin(from, key))
}

// begin starts a load, unless that has been done.
func (c *Cache) begin(from source, key diskcache.Key) *cache.Piece[diskcache.Key, []byte] {
	piece, isNew := c.memory.Claim(key)
	if isNew && c.loads.Load() >= maxLoads {
		c.memory.Fill(piece, nil, 0, wire.ErrOverloaded)
	} else if isNew {
		c.loads.Add(1)
		c.tasks.Go(func() {
			defer c.loads.Add(-1)
			data, err := c.load(from, key)
			c.memory.Fill(piece, data, cap(data), err)
		})
	}
	return piece
}

// load fetches the whole version even for one block, since other mounts will want the others.
func (c *Cache) load(from source, key diskcache.Key) ([]byte, error) {
	if from.blob != nil {
		return c.loadBlob(from.blob, key)
	}
	if data, found := c.disk.Get(c.ctx, key); found {
		return data, nil
	}
	if key != key.Whole() {
		data, err := c.get(c.ctx, from, key.Whole())
		return bytes.Clone(cut(data, key.Offset, key.Length)), err
	}
	data, err := c.fetch(from, key)
	if err == nil {
		c.disk.Put(key, data, nil)
	}
	return data, err
}

func (c *Cache) fetch(from source, key diskcache.Key) ([]byte, error) {
	if key.Session&attestationBit != 0 {
		return c.stores.AttestationFor(c.ctx, from.reader, from.version)
	}
	c.missed.Add(1)
	c.fetches.Add(1)
	defer c.fetches.Add(-1)
	return c.stores.ReadFor(c.ctx, from.reader, from.version, from.size)
}
