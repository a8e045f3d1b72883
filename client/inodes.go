package client

import (
	"context"
	"maps"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/realmfs/realmfs/client/internal/objectmap"
	"github.com/realmfs/realmfs/client/internal/writelog"
	"github.com/realmfs/realmfs/internal/wire"
	"github.com/realmfs/realmfs/internal/wire/pb"
)

// maxCached bounds the inodes that are not in use, and the names.
const maxCached = 16 << 10

// stamp says when a request was sent. Its answer is at least that new. Ticks
// order requests against the client's own changes, and serve as pin numbers.
type stamp struct {
	tick uint64
	at   time.Time
	era  uint64 // A shard answers only in the era of the request.
	// overlapped is for a commit. See noteAnswer.
	overlapped bool
}

func (c *Client) stamp() stamp {
	c.ticks++
	return stamp{tick: c.ticks, at: time.Now(), era: c.era.Load()}
}

// inode is what the client knows of a node, and what it is doing to it.
type inode struct {
	node Node
	// record is the newest committed state known, and never changes in place. It
	// may be nil unless the inode is open. While there are changes, it stays at
	// the generation on which the first of them builds.
	record  *pb.Inode
	objects objectmap.Map // Of record's generation.
	era     uint64        // Of the record. Generations and revisions are ordered only within one.
	asOf    time.Time
	// inherited and edited are the parts of its version that belong to the inode.
	inherited, edited uint64
	inheritances      uint64 // How often inherited has been set. See Basis.
	// doubted is a tick. An answer to an earlier request may lack something that
	// this client has done or learnt, so it is not cached.
	doubted uint64

	lostStores   error   // Why a write-back was last refused,
	lostStoresAt uint64  // and the tick of that.
	mappers      []*File // The open handles that are known to be some process's. See MappedBy.

	handles    int
	writers    int      // The handles that may write.
	fenced     int      // Those that could until a session was lost.
	overtaken  uint64   // Writers that were opened before this position have failed. See overtake.
	unfinished bool     // It has been made or changed since it last had no writers.
	mark       uint64   // The number of the mark that it has at its shard, or 0.
	quotas     []uint64 // Those that limit its bytes, as of its lease or its last commit.
	untold     bool     // Its last commit's answer had no room for those.
	asking     bool     // For those.
	quotaNews  int      // How many answers have told of those, or left them untold.
	writeBacks int      // How many wait to enter the log.
	lease      lease
	context    atomic.Pointer[pb.Context] // The newest heard of. Staging reads it without Client.mu.
	changes    writelog.Changes           // Uncommitted, oldest first. Only while the lease is ours.
	locks      fileLocks
	changed    signal // The lease or the changes have moved on.
}

// name is a directory entry, and named what it last led to. That is only a hint, which
// spares a call if it is right. No answer depends on it.
type name struct {
	dir  Node
	name string
}

type named struct{ node Node }

func (n *inode) inUse() bool { return n.handles > 0 || n.lease.state != unleased }

func (n *inode) size() uint64 { return writelog.Size(n) }

// inode returns the entry for a node. Unless it is in use, it is good only until
// the next call, or until Client.mu is given up.
func (c *Client) inode(node Node) *inode {
	n := c.inodes[node]
	if n == nil {
		if len(c.inodes) >= max(c.sweepAt, maxCached) {
			c.sweep()
		}
		n = &inode{node: node}
		c.inodes[node] = n
	}
	return n
}

// sweep forgets inodes: those that have expired and then, if need be, any.
func (c *Client) sweep() {
	now := time.Now()
	maps.DeleteFunc(c.inodes, func(_ Node, n *inode) bool { return !n.inUse() && !now.Before(n.expiry()) })
	maps.DeleteFunc(c.inodes, func(_ Node, n *inode) bool { return !n.inUse() && len(c.inodes) > maxCached*3/4 })
	c.inodes, c.sweepAt = repacked(c.inodes), len(c.inodes)+maxCached/4
}

// repacked copies a map. One whose keys keep changing goes on growing, since Go
// splits its parts and never joins them; maps.Clone would keep them as they are.
func repacked[K comparable, V any](m map[K]V) map[K]V {
	fresh := make(map[K]V, len(m))
	maps.Copy(fresh, m)
	return fresh
}

// expiry returns until when the record may be believed without asking the shard or the metadata cache.
func (n *inode) expiry() time.Time { return n.asOf.Add(MaxAge) }

func (c *Client) isRecent(n *inode) bool {
	return n != nil && n.record != nil && time.Now().Before(n.expiry())
}

// doubt makes the next use of an inode ask its shard.
func (c *Client) doubt(n *inode) {
	n.asOf, n.doubted = time.Time{}, c.stamp().tick
}

// absorb takes in a record from a shard. It declines one that is ahead of the
// inode's uncommitted changes, since it cannot tell which of them that includes.
func (c *Client) absorb(n *inode, record *pb.Inode, sent stamp) bool {
	switch known := n.record; {
	case sent.era < n.era:
		return true
	case known == nil || sent.era > n.era || record.Generation > known.Generation:
		if len(n.changes) > 0 {
			return false
		}
		n.record, n.objects, n.era = record, objectmap.Map{Size: record.Size}, sent.era
		n.inherited, n.edited = record.Generation, 0
		n.inheritances++
	case record.Generation == known.Generation && record.Revision >= known.Revision:
		n.record = record
	}
	if sent.tick > n.doubted && sent.at.After(n.asOf) {
		n.asOf = sent.at
	}
	return true
}

// learn is absorb, with Client.mu held, for a caller that must see the record.
// If that is ahead, the answer to a commit is on its way, or the session is over.
func (c *Client) learn(ctx context.Context, tree Node, record *pb.Inode, sent stamp) (*inode, error) {
	if record == nil {
		return nil, syscall.EIO
	}
	for {
		n := c.inode(tree.beside(record.Ino))
		if c.absorb(n, record, sent) {
			return n, nil
		}
		if err := c.await(ctx, n.changed.next()); err != nil {
			return nil, err
		}
	}
}

// loadPage keeps a page of the object map that came with a record.
func (n *inode) loadPage(record *pb.Inode, sent stamp, start uint64, objects []*pb.Object) {
	if sent.era == n.era && record.Generation == n.record.Generation {
		n.objects.Load(start, objects)
	}
}

func (n *inode) learnContext(context *pb.Context) (newer bool) {
	newer = context.GetSequence() > n.context.Load().GetSequence()
	if newer {
		n.context.Store(context)
	}
	return newer
}

func (c *Client) attr(n *inode) Attr {
	r := n.record
	attr := Attr{
		Node: n.node, Mode: r.Mode, UID: r.Uid, GID: r.Gid, Links: r.Links, Rdev: r.Rdev,
		Size: r.Size, Allocated: min(r.Allocated, r.Size), Atime: r.Atime, Mtime: r.Mtime, Ctime: r.Ctime,
		Generation: n.era + r.Generation, Writing: wire.Unfinished(r), Expires: n.expiry(),
		Rewrites: r.Rewrites, ReplacedSize: r.ReplacedSize, version: c.versionOf(n),
	}
	for _, ch := range n.changes {
		attr.Mode = wire.ModeAfter(ch.Drop, attr.Mode, attr.GID)
		attr.Size, attr.Mtime, attr.Ctime, attr.Dirty = ch.Size, ch.Mtime, max(attr.Ctime, ch.Mtime), true
		// An estimate, but never 0 for a file with data, which tools take for a hole.
		attr.Allocated = min(attr.Allocated+ch.Written, ch.Size)
	}
	return attr
}

// remember caches a name, unless its directory has been changed since asking.
func (c *Client) remember(at name, node Node, sent stamp) {
	if dir := c.inodes[Node{Snapshot: at.dir.Snapshot, Ino: at.dir.Ino}]; dir != nil && dir.doubted > sent.tick {
		return
	}
	if len(c.names) >= maxCached {
		maps.DeleteFunc(c.names, func(name, named) bool { return len(c.names) > maxCached*3/4 })
		c.names = repacked(c.names)
	}
	c.names[at] = named{node}
}

// forget drops what a change to a name outdates.
func (c *Client) forget(at name) {
	if to, ok := c.names[at]; ok {
		delete(c.names, at)
		c.doubt(c.inode(to.node))
	}
	c.doubt(c.inode(Node{Ino: at.dir.Ino}))
}

func (p Place) key() name { return name{p.Dir, p.Name} }
