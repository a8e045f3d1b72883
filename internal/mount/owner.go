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
// The kernel discards an answer that follows refreshAttr, and asks again before most checks. But it judges chmod, chown
// and a removal from a sticky directory by the owner that it has, and link by the link count and testedBits. So those are handed
// over first (permissions.go). In case the mount cannot reach the node, a new owner's answer is not discarded either.
func (r *request) enterFresh(at place, attr client.Attr, checked inodes.LinkState, out *fuse.EntryOut) {
	newOwner := r.hasOtherOwner(r.table.Known(at, attr.Node), attr)
	n := r.table.Enter(at, attr, checked)
	r.fillEntry(at, n, attr, out)
	if newOwner {
		out.SetAttrTimeout(0)
	} else {
		r.refreshAttr(n, attr)
	}
	if n.permissions.needsMoreThanALookup() {
		_ = r.settlePermissions(n) // It fails only if the caller is dying or the mount is ending, and then so does the next request.
	}
}

func (f *fileSystem) hasOtherOwner(n *node, attr client.Attr) bool {
	return n != nil && f.table.LastAttr(n).Owner != fuse.Owner{Uid: attr.UID, Gid: attr.GID}
}

// setAttrIfAllowed has the shard check the owner again, if the kernel may have let the caller
// through as that. The kernel's owner can be old, and another mount can change it at any time.
// A caller whom the kernel cannot have taken for the owner has passed by the needed capabilities.
func (r *request) setAttrIfAllowed(needed uint64, change client.AttrChange) (client.Attr, error) {
	if needed != 0 && r.table.MayPassForOwner(r.node, r.caller.Uid) {
		attr, err := r.client.SetAttr(client.AsOwner(r.ctx, r.caller.Uid), r.node.ID, change)
		if client.Errno(err) != syscall.EPERM {
			return attr, err
		}
		if attr, err = r.client.Stat(r.ctx, r.node.ID, client.Latest); err != nil {
			return attr, err
		}
		if !r.isCapable(needed, attr.UID, attr.GID) {
			return attr, syscall.EPERM
		}
	}
	return r.client.SetAttr(r.ctx, r.node.ID, change)
}

// touchIfAllowed sets both times to the present. The kernel checks the access of anybody but the owner that it holds.
func (r *request) touchIfAllowed(change client.AttrChange) (client.Attr, error) {
	attr, err := r.setAttrIfAllowed(1<<unix.CAP_FOWNER, change)
	if client.Errno(err) != syscall.EPERM {
		return attr, err
	}
	who := r.caller
	who.groups, who.seen = caller.Groups(who.Pid)
	if attr, err = r.client.Stat(r.ctx, r.node.ID, client.Latest); err != nil {
		return attr, err
	} else if !mayAccess(who, attr, fuse.W_OK) && !r.isCapable(1<<unix.CAP_DAC_OVERRIDE, attr.UID, attr.GID) {
		return attr, syscall.EACCES
	}
	return r.client.SetAttr(r.ctx, r.node.ID, change)
}

// isCapable reports whether the caller has some capabilities, given as bits, over a file of this owner and group.
func (r *request) isCapable(needed uint64, uid, gid uint32) bool {
	r.kernel.Relieve()
	return caller.Seen(r.caller.Pid).IsCapable(needed, uid, gid)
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
