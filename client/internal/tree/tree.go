// Package tree is a client's view of the directory tree. It answers stats, lookups and listings from
// the metadata cache where a read lease allows that (R17), and otherwise asks the shards. Table
// holds the newest record that is known of each inode, and Tree adds the reads and their leases.
// Nothing here survives a crash.
//
// Like a write log, a Tree runs under its host's lock, which every caller must hold. A method that
// takes a context may wait, and the host gives up the lock meanwhile. A separate lock would not do:
// a file that is found under a lease must be open before a recall of that lease is acknowledged,
// and a record must change together with the uncommitted writes that build on it.
package tree

import (
	"context"
	"time"

	"github.com/realmfs/realmfs/client/internal/metacache"
	"github.com/realmfs/realmfs/internal/realm"
	"github.com/realmfs/realmfs/internal/wire/pb"
)

// Host does a Tree's I/O and its waiting. It is called with the lock held, and gives that up
// during each method that takes a context.
type Host interface {
	// These read from a shard, with a request that is built around the host's header. With pin,
	// the shard keeps what is found until Finish, which must follow each success.
	Stat(ctx context.Context, id ID, pin bool, build func(*pb.Header) *pb.StatRequest) (*pb.StatReply, Query, error)
	Lookup(ctx context.Context, dir ID, pin bool, build func(*pb.Header) *pb.LookupRequest) (*pb.LookupReply, Query, error)
	List(ctx context.Context, dir ID, build func(*pb.Header) *pb.ListRequest) (*pb.ListReply, Query, error)
	Subtree(ctx context.Context, first ID, build func(*pb.Header) *pb.SubtreeRequest) (*pb.SubtreeReply, Query, error)
	// StatAfresh is Stat that the shard itself must answer. For the others, that holds only in the live tree.
	StatAfresh(ctx context.Context, id ID, pin bool, build func(*pb.Header) *pb.StatRequest) (*pb.StatReply, Query, error)
	Renew(ctx context.Context, shard realm.Shard) (*pb.Leases, Query, error)
	Finish(Query)
	// RenewAtOnce renews leases that have no term at those shards that answer promptly, and calls a function for each.
	RenewAtOnce(ctx context.Context, shards []realm.Shard, renewed func(*pb.Leases, Query))

	// LooksUpCheaply reports whether a lookup in a directory of a snapshot is quick, and spares the shard if other clients have made it.
	LooksUpCheaply(dir ID) bool

	// Await waits until a channel is closed.
	Await(ctx context.Context, event <-chan struct{}) error
	// Pause calls a function that sleeps, and fails if the context has ended.
	Pause(ctx context.Context, sleep func(context.Context) error) error
	// Go starts a task that runs with the lock held, unless the host has stopped.
	Go(task func(context.Context))
	// Err is nil until the host is closed.
	Err() error
}

// Config says what a Tree may cache.
type Config struct {
	AlwaysKeepLeases bool // Even through changes that are no run.

	CacheBytes int64
	Term       time.Duration // How long leases may be used after a read at their shard. For 0, see Walk.
}

// Tree reads the metadata of the live tree and of snapshots. I is the host's type of inode.
type Tree[I HostInode] struct {
	*Table[I]
	subtrees subtrees

	host      Host
	config    Config
	cache     *metacache.Cache
	renewals  map[realm.Shard][]*renewal // Under way, oldest first.
	crossings map[ID][]crossing
	refused   map[realm.Shard]time.Time // When each last refused a term.
	early     int                       // How many early lookups are under way.
	ownNames  ownNames

	// EarlyLookups counts those that have been sent beside a renewal.
	EarlyLookups uint64
}

// New returns an empty Tree.
func New[I HostInode](host Host, config Config, newInode func(ID) I) *Tree[I] {
	t := &Tree[I]{Table: NewTable(newInode), host: host, config: config, renewals: map[realm.Shard][]*renewal{}, crossings: map[ID][]crossing{}}
	t.ResetCache()
	t.subtrees = newSubtrees()
	return t
}

// Cache returns the present metadata cache.
func (t *Tree[I]) Cache() *metacache.Cache { return t.cache }

// SetCacheBytes changes how much that and later ones may hold.
func (t *Tree[I]) SetCacheBytes(limit int64) {
	t.config.CacheBytes = limit
	t.cache.SetLimit(limit)
}

// ResetCache replaces the metadata cache, at the end of a session or an era. Answers that are still
// on their way fill only the old one.
func (t *Tree[I]) ResetCache() {
	t.cache, t.refused = metacache.New(t.config.CacheBytes, t.config.Term), map[realm.Shard]time.Time{}
}

// Query is one read of a shard's records.
type Query struct {
	Stamp
	Shard     realm.Shard
	InSession bool // The host sets this if the read may pin or lease what it finds.
	Termless  bool // And this if its claim asks for no term.

	snapshot uint64
	cache    *metacache.Cache // As it was when the query was sent.
}

// NewQuery is for the host, which calls it just before it sends a read about an inode.
func (t *Tree[I]) NewQuery(id ID) Query {
	return Query{Stamp: t.Stamp(), Shard: id.Shard(), snapshot: id.Snapshot, cache: t.cache}
}
