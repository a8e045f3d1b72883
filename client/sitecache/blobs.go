package sitecache

import (
	"context"

	"github.com/realmfs/realmfs/client/internal/diskcache"
	"github.com/realmfs/realmfs/internal/wire"
	"github.com/realmfs/realmfs/internal/wire/pb"
	"github.com/realmfs/realmfs/internal/wire/warrant"
)

// readBlob returns a blob of metadata, or a pointer to one. It needs no permit, since only
// a key from a shard opens either. The fetch waits for no window: a task waits for it, and it is small beside a scene.
func (c *Cache) readBlob(ctx context.Context, request *pb.BlobRequest) ([]byte, error) {
	if err := wire.CheckBlobRequest(ctx, request); err != nil {
		return nil, err
	}
	piece := c.begin(source{blob: request}, diskcache.BlobKey(warrant.NameOf(request)))
	if len(request.Name) == 0 { // A mount needs a pointer for every blob.
		start := func(renew func(context.Context)) { c.tasks.Go(func() { renew(c.ctx) }) }
		if err := c.terms.Await(ctx, c.router, request.Edition, start); err != nil {
			return nil, err
		}
	}
	return await(ctx, piece)
}

// loadBlob keeps pointers only in memory, since each is of use for minutes.
func (c *Cache) loadBlob(request *pb.BlobRequest, key diskcache.Key) ([]byte, error) {
	if len(request.Name) == 0 {
		return c.stores.ReadBlob(c.ctx, request)
	} else if blob, found := c.disk.Get(c.ctx, key); found {
		return blob, nil
	}
	blob, err := c.stores.ReadBlob(c.ctx, request)
	if err == nil {
		c.disk.PutBlob(key, blob)
	}
	return blob, err
}
