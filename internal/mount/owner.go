package mount

import (
	"syscall"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"github.com/realmfs/realmfs/client"
	"github.com/realmfs/realmfs/internal/mount/caller"
	"github.com/realmfs/realmfs/internal/mount/inodes"
)

// enterFresh answers a lookup, and makes sure that the kernel goes on with no older attributes.
//
// A new owner needs care. The kernel discards an answer that follows refreshAttr, and asks again
// before most checks. But it judges chmod, chown and a removal from a sticky directory by the
// owner that it has. So a file that is not open gets a new node (see found). Any other node gets
// this answer without the refresh, which is left to the next lookup.
func (r *request) enterFresh(at place, attr client.Attr, checked inodes.LinkState, out *fuse.EntryOut) {
	newOwner := r.hasOtherOwner(r.table.Known(at, attr.Node), attr)
	n := r.table.Enter(at, attr, checked)
	r.noteFinder(at, n)
	r.fillEntry(at, n, attr, out)
	if newOwner {
		out.SetAttrTimeout(0)
	} else {
		r.refreshAttr(n, attr)
	}
}

func (f *fileSystem) hasOtherOwner(n *node, attr client.Attr) bool {
	return n != nil && f.table.LastAttr(n).Owner != fuse.Owner{Uid: attr.UID, Gid: attr.GID}
}

// pushOwner makes the kernel ask for the attributes of an open file or directory, if it has another
// owner by now. Before fchmod it asks nothing, and would refuse the new owner by itself.
func (r *request) pushOwner(n *node) {
	attr, err := r.client.Stat(r.ctx, n.ID, client.Latest)
	if err != nil || !r.isOpenWithOtherOwner(n, attr) {
		return
	}
	var way []string
	if n.ID.IsDir() {
		way, err = r.wayTo(r.ctx, n.ID)
	}
	if err != nil || n.pushing.Swap(true) {
		return
	}
	f := r.fileSystem
	go func() { // It can wait for a directory's lock.
		defer n.pushing.Store(false)
		f.pushingOwner.Lock()
		defer f.pushingOwner.Unlock()
		if f.isOpenWithOtherOwner(n, attr) {
			f.statOwn(n, way)
		}
	}()
}

// statOwn calls stat on a node. It reaches a directory by the way from the top, since the kernel
// would move it to a secret name. It ignores errors, because the next poll tries again.
func (f *fileSystem) statOwn(n *node, way []string) {
	if !n.ID.IsDir() {
		_ = f.self.call(n, func(path string) error { return unix.Stat(path, new(unix.Stat_t)) })
		return
	}
	f.self.callAtTop(func(top string) {
		if dir, err := openWay(top, way); err == nil {
			_ = unix.Fstat(dir, new(unix.Stat_t))
			_ = unix.Close(dir)
		}
	})
}

func (f *fileSystem) isOpenWithOtherOwner(n *node, attr client.Attr) bool {
	return f.hasOtherOwner(n, attr) && f.table.IsOpen(n)
}

// setAttrIfAllowed has the shard check the owner again, if the kernel may have let the caller
// through as that. The kernel's owner can be old, and another mount can change it at any time.
// A caller whom the kernel cannot have taken for the owner has passed by the needed capabilities.
func (r *request) setAttrIfAllowed(needed uint64, change client.AttrChange) (client.Attr, error) {
	isTrusted := r.caller.Uid == 0 && !caller.IsVisible(r.caller.Pid) // Its capabilities cannot be seen, and root has them as a rule.
	if needed != 0 && !isTrusted && r.table.MayPassForOwner(r.node, r.caller.Uid) {
		attr, err := r.client.SetAttr(client.AsOwner(r.ctx, r.caller.Uid), r.node.ID, change)
		if client.Errno(err) != syscall.EPERM {
			return attr, err
		}
		if attr, err = r.client.Stat(r.ctx, r.node.ID, client.Latest); err != nil {
			return attr, err
		} else if !caller.IsCapable(r.caller.Pid, needed, attr.UID, attr.GID) {
			return attr, syscall.EPERM
		}
	}
	return r.client.SetAttr(r.ctx, r.node.ID, change)
}

// capabilitiesFor returns the bits of those that it takes to make a change to another's file.
func capabilitiesFor(in *fuse.SetAttrIn) (needed uint64) {
	const times, now = fuse.FATTR_ATIME | fuse.FATTR_MTIME, fuse.FATTR_ATIME_NOW | fuse.FATTR_MTIME_NOW
	// Whoever may write a file may truncate it, or set both times to the present.
	choosesTimes := in.Valid&times != 0 && in.Valid&now != now && in.Valid&fuse.FATTR_SIZE == 0
	if choosesTimes || in.Valid&fuse.FATTR_MODE != 0 {
		needed |= 1 << unix.CAP_FOWNER
	}
	if in.Valid&(fuse.FATTR_UID|fuse.FATTR_GID) != 0 {
		needed |= 1 << unix.CAP_CHOWN
	}
	return needed
}
