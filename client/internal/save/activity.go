package save

import (
	"cmp"

	"github.com/realmfs/realmfs/client/internal/tree"
	"github.com/realmfs/realmfs/internal/wire"
	"github.com/realmfs/realmfs/internal/wire/activity"
	"github.com/realmfs/realmfs/internal/wire/pb"
)

// The client counts its work by directory, for 'realmfs top'. It counts only what costs the
// servers something, so an answer from a cache does not touch the meter.

var oneCall = activity.Counts{Calls: 1}

// dirOfLocked returns the directory to which work on a node is put down: the node itself, or
// the one that has the file's first link. It is 0 if that is not known.
func (c *Committer) dirOfLocked(id tree.ID) uint64 {
	if id.IsDir() {
		return id.Ino
	}
	return c.tree.Known(id).Dir()
}

// Dir is dirOfLocked for a file. The inode may be nil.
func (n *Inode) Dir() uint64 {
	if n == nil || len(n.Record().GetParents()) == 0 {
		return 0
	}
	return n.Record().Parents[0]
}

// countStepLocked counts a change to a name or an attribute, or a request for a lock.
func (c *Committer) countStepLocked(step *pb.Step) {
	place := cmp.Or(step.GetMake().GetPlace(), step.GetLink().GetPlace(), step.GetRemove().GetPlace(), step.GetRename().GetTo())
	ino := cmp.Or(place.GetDir(), uint64(wire.InodeOf(step)), step.GetSetLock().GetIno())
	c.meter.Add(c.dirOfLocked(tree.ID{Ino: ino}), oneCall)
}

func (f *File) countWriteLocked(bytes int) {
	f.committer.meter.Add(f.inode.Dir(), activity.Counts{WrittenBytes: uint64(bytes)})
}

// CountRead counts bytes that a read has fetched for a file in a directory.
func (c *Committer) CountRead(dir uint64, bytes int) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.meter.Add(dir, activity.Counts{ReadBytes: uint64(bytes)})
}
