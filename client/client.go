// Package client reads and writes a realmfs cluster. Client works on inodes, as
// a FUSE layer needs, and FS on paths. Both are safe for concurrent use.
//
// A client owns one session at a time, and with it a log of changes in the order
// of issue. It commits only prefixes of that log, exactly once (R12). Changes whose
// callers all still wait have no order, and go to their shards side by side.
// A write gets its file's lease before it enters the log (R13). If an
// accepted write is ever lost, so is all that follows it, and no change succeeds
// until the loss has been reported (R14), nor while a lost lock is believed held. A handle that was open for writing when
// the session was lost fails from then on. What Sync, Flush, Close or a change to
// the namespace has confirmed survives the client's crash; the rest may not.
//
// Errors are or wrap a syscall.Errno. An outage of the servers makes calls wait,
// not fail. If a call's context ends it returns EINTR, and a change that had
// entered the log may still take effect. The client checks no permissions.
//
// Write, Lock, Task, Origin and a few other types are aliases. 'go doc ./client/internal/save Write' shows the fields of
// the first. The methods of File that only a mount needs are described there too.
//
// # Locks
//
// The write path is in package save, and owns the lock that comes first. Client borrows it, as Client.mu, for the tree with
// its metadata cache, for pins, and to plan a read. The other locks are those of the reader and its caches, the pool of
// stores, the router, each Mirror and the record of the shards' log points. They may be taken with
// Client.mu held, and whoever holds one of them never takes Client.mu. No lock is held while a call
// waits for the network, a timer or a channel.
package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"sync"
	"syscall"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/realmfs/realmfs/client/internal/conn"
	"github.com/realmfs/realmfs/client/internal/diskcache"
	"github.com/realmfs/realmfs/client/internal/editions"
	"github.com/realmfs/realmfs/client/internal/reader"
	"github.com/realmfs/realmfs/client/internal/save"
	"github.com/realmfs/realmfs/client/internal/site"
	"github.com/realmfs/realmfs/client/internal/stores"
	"github.com/realmfs/realmfs/client/internal/tree"
	"github.com/realmfs/realmfs/internal/wire"
	"github.com/realmfs/realmfs/internal/wire/transport"
)

const (
	// DefaultCacheBytes stands in for a CacheBytes of 0.
	DefaultCacheBytes    = 128 << 20
	defaultDirtyBytes    = 64 << 20
	defaultCacheDirBytes = 10 << 30
)

// Config says where the cluster is, and how much memory a client may use.
type Config struct {
	Metas      []string     // Addresses of meta nodes. One that answers is enough.
	Cluster    uint64       // The id of the only cluster to join, or 0 for the one at those addresses.
	Network    wire.Network // Nil for sockets.
	Credential string       // The file with which those use TLS; empty for a cluster without.
	// OwnUserOnly keeps a client without TLS from sending anything to a listener on loopback that is neither root's nor its own user's.
	OwnUserOnly bool
	Name        string // Shown in the list of sessions.
	Host        string // The machine's name, for the stamps of the files that it writes.
	CacheBytes  int64  // For file data that was read; 0 for 128 MiB. Metadata may take half as much again.
	DirtyBytes  int64  // For writes that are not committed yet; 0 for 64 MiB.
	// CacheDir, unless it is empty, is a directory on a local disk that also keeps file data that
	// was read, for this client and for later ones. No other user may be able to change it.
	// It spares a node from fetching its textures again for each task. It is off by default, since it takes room on a disk
	// that the operator must choose. Turn it on where a node's inputs outgrow its memory. See journal/disk-cache.md.
	CacheDir      string
	CacheDirBytes int64 // The most that it may hold; 0 for 10 GiB.
	// SiteCaches are the addresses of the caches through which file data is read (see package sitecache). All
	// clients at a site must spell them alike, in any order. Data then crosses the site's link once, and not once for each
	// client. There are none by default, since near the stores they only add a hop. Name them behind a long or narrow link.
	// See journal/site-cache.md.
	SiteCaches []string
	// ForwardAbove is the size above which a write leaves the client once, and the stores pass
	// it on. A smaller one is sent to all three of its stores. It is 0 for 256 KiB, or up to 1 MiB for a
	// small frame that is being closed, if the link has proved fast enough.
	ForwardAbove int
	// ReadLeases is the operator's word that this machine's clocks run on while it is paused.
	// Without it the client relies on no clock. It spares most calls their round trip, which makes small cached reads
	// about eight times as fast. It is off by default, since a hypervisor can hide a pause, and reads would then be
	// stale. Turn it on only on bare metal. See journal/read-leases.md and journal/one-round-trip.md.
	ReadLeases bool
	// NoReadLeases makes the client rely on no clock, whatever ReadLeases says. Every call then asks a shard.
	NoReadLeases bool
	// AlwaysKeepLeases is for simulations. The client keeps its read leases through all its changes, and not only through long runs of them.
	AlwaysKeepLeases bool
	// ClockRate is for simulations, whose nodes all share one clock. The client times its
	// read leases as if its own ran at this rate. 0 means 1.
	ClockRate float64
	// OnSession, if set, is given the key of each new session before that is used.
	OnSession func(SessionKey)
	Log       *slog.Logger // Nil for none.
}

// Client is a connection to a cluster.
type Client struct {
	config  Config
	ctx     context.Context // Ends when the client stops.
	conn    *conn.Conn
	sockets *transport.Network // Set if the client made its own network.
	router  *wire.Router
	stores  *stores.Pool
	disk    *diskcache.Cache // The reader closes it. Nil for none.
	reader  *reader.Reader

	committer *save.Committer // The write path.

	editions *editions.Reader

	site    *site.Caches
	warming *semaphore.Weighted // See maxWarming.
	asides  asides

	// mu is the committer's lock, which the tree needs too. It also guards the fields below.
	// A method whose name ends in Locked expects it held. Such a method keeps it throughout,
	// unless it takes a context: that one may wait, and gives mu up meanwhile.
	mu       *sync.Mutex
	tree     *tree.Tree[*inode]
	pins     pins
	shortCut shortCut
}

// Connect finds the cluster and opens a session. The context bounds only that.
func Connect(ctx context.Context, config Config) (*Client, error) {
	return connect(ctx, config, beginning{openDisk: diskcache.Open}, func(c *Client) error {
		err := c.committer.OpenFirstSession(ctx)
		c.asides.firstEra = c.Era()
		return err
	})
}

// beginning is what differs between a new client and one that takes over.
type beginning struct {
	identity transport.Identity
	openDisk func(string, int64, *slog.Logger) (*diskcache.Cache, error)
}

// connect calls a function that gives the client its session, once it has found the cluster.
func connect(ctx context.Context, config Config, how beginning, getSession func(*Client) error) (*Client, error) {
	if config.CacheBytes < 0 || config.DirtyBytes < 0 {
		return nil, fmt.Errorf("a client's memory limits cannot be negative: %w", syscall.EINVAL)
	}
	config.CacheBytes = cmp.Or(config.CacheBytes, DefaultCacheBytes)
	config.DirtyBytes = cmp.Or(config.DirtyBytes, defaultDirtyBytes)
	config.Log = cmp.Or(config.Log, slog.New(slog.DiscardHandler))
	if config.NoReadLeases = !config.takesReadLeases(); config.NoReadLeases {
		config.Log.Info("relying on no clock, so every call in the live tree asks a server; see --read-leases")
	}
	c := &Client{config: config, pins: pins{bySequence: map[uint64]*heldPin{}}}
	c.tree = newTree(c)
	if config.Network == nil {
		var err error
		if c.sockets, err = transport.Reopen(config.Credential, how.identity); err != nil {
			return nil, err
		}
		c.sockets.OwnUserOnly = config.OwnUserOnly
		config.Network = c.sockets
	}
	c.conn = conn.New(ctx)
	c.ctx = c.conn.Context()
	node := wire.NewNode(config.Network)
	node.ReadInBackground(c.TrustsClocks())
	c.stores = stores.NewPool(c.ctx, node, func() { c.committer.BeatSoon() }, func() time.Duration { return c.router.Launching() }, config.ForwardAbove)
	c.site, c.warming = site.New(node, config.SiteCaches, config.Log), semaphore.NewWeighted(maxWarming)
	c.committer = save.New(c.saveConfig(), c.conn, c.stores, c.tree)
	c.mu = c.committer.Mutex()
	if err := c.start(ctx, node, how, getSession); err != nil {
		return nil, errors.Join(err, c.stop())
	}
	return c, nil
}

func (c *Client) saveConfig() save.Config {
	config := save.Config{
		Name: c.config.Name, Host: c.config.Host, DirtyBytes: c.config.DirtyBytes, TrustsClocks: c.TrustsClocks(),
		Site: c.site, UsesSite: len(c.config.SiteCaches) > 0, Log: c.config.Log,
	}
	if tell := c.config.OnSession; tell != nil {
		config.OnSession = func(session uint64, pass []byte) { tell(SessionKey{c.Cluster(), session, pass}) }
	}
	return config
}

func (c *Client) start(ctx context.Context, node *wire.Node, how beginning, getSession func(*Client) error) (err error) {
	reading := reader.Config{
		Count: c.committer.CountRead, Fetch: c.fetch, MemoryBytes: c.config.CacheBytes, Cluster: node.Cluster, Era: c.conn.Era}
	if c.config.CacheDir != "" {
		reading.Disk, err = how.openDisk(c.config.CacheDir, cmp.Or(c.config.CacheDirBytes, defaultCacheDirBytes), c.config.Log)
		if err != nil {
			return fmt.Errorf("cannot keep a cache in %s: %w", c.config.CacheDir, err)
		}
	}
	c.disk, c.reader = reading.Disk, reader.New(c.ctx, reading)
	c.editions = editions.New(editionsHost{c})
	node.SetCluster(c.config.Cluster)
	if c.router, err = wire.DiscoverWorking(ctx, node, c.config.Metas); err != nil {
		return err
	}
	c.conn.Router = c.router
	if len(c.config.SiteCaches) > 0 {
		c.conn.Go(func() { c.site.Watch(c.ctx) })
	}
	if err := c.committer.FetchMap(ctx); err != nil {
		return fmt.Errorf("fetching the cluster map: %w", err)
	}
	if err := c.router.CheckClientLevel(ctx); err != nil {
		return err
	}
	return getSession(c)
}

// Close commits the log, ends the session and stops the client. Once the context
// has ended it only stops, as a crash would.
func (c *Client) Close(ctx context.Context) error { return c.close(ctx, ctx) }

// CloseWithin is Close, but gives up what it cannot commit in the given time.
// It ends the session all the same, so that nobody waits for its leases and locks.
func (c *Client) CloseWithin(ctx context.Context, flush time.Duration) error {
	flushing, cancel := context.WithTimeout(ctx, flush)
	defer cancel()
	return c.close(ctx, flushing)
}

func (c *Client) close(ctx, flushing context.Context) error {
	isFirst, err := c.committer.Close(ctx, flushing)
	if !isFirst {
		return nil
	}
	return errors.Join(err, c.stop())
}

func (c *Client) stop() error {
	c.mu.Lock()
	c.conn.Cancel()
	c.mu.Unlock()
	c.conn.Wait()
	if c.reader != nil {
		c.reader.Close()
	}
	c.stores.Wait()
	if c.sockets != nil {
		return c.sockets.Close()
	}
	return nil
}

// Sync commits everything that is in the log. It also reports the loss of what an interrupted File.Close had left there.
func (c *Client) Sync(ctx context.Context) error { return c.committer.Sync(ctx) }

// Session returns the id of the latest session.
func (c *Client) Session() uint64 {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.committer.SessionLocked().ID()
}

// Era names the latest recovery that the client has heard of. It is 0 if there has been none.
func (c *Client) Era() uint64 { return c.conn.Era() }

// Space is the room for file data, after replication.
type Space struct {
	FreeBytes, CapacityBytes uint64
	FreeFiles, CapacityFiles uint64 // 0 unless a quota limits them.
}

// StatFS returns the cluster's space as of the last heartbeat that gave it. If none has, it waits a little.
func (c *Client) StatFS(ctx context.Context) (Space, error) {
	space, err := c.committer.Space(ctx)
	return Space{FreeBytes: space.FreeBytes, CapacityBytes: space.CapacityBytes}, err
}

// Counters say what a client has done since it connected.
type Counters struct {
	Commits             uint64 `json:"commits"`
	Steps               uint64 `json:"steps"`
	CrossShardSteps     uint64 `json:"cross_shard_steps"` // Of writes.
	StagedObjects       uint64 `json:"staged_objects"`
	StagedBytes         uint64 `json:"staged_bytes"` // One copy counted.
	Restaged            uint64 `json:"restaged"`     // Objects whose holders no longer counted.
	MovedWrites         uint64 `json:"moved_writes"` // Tried again under a new version number.
	FetchedBytes        uint64 `json:"fetched_bytes"`
	CacheHits           uint64 `json:"cache_hits"`
	CacheMisses         uint64 `json:"cache_misses"`
	HedgedReads         uint64 `json:"hedged_reads"`
	MetaReads           uint64 `json:"meta_reads"`
	EarlyLookups        uint64 `json:"early_lookups,omitempty"` // Those of MetaReads that were sent beside a renewal.
	Recalls             uint64 `json:"recalls"`
	ContextPushes       uint64 `json:"context_pushes"`
	LastPushUnixNano    int64  `json:"last_push_unix_nano"` // When the newest of those came.
	SessionsLost        uint64 `json:"sessions_lost"`
	DirtyBytes          int64  `json:"dirty_bytes"`
	CachedBytes         int64  `json:"cached_bytes"`
	CachedMetadataBytes int64  `json:"cached_metadata_bytes"`
	KernelInodes        int    `json:"kernel_inodes"` // Only a mount knows this.
	Stuck               bool   `json:"stuck"`         // Changes are refused until a loss is reported.

	DiskCache diskcache.Counters `json:"disk_cache"`

	SiteCaches   int    `json:"site_caches"`
	SiteBytes    uint64 `json:"site_bytes"`    // Read from those.
	SiteBypassed uint64 `json:"site_bypassed"` // Reads that went to the stores, because none of those worked.

	// Calls has every call to a server, by method.
	Calls map[string]uint64 `json:"calls"`
}

// Counters returns the present counts.
func (c *Client) Counters() Counters {
	c.mu.Lock()
	defer c.mu.Unlock()
	saves, pool := c.committer.CountersLocked(), c.stores
	counters := Counters{
		Commits: saves.Commits, Steps: saves.Steps, CrossShardSteps: saves.CrossShardSteps, Restaged: saves.Restaged,
		MetaReads: saves.MetaReads, Recalls: saves.Recalls, ContextPushes: saves.ContextPushes, LastPushUnixNano: saves.LastPushUnixNano,
		SessionsLost: saves.SessionsLost, DirtyBytes: saves.DirtyBytes, Stuck: saves.Stuck,
	}
	counters.StagedObjects, counters.StagedBytes = pool.StagedObjects.Load(), pool.StagedBytes.Load()
	counters.MovedWrites, counters.HedgedReads = pool.Moved.Load(), pool.Hedged.Load()
	counters.FetchedBytes, counters.CachedMetadataBytes = pool.FetchedBytes.Load(), c.tree.Cache().Bytes()
	counters.SiteCaches, counters.SiteBytes, counters.SiteBypassed = len(c.config.SiteCaches), c.site.ReadBytes.Load(), c.site.Bypassed.Load()
	caches := c.reader.Counters()
	counters.CacheHits, counters.CacheMisses = caches.Hits, caches.Misses
	counters.CachedBytes, counters.DiskCache = caches.MemoryBytes, caches.Disk
	counters.EarlyLookups = c.tree.EarlyLookups
	counters.Calls = c.router.Node.Sent.ByName()
	return counters
}
