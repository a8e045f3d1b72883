package mount

import (
	"os"
	"strings"
	"syscall"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"github.com/realmfs/realmfs/client"
)

// Before a link or a change of an extended attribute, the kernel tests some bits of the mode, and only then asks for the latest.
// A lookup hands those bits over first (permissions.go), but a call by descriptor has none. So the mount applies both rules again.
// It leaves root to the kernel, whose capabilities procfs does not show when an overlay or a file server acts for somebody.

// testedBits returns those bits of a mode. The group's x counts only beside setgid.
func testedBits(mode uint32) uint32 {
	if mode&syscall.S_ISGID != 0 {
		return mode & (0o7000 | syscall.S_IXGRP)
	}
	return mode & 0o7000
}

// onlyOwnerMayLink is the part of fs.protected_hardlinks that does not depend on the caller's access.
func onlyOwnerMayLink(mode uint32) bool {
	const runsAsGroup = syscall.S_ISGID | syscall.S_IXGRP
	return mode&syscall.S_IFMT != syscall.S_IFREG || mode&syscall.S_ISUID != 0 || mode&runsAsGroup == runsAsGroup
}

// mayLink judges a link to the request's node.
func (r *request) mayLink() error {
	if r.caller.Uid == 0 || r.node.ID.ReadOnly() || !onlyOwnerMayLink(r.table.LastAttr(r.node).Mode) {
		return nil
	}
	attr, err := r.client.Stat(r.ctx, r.node.ID, client.Latest)
	if isGone(err) {
		return nil // The link meets the same error, and knows what to do.
	} else if err != nil || !onlyOwnerMayLink(attr.Mode) || r.isOwnerOrCapable(fuse.Owner{Uid: attr.UID, Gid: attr.GID}) {
		return err
	}
	if setting, _ := os.ReadFile("/proc/sys/fs/protected_hardlinks"); string(setting) == "1\n" { // If that is hidden, the kernel's verdict stands.
		return syscall.EPERM
	}
	return nil
}

// obeysSticky reports whether the caller may change an extended attribute, as far as a directory's sticky bit goes.
// The kernel has just asked for the mode, to check her access.
func (r *request) obeysSticky(name string) bool {
	told := r.table.LastAttr(r.node)
	isGuarded := told.IsDir() && told.Mode&syscall.S_ISVTX != 0 && strings.HasPrefix(name, "user.")
	return !isGuarded || r.caller.Uid == 0 || r.isOwnerOrCapable(told.Owner)
}

func (r *request) isOwnerOrCapable(owner fuse.Owner) bool {
	return r.caller.Uid == owner.Uid || r.isCapable(1<<unix.CAP_FOWNER, owner.Uid, owner.Gid)
}
