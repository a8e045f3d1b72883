package client

import (
	"syscall"
	"time"

	"github.com/realmfs/realmfs/client/internal/save"
	"github.com/realmfs/realmfs/client/internal/tree"
	"github.com/realmfs/realmfs/internal/realm"
	"github.com/realmfs/realmfs/internal/wire"
	"github.com/realmfs/realmfs/internal/wire/pb"
)

// Node names an inode in the live tree (Snapshot 0) or in a snapshot. A call on a
// node of a deleted snapshot gives ESTALE, unless the answer is still cached.
// The Nodes that clients give for one inode are equal.
type Node struct {
	Snapshot uint64
	Ino      uint64
	// SnapDir marks the .snap of the live directory Ino. Snapshots have none.
	SnapDir bool
	// ByTime, with SnapDir, marks .snap/_by-time, where the same snapshots are named by their times.
	ByTime bool `json:",omitzero"`
	// Tag tells a live inode from another that has got its number after the cluster has lost the first. A call on
	// the lost one gives ESTALE. A Node that is made without it means whatever has the number, and Stat gives the whole one.
	Tag uint64 `json:",omitzero"`
}

// Root is the top directory.
var Root = Node{Ino: uint64(realm.Root)}

// IsDir reports whether the node is a directory.
func (n Node) IsDir() bool { return realm.Ino(n.Ino).IsDir() }

// ReadOnly reports whether the node is in a snapshot, or is a .snap.
func (n Node) ReadOnly() bool { return n.Snapshot != 0 || n.SnapDir }

// Live returns the node itself in the live tree, or the directory of a .snap.
func (n Node) Live() Node { return Node{Ino: n.Ino, Tag: n.tag()} }

func (n Node) shard() realm.Shard { return realm.Ino(n.Ino).Shard() }

func (n Node) id() tree.ID { return tree.ID{Snapshot: n.Snapshot, Ino: n.Ino} }

// numbered returns a Node without a tag.
func numbered(id tree.ID) Node { return Node{Snapshot: id.Snapshot, Ino: id.Ino} }

// beside returns another inode of the same tree, without its tag.
func (n Node) beside(ino uint64) Node { return Node{Snapshot: n.Snapshot, Ino: ino} }

// Place is a name in a directory.
type Place struct {
	Dir  Node
	Name string
}

func (p Place) encode() *pb.Place { return &pb.Place{Dir: p.Dir.Ino, Name: []byte(p.Name)} }

func (p Place) key() tree.Name { return tree.Name{Dir: p.Dir.id(), Name: p.Name} }

// Freshness says how old an answer may be.
type Freshness bool

const (
	// Latest is true at some moment of the call. It asks the shard, unless a read lease covers the answer.
	Latest Freshness = false
	// Recent may be up to MaxAge behind.
	Recent Freshness = true

	// MaxAge is how far cached attributes, and open files, may lag. It is one second.
	MaxAge = tree.MaxAge
)

// Attr describes a node, with this client's uncommitted writes.
type Attr struct {
	Node                        Node
	Mode, UID, GID, Links, Rdev uint32 // Mode is as in stat(2).
	Size, Allocated             uint64
	Atime, Mtime, Ctime         int64 // In nanoseconds since 1970.
	// ACL is the access ACL, if there is one. Its entries that repeat the mode are blank. See [Client.ACLs].
	ACL ACL
	// Generation names the committed contents. Unless Dirty is set, the same
	// inode and generation mean the same bytes.
	Generation uint64
	Dirty      bool
	// Writing means that some client has made or changed the file, and has yet to close it.
	Writing bool
	// Expires is until when the caller may cache it.
	Expires time.Time

	version    save.Version // For a Mirror.
	history    History
	abandoned  bool
	provenance Provenance
	rolledBack uint64
}

// Abandoned reports whether a writer died, was cut off or was refused a change before it had closed
// the file, and nobody has rewritten that since. Writing is then set too.
func (a Attr) Abandoned() bool { return a.abandoned }

// History tells when the newest finished contents were written that a name has lost, and whether its file has been patched.
type History = wire.History

// History covers what has been committed.
func (a Attr) History() History { return a.history }

// IsDir reports whether the node is a directory.
func (a Attr) IsDir() bool { return a.Node.IsDir() }

// checkRegular returns why the node cannot be opened as a file, or nil.
func (a Attr) checkRegular() error {
	switch a.Mode & syscall.S_IFMT {
	case syscall.S_IFREG:
		return nil
	case syscall.S_IFDIR:
		return syscall.EISDIR
	case syscall.S_IFLNK:
		return syscall.ELOOP
	}
	return syscall.EINVAL
}
