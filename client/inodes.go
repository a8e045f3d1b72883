package client

import (
	"sync/atomic"

	"github.com/realmfs/realmfs/client/internal/tree"
	"github.com/realmfs/realmfs/client/internal/writelog"
	"github.com/realmfs/realmfs/internal/wire"
	"github.com/realmfs/realmfs/internal/wire/pb"
)

// inode is what the client knows of a node, and what it is doing to it.
type inode struct {
	tree.Inode
	node Node

	lostMappedWrites   error   // Why a write-back was last refused,
	lostMappedWritesAt uint64  // and the tick of that.
	mappers            []*File // The open handles that a process may have mapped. See MappedBy.
	lent               lentPages

	handles    int
	receivers  int    // The handles that were opened under a reservation.
	writers    int    // The handles that may write.
	fenced     int    // Those that could until a session was lost.
	overtaken  uint64 // Writers that were opened before this position have failed. See overtake.
	unfinished bool   // It has been made, changed or mapped since it last had no writers. Its shard has a lease or a mark.
	abandoning int    // The calls of File.Abandon that are under way, and one more after leaveUnfinishedLocked.
	unclosed   bool   // No writer has called close(2) since this client's last change.
	restarts   uint64 // How often this client has emptied it.

	writtenBackAt uint64 // The tick of its latest write-back.

	marking    *error   // Where the request for a mark that is under way leaves its error.
	mark       uint64   // The number of the mark that it has at its shard, or 0.
	quotas     []uint64 // Those that limit its bytes, as of its lease or its last commit.
	untold     bool     // Its last commit's answer had no room for those.
	toldSize   uint64   // Its size when it was last told of those.
	asking     bool     // For those.
	quotaNews  int      // How many answers have told of those, or left them untold.
	writeBacks int      // How many wait to enter the log.
	lease      lease
	context    atomic.Pointer[pb.Context] // The newest heard of. Staging reads it without Client.mu.
	changes    writelog.Changes           // Uncommitted, oldest first. Only while the lease is ours.
	locks      fileLocks
	changed    signal // The lease or the changes have moved on.

	wasFenced bool // One of the fenced handles has been closed.
	contended bool // This client has waited for another's write lease, or another for ours.
}

// An inode is a tree.HostInode.

func (n *inode) InUse() bool {
	return n.handles > 0 || n.lease.state != unleased || n.marking != nil || n.abandoning > 0
}
func (n *inode) HasChanges() bool         { return len(n.changes) > 0 }
func (n *inode) Changed() <-chan struct{} { return n.changed.next() }

func (n *inode) size() uint64 { return writelog.Size(n) }

// inode returns the entry for a node. Unless it is in use, it is good only until
// the next call, or until Client.mu is given up.
func (c *Client) inode(node Node) *inode { return c.tree.Inode(node.id()) }

func (n *inode) learnContext(context *pb.Context) (newer bool) {
	newer = context.GetSequence() > n.context.Load().GetSequence()
	if newer {
		n.context.Store(context)
	}
	return newer
}

func (c *Client) attr(n *inode) Attr {
	r, version := n.Record(), c.versionOf(n)
	attr := Attr{
		Node: n.node, Mode: r.Mode, UID: r.Uid, GID: r.Gid, Links: r.Links, Rdev: r.Rdev,
		Size: r.Size, Allocated: min(r.Allocated, r.Size), Atime: r.Atime, Mtime: r.Mtime, Ctime: r.Ctime,
		Generation: version.era + r.Generation, Writing: c.isUnfinished(n), Expires: n.Expiry(),
		ACL: ACL(r.AccessAcl), version: version,
		Rewrites: r.Rewrites, ReplacedSize: r.ReplacedSize, WrittenIndex: r.WrittenIndex, removals: Removals{r.Removals, r.RemovedIndex, r.RemovedTime, r.PreviousMtime, r.EarlierSize},
		amendments: Amendments{r.WrittenMtime, r.Patches, r.UnpatchedSize, r.PatchedIndex},
	}
	for _, ch := range n.changes {
		attr.Mode = wire.ModeAfter(ch.Drop, attr.Mode, attr.GID)
		attr.Size, attr.Mtime, attr.Ctime, attr.Dirty = ch.Size, ch.Mtime, wire.CtimeAfter(attr.Ctime, ch.Mtime), true
		// An estimate, but never 0 for a file with data, which tools take for a hole.
		attr.Allocated = min(attr.Allocated+ch.Written, ch.Size)
	}
	return attr
}
