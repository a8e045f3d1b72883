package client

import (
	"syscall"
	"time"

	"github.com/realmfs/realmfs/client/internal/tree"
	"github.com/realmfs/realmfs/internal/realm"
	"github.com/realmfs/realmfs/internal/wire/pb"
)

// Node names an inode in the live tree (Snapshot 0) or in a snapshot. A call on a
// node of a deleted snapshot gives ESTALE, unless the answer is still cached.
type Node struct {
	Snapshot uint64
	Ino      uint64
	// SnapDir marks the .snap of the live directory Ino. Snapshots have none.
	SnapDir bool
	// ByTime, with SnapDir, marks .snap/_by-time, where the same snapshots are named by their times.
	ByTime bool `json:",omitzero"`
}

// Root is the top directory.
var Root = Node{Ino: uint64(realm.Root)}

// IsDir reports whether the node is a directory.
func (n Node) IsDir() bool { return realm.Ino(n.Ino).IsDir() }

// ReadOnly reports whether the node is in a snapshot, or is a .snap.
func (n Node) ReadOnly() bool { return n.Snapshot != 0 || n.SnapDir }

func (n Node) shard() realm.Shard { return realm.Ino(n.Ino).Shard() }

func (n Node) id() tree.ID { return tree.ID{Snapshot: n.Snapshot, Ino: n.Ino} }

func nodeOf(id tree.ID) Node { return Node{Snapshot: id.Snapshot, Ino: id.Ino} }

// beside returns another inode of the same tree.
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
	// Rewrites counts how often the committed contents under the file's name have been replaced.
	// ReplacedSize is the size of the last of them, or 0 if their writer had not finished.
	Rewrites     uint32
	ReplacedSize uint64
	// WrittenIndex orders the files of one shard by when their contents were committed. It is 0 for old files.
	WrittenIndex uint64
	// Expires is until when the caller may cache it.
	Expires time.Time

	version    version // For a Mirror.
	removals   Removals
	amendments Amendments
}

// Amendments tells of the changes that have left a part of a file as it was.
type Amendments struct {
	WrittenMtime  int64  // Its mtime before the small ones since its WrittenIndex, such as to a header, or 0 if there were none.
	Patches       uint32 `json:",omitzero"` // How many handles have overwritten a part of it since it was last rewritten.
	UnpatchedSize uint64 `json:",omitzero"` // Before the first of those.
	PatchedIndex  uint64 // Places the last of those among the shard's values of WrittenIndex, or is 0.
}

// Amendments is zero for those that were made before format level 3.
func (a Attr) Amendments() Amendments { return a.amendments }

// Removals tells of the files that had a file's name before it, and were removed.
type Removals struct {
	Count uint32 // It takes in their rewrites.
	Index uint64 // Places the last removal among the shard's values of WrittenIndex. It is 0 if that is unknown.
	Time  int64  // Of the last removal, if that was of a directory or of another shard's file, and otherwise 0.
	// Previous is when the last contents under its name were written, however they went, or 0 if that is unknown.
	Previous int64
	// EarlierSize is that of the largest finished contents before the last, however they went.
	EarlierSize uint64
}

// Removals is zero for a file that got its name before format level 3. ReplacedSize counts those files too.
func (a Attr) Removals() Removals { return a.removals }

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
