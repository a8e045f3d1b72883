package mount

import (
	"fmt"
	"os"
	"strings"
	"syscall"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"github.com/realmfs/realmfs/client"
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

// pushOwner makes the kernel ask for an open file's attributes, if it has another owner by now.
// Before fchmod it asks nothing, and would refuse the new owner by itself.
func (r *request) pushOwner(n *node) {
	attr, err := r.client.Stat(r.ctx, n.ID, client.Recent)
	if err != nil || !r.isOpenWithOtherOwner(n, attr) || n.pushing.Swap(true) {
		return
	}
	f := r.fileSystem
	go func() { // It can wait for the top's lock.
		defer n.pushing.Store(false)
		f.pushingOwner.Lock()
		defer f.pushingOwner.Unlock()
		if !f.isOpenWithOtherOwner(n, attr) {
			return
		}
		_ = f.self.call(n, func(path string) error { return unix.Stat(path, new(unix.Stat_t)) }) // The next poll tries again.
	}()
}

func (f *fileSystem) isOpenWithOtherOwner(n *node, attr client.Attr) bool {
	return f.hasOtherOwner(n, attr) && f.table.IsOpen(n)
}

// setAttrIfAllowed has the shard check the owner again, if the kernel may have let the caller
// through as that. The kernel's owner can be old, and another mount can change it at any time.
// A caller whom the kernel cannot have taken for the owner has passed by a capability.
func (r *request) setAttrIfAllowed(in *fuse.SetAttrIn, change client.AttrChange) (client.Attr, error) {
	isTrusted := r.caller.Uid == 0 && !isVisible(r.caller.Pid) // Its capabilities cannot be seen, and root has them as a rule.
	if needed := capabilitiesFor(in); needed != 0 && !isTrusted && r.table.MayPassForOwner(r.node, r.caller.Uid) {
		attr, err := r.client.SetAttr(client.AsOwner(r.ctx, r.caller.Uid), r.node.ID, change)
		if client.Errno(err) != syscall.EPERM {
			return attr, err
		}
		if attr, err = r.client.Stat(r.ctx, r.node.ID, client.Latest); err != nil {
			return attr, err
		} else if !isCapable(r.caller.Pid, needed, attr) {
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

// isCapable reports whether procfs shows that a thread has some capabilities over a file.
func isCapable(thread uint32, needed uint64, file client.Attr) bool {
	if !isVisible(thread) {
		return false
	}
	dir := fmt.Sprintf("/proc/%d/task/%[1]d/", thread)
	status, _ := os.ReadFile(dir + "status")
	_, rest, _ := strings.Cut(string(status), "\nCapEff:")
	var effective uint64
	_, _ = fmt.Sscanf(rest, "%x", &effective) // It stays 0 for a thread that has gone.
	return effective&needed == needed && isMapped(dir, "uid_map", file.UID) && isMapped(dir, "gid_map", file.GID)
}

// isMapped reports whether a thread's user namespace has a user or a group. Anybody can have
// capabilities in a namespace of her own, and they count only for those.
func isMapped(dir, mapName string, id uint32) bool {
	theirs, err := os.ReadFile(dir + mapName)
	if ours, _ := os.ReadFile("/proc/self/" + mapName); err == nil && len(ours) > 0 && string(ours) == string(theirs) {
		return true
	}
	for line := range strings.Lines(string(theirs)) {
		var inside, first, count uint32
		if _, err := fmt.Sscan(line, &inside, &first, &count); err == nil && id >= first && id-first < count {
			return true
		}
	}
	return false
}
