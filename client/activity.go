package client

import (
	"cmp"

	"github.com/realmfs/realmfs/internal/wire"
	"github.com/realmfs/realmfs/internal/wire/activity"
	"github.com/realmfs/realmfs/internal/wire/pb"
)

// The client counts its work by directory, for 'realmfs top'. It counts only what costs the
// servers something, so an answer from a cache does not touch the meter.

var oneCall = activity.Counts{Calls: 1}

// dirOfLocked returns the directory to which work on a node is put down: the node itself, or
// the one that has the file's first link. It is 0 if that is not known.
func (c *Client) dirOfLocked(node Node) uint64 {
	if node.IsDir() {
		return node.Ino
	}
	return c.tree.Known(node.id()).dir()
}

// dir is dirOfLocked for a file. The inode may be nil.
func (n *inode) dir() uint64 {
	if n == nil || len(n.Record().GetParents()) == 0 {
		return 0
	}
	return n.Record().Parents[0]
}

// countStepLocked counts a change to a name or an attribute, or a request for a lock.
func (c *Client) countStepLocked(step *pb.Step) {
	place := cmp.Or(step.GetMake().GetPlace(), step.GetLink().GetPlace(), step.GetRemove().GetPlace(), step.GetRename().GetTo())
	ino := cmp.Or(place.GetDir(), uint64(wire.InodeOf(step)), step.GetSetLock().GetIno())
	c.meter.Add(c.dirOfLocked(Node{Ino: ino}), oneCall)
}

func (f *File) countWriteLocked(bytes int) {
	f.client.meter.Add(f.inode.dir(), activity.Counts{WrittenBytes: uint64(bytes)})
}

// countRead takes Client.mu.
func (c *Client) countRead(dir uint64, bytes int) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.meter.Add(dir, activity.Counts{ReadBytes: uint64(bytes)})
}
