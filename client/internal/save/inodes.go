package save

import (
	"sync/atomic"

	"github.com/realmfs/realmfs/client/internal/conn"
	"github.com/realmfs/realmfs/client/internal/tree"
	"github.com/realmfs/realmfs/client/internal/writelog"
	"github.com/realmfs/realmfs/internal/wire/pb"
)

// Inode is what the client knows of a node, and what it is doing to it. All its methods but ID need Committer.mu.
type Inode struct {
	tree.Inode
	id tree.ID

	lostMappedWrites   error   // Why a write-back was last refused,
	lostMappedWritesAt uint64  // and the tick of that.
	mappers            []*File // The open handles that a process may have mapped. See MappedBy.
	lent               lentPages

	handles    int
	receivers  int    // The handles that were opened under a reservation.
	writers    int    // The handles that may write.
	fenced     int    // Those that could until a session was lost.
	overtaken  uint64 // Writers that were opened before this position have failed. See overtake.
	onlyRead   bool   // Since it was last finished, it has had only fills under Caller.MayOnlyRead.
	unfinished bool   // It has been made, changed or mapped since it last had no writers. Its shard has a lease or a mark.
	abandoning int    // The calls of File.Abandon that are under way, and one more after leaveUnfinishedLocked.
	unclosedBy *File  // A handle that has changed the present contents, and has not been closed since. It may be nil.
	restarts   uint64 // How often this client has emptied it.

	awaitingGap int // The truncations and punches that have met a write() under way, and are not yet logged.

	keepers       int    // The calls of KeepLeases that keep its lease.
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
	context    atomic.Pointer[pb.Context] // The newest heard of. Staging reads it without Committer.mu.
	changes    writelog.Changes           // Uncommitted, oldest first. Only while the lease is ours.
	locks      fileLocks
	changed    conn.Signal // The lease or the changes have moved on.

	wasFenced bool // One of the fenced handles has been closed.
	contended bool // This client has waited for another's write lease, or another for ours.
}

// NewInode is for the tree.
func NewInode(id tree.ID) *Inode { return &Inode{id: id} }

// ID names the node.
func (n *Inode) ID() tree.ID { return n.id }

// IsLeased reports whether the client has the file's write lease, or is taking it or giving it up.
func (n *Inode) IsLeased() bool { return n.lease.state != unleased }

// HoldsLease reports whether changes to the file can enter the log at once.
func (n *Inode) HoldsLease() bool { return n.lease.state == held }

// HasWriters reports whether any of the client's handles may write the file.
func (n *Inode) HasWriters() bool { return n.writers > 0 }

// The next three make an Inode a tree.HostInode.

func (n *Inode) InUse() bool {
	return n.handles > 0 || n.lease.state != unleased || n.marking != nil || n.abandoning > 0
}
func (n *Inode) HasChanges() bool         { return len(n.changes) > 0 }
func (n *Inode) Changed() <-chan struct{} { return n.changed.Next() }

// Size includes the uncommitted changes.
func (n *Inode) Size() uint64 { return writelog.Size(n) }

// inode returns the entry for a live node. Unless it is in use, it is good only until
// the next call, or until Committer.mu is given up.
func (c *Committer) inode(ino uint64) *Inode { return c.tree.Inode(tree.ID{Ino: ino}) }

func (n *Inode) learnContext(context *pb.Context) (newer bool) {
	newer = context.GetSequence() > n.context.Load().GetSequence()
	if newer {
		n.context.Store(context)
	}
	return newer
}
