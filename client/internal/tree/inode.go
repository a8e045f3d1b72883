package tree

import (
	"time"

	"github.com/realmfs/realmfs/client/internal/metacache"
	"github.com/realmfs/realmfs/client/internal/objectmap"
	"github.com/realmfs/realmfs/internal/wire/pb"
)

// MaxAge is how long a record counts as recent.
const MaxAge = time.Second

// ID names an inode in the live tree or in a snapshot.
type ID = metacache.ID

// HostInode is a pointer to a struct that embeds Inode, and adds what the host is doing to the file.
type HostInode interface {
	// InUse reports whether the inode must stay in the table, with its object map.
	InUse() bool
	// HasChanges reports whether uncommitted writes build on the record.
	HasChanges() bool
	// Changed returns a channel that is closed when those may have moved on.
	Changed() <-chan struct{}

	committed() *Inode
}

// Inode is the newest committed state that a client knows of an inode.
type Inode struct {
	Objects objectmap.Map // Of the record's generation.

	record *pb.Inode
	era    uint64    // Of the record. Generations and revisions are ordered only within one.
	asOf   time.Time // The record was the latest at this time or after it.
	// doubted is a tick. An answer to an earlier request may lack something that
	// this client has done or learnt, so it does not make the record recent.
	doubted uint64

	inherited, edited uint64 // See Version.
	inheritances      uint64
}

func (n *Inode) committed() *Inode { return n }

// Record never changes in place. It may be nil unless the inode is open. While there are
// uncommitted writes, it stays at the generation on which the first of them builds.
func (n *Inode) Record() *pb.Inode { return n.record }

// Advance sets the record that the client's own commit has made.
func (n *Inode) Advance(record *pb.Inode) { n.record = record }

// Expiry returns until when the record may be believed without asking the shard or the metadata cache.
func (n *Inode) Expiry() time.Time { return n.asOf.Add(MaxAge) }

// IsRecent reports whether there is a record that has not expired.
func (n *Inode) IsRecent() bool { return n.record != nil && time.Now().Before(n.Expiry()) }

// Version returns the record's era, the newest generation that the client has learnt from a shard
// and not made itself, and the tick of the client's latest write since then, or 0.
func (n *Inode) Version() (era, generation, edit uint64) { return n.era, n.inherited, n.edited }

// Inheritances returns how often the client has learnt of a generation that it did not make.
func (n *Inode) Inheritances() uint64 { return n.inheritances }

// LoadPage keeps a page of the object map that came with a record.
func (n *Inode) LoadPage(record *pb.Inode, sent Stamp, start uint64, objects []*pb.Object) {
	if sent.Era == n.era && record.Generation == n.record.Generation {
		n.Objects.Load(start, objects)
	}
}
