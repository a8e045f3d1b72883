package mount

import (
	"github.com/hanwen/go-fuse/v2/fuse"

	"github.com/realmfs/realmfs/client"
)

// enterFresh answers a lookup, and makes sure that the kernel goes on with no older attributes.
//
// A new owner needs care. The kernel discards an answer that follows refreshAttr, and asks again
// before most checks. But it judges chmod, chown and a removal from a sticky directory by the
// owner that it has. So a file that is not open gets a new node (see found). Any other node gets
// this answer without the refresh, which is left to the next lookup.
func (r *request) enterFresh(at place, attr client.Attr, checked linkState, out *fuse.EntryOut) {
	newOwner := r.table.hasOtherOwner(at, attr)
	n := r.table.enter(at, attr, checked, out)
	if newOwner {
		out.SetAttrTimeout(0)
	} else {
		r.refreshAttr(n, attr)
	}
}

func (n *node) hasOtherOwner(attr client.Attr) bool {
	return n != nil && n.attr.Owner != fuse.Owner{Uid: attr.UID, Gid: attr.GID}
}

func (t *table) hasOtherOwner(at place, attr client.Attr) bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.knownLocked(at, attr).hasOtherOwner(attr)
}

func (t *table) isIdleWithOtherOwner(n *node, attr client.Attr) bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	return n.hasOtherOwner(attr) && n.opens == 0
}
