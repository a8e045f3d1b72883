package client

import (
	"cmp"
	"context"
	"fmt"
	"os"
	"syscall"

	"golang.org/x/sync/errgroup"

	"github.com/realmfs/realmfs/client/internal/conn"
	"github.com/realmfs/realmfs/internal/realm"
	"github.com/realmfs/realmfs/internal/wire"
	"github.com/realmfs/realmfs/internal/wire/pb"
)

// WarmBytes is how much of a file one call of File.Warm covers.
const WarmBytes = 32 * realm.ObjectSize

// maxWarming bounds the objects that a client has caches fetch at a time, so that other clients' reads wait behind no more.
const maxWarming = 128

// ErrSiteCache means that a site cache could not be warmed.
var ErrSiteCache = fmt.Errorf("%w at a site cache", syscall.EIO)

// fetch reads a range of a version from the site's caches, or else from the stores.
func (c *Client) fetch(ctx context.Context, version *pb.Version, offset, length, least int) ([]byte, error) {
	if data, ok := c.site.Read(ctx, version, offset, length, least); ok {
		return data, nil
	}
	return c.stores.Fetch(ctx, version, offset, length, least)
}

// expectWrites lets a client dial the stores while its open waits for the shard. It takes Client.mu.
func (c *Client) expectWrites(options OpenOptions) {
	if options.has(os.O_WRONLY|os.O_RDWR) && c.stores.DialsAhead() {
		c.mu.Lock()
		defer c.mu.Unlock()
		c.conn.Go(c.stores.DialAhead)
	}
}

// Warm has the site's caches put WarmBytes of the file's committed data on their disks, from an offset
// that is a multiple of that. It returns how many bytes the file has there. None of them comes to this client.
func (f *File) Warm(ctx context.Context, offset uint64) (bytes uint64, err error) {
	if len(f.client.config.SiteCaches) == 0 {
		return 0, fmt.Errorf("the client has no site cache: %w", syscall.ENODEV)
	}
	for range 3 { // A version that the stores lack has most likely just been overwritten.
		if bytes, err = f.client.warm(ctx, f.Node(), offset); !wire.Is(err, pb.Failure_LACKS) {
			break
		}
	}
	return bytes, err
}

func (c *Client) warm(ctx context.Context, file Node, offset uint64) (bytes uint64, err error) {
	objects, err := c.askObjects(ctx, file, offset/realm.ObjectSize, WarmBytes/realm.ObjectSize)
	if err != nil {
		return 0, err
	}
	warming, calls := errgroup.WithContext(ctx)
	for _, object := range objects {
		bytes += uint64(object.Length)
		warming.Go(func() error {
			if err := c.warming.Acquire(calls, 1); err != nil {
				return err
			}
			defer c.warming.Release(1)
			return c.site.Warm(calls, object)
		})
	}
	if err := warming.Wait(); err != nil {
		return 0, cmp.Or(conn.Interrupted(ctx), fmt.Errorf("%w: %w", ErrSiteCache, err))
	}
	return bytes, nil
}
