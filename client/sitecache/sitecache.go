// Package sitecache is a cache of file data for the mounts at a distant site. It fetches each
// version once, by a client's own code for reading from the stores, and keeps it on a local disk.
//
// A version never changes, so nothing here goes stale, and a crash costs only fetches. A cache has no
// session and no place in the cluster map. It reads only with the permits of the mounts that
// call it, and checks every caller's permit, also for a version that it has. It also passes on
// the metadata of tasks' snapshots, which is sealed, and which it can neither read nor forge (blobs.go). journal/site-cache.md has the reasons.
package sitecache

import (
	"context"
	"fmt"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"github.com/realmfs/realmfs/client/internal/diskcache"
	"github.com/realmfs/realmfs/client/internal/stores"
	"github.com/realmfs/realmfs/internal/process/cache"
	"github.com/realmfs/realmfs/internal/wire"
	"github.com/realmfs/realmfs/internal/wire/warrant"
)

const (
	// memoryBytes holds what has just been read, and what waits for the disk. The kernel's page cache holds more.
	memoryBytes = 256 << 20
	// checkKeyBytes has room for the keys of about 60,000 credentials.
	checkKeyBytes = 32 << 20
)

// Config says where a cache listens, where it keeps data, and where its cluster is.
type Config struct {
	Network wire.Network
	Listen  string
	Metas   []string
	Dir     string // No other user may be able to change it.
	Bytes   int64  // The most that Dir may hold.
	Log     *slog.Logger
}

// Cache is a running cache. It is safe for concurrent use.
type Cache struct {
	ctx    context.Context // Ends with Close.
	cancel context.CancelFunc
	tasks  sync.WaitGroup
	log    *slog.Logger

	router        *wire.Router
	stores        *stores.Pool
	stopListening func()
	poke          chan struct{} // Asks for a heartbeat now.
	era           atomic.Uint64
	heardAt       atomic.Pointer[time.Time] // When the latest heartbeat that was answered was sent.

	disk      *diskcache.Cache
	memory    *cache.Cache[diskcache.Key, []byte]
	checkKeys *cache.Cache[checkKeyName, warrant.CheckKey]
	terms     wire.EditionTerms

	loads, fetches          atomic.Int64 // Those that are under way.
	window                  atomic.Int64
	served, missed, refused atomic.Uint64
}

// Start waits until the cluster answers, and then serves until Close. The context bounds only the wait.
func Start(ctx context.Context, config Config) (*Cache, error) {
	disk, err := diskcache.Open(config.Dir, config.Bytes, config.Log)
	if err != nil {
		return nil, fmt.Errorf("cannot keep a cache in %s: %w", config.Dir, err)
	}
	c := &Cache{
		log: config.Log, disk: disk, poke: make(chan struct{}, 1),
		memory: cache.New[diskcache.Key, []byte](memoryBytes), checkKeys: cache.New[checkKeyName, warrant.CheckKey](checkKeyBytes),
	}
	c.ctx, c.cancel = context.WithCancel(context.WithoutCancel(ctx))
	if err := c.start(ctx, config); err != nil {
		c.Close()
		return nil, err
	}
	return c, nil
}

func (c *Cache) start(ctx context.Context, config Config) (err error) {
	node := wire.NewNode(config.Network)
	c.stores = stores.NewPool(c.ctx, node, c.beatSoon, func() time.Duration { return 0 }, 0)
	c.setWindow(firstWindow)
	if c.router, err = wire.DiscoverWorking(ctx, node, config.Metas); err != nil {
		return err
	}
	// No caller is let in before the cache knows which credentials are revoked.
	if err := c.heartbeat(ctx); err != nil {
		return fmt.Errorf("fetching the cluster map: %w", err)
	}
	c.router.OutwaitStrangers()
	c.tasks.Go(c.keepInTouch)
	c.tasks.Go(c.steerWindow)
	wire.ReadCached.HandleBulk(node, c.serve)
	c.stopListening, err = node.Listen(config.Listen)
	return err
}

// Close stops the cache.
func (c *Cache) Close() {
	if c.stopListening != nil {
		c.stopListening()
	}
	c.cancel()
	c.tasks.Wait()
	c.stores.Wait()
	c.disk.Close()
}

// Counters say what a cache has done since it started.
type Counters struct {
	ServedBytes  uint64 // Sent to mounts.
	FetchedBytes uint64 // Received from the stores.
	Misses       uint64 // Versions that had to be fetched.
	Refused      uint64 // Reads without a permit.
	Fetching     int64  // Versions that are on their way, or wait for the window.
	WindowBytes  int64
	RoundTrip    time.Duration
	Disk         diskcache.Counters
}

// Counters returns the present counts.
func (c *Cache) Counters() Counters {
	return Counters{
		ServedBytes: c.served.Load(), FetchedBytes: c.stores.FetchedBytes.Load(), Misses: c.missed.Load(), Refused: c.refused.Load(),
		Fetching: c.fetches.Load(), WindowBytes: c.window.Load(), RoundTrip: c.router.Node.RoundTrip(), Disk: c.disk.Counters(),
	}
}
