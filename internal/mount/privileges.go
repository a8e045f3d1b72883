package mount

import (
	"syscall"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"github.com/realmfs/realmfs/client"
	"github.com/realmfs/realmfs/internal/mount/caller"
)

// dropPrivileges makes the request's change clear setuid and setgid too. The kernel
// asks for that whatever it believes the mode to be, and the shard knows the mode.
func (r *request) dropPrivileges() {
	var group *uint32
	if r.caller.Uid != 0 {
		told := r.table.LastAttr(r.node)
		group = new(r.groupFor(told.Mode, told.Gid))
	}
	r.ctx = client.DropPrivileges(r.ctx, group)
}

// groupFor returns a setgid file's group if the caller is seen to be a member, and otherwise the one that FUSE names.
func (r *request) groupFor(mode, group uint32) uint32 {
	if mode&(syscall.S_ISGID|syscall.S_IXGRP) == syscall.S_ISGID && mode&syscall.S_IFMT == syscall.S_IFREG && group != r.caller.Gid {
		if r.kernel.Relieve(); caller.Seen(r.caller.Pid).IsIn(group) {
			return group
		}
	}
	return r.caller.Gid
}

// hasPrivileges reports whether dropPrivileges would change a file.
func (r *request) hasPrivileges(attr client.Attr) bool {
	dropsGroup := attr.Mode&syscall.S_IXGRP != 0 || r.caller.Uid != 0 && r.groupFor(attr.Mode, attr.GID) != attr.GID
	return !attr.IsDir() && (attr.Mode&syscall.S_ISUID != 0 || attr.Mode&syscall.S_ISGID != 0 && dropsGroup)
}

// setNothing is for a setattr without any field, which asks to clear setuid and setgid. The kernel sends it for
// chown(-1, -1), and checks no permission. It also sends it before a write or a fallocate, but those clear the bits by themselves.
func (r *request) setNothing() (client.Attr, error) {
	attr, err := r.client.Stat(r.ctx, r.node.ID, client.Latest)
	switch {
	case err != nil:
		return attr, err
	case !r.hasPrivileges(attr): // It only sets the ctime.
	case r.caller.Uid == attr.UID || r.isCapable(1<<unix.CAP_FOWNER, attr.UID, attr.GID):
		r.dropPrivileges()
	case r.node.pages.HasAppender() || r.node.pages.HasPlainWriter():
		if call := r.systemCall(); !call.ChangesByPath() && call.Number != unix.SYS_FCHOWN {
			return attr, nil
		}
		fallthrough
	default:
		return attr, syscall.EPERM
	}
	return r.client.SetAttr(r.ctx, r.node.ID, client.AttrChange{})
}

// dropPrivilegesNow follows dropPrivileges, for a fallocate that may change nothing else.
func (r *request) dropPrivilegesNow() error {
	attr, err := r.client.Stat(r.ctx, r.node.ID, client.Latest)
	if err == nil && r.hasPrivileges(attr) {
		_, err = r.client.SetAttr(r.ctx, r.node.ID, client.AttrChange{})
	}
	return err
}

// dropPrivilegesAtOpen heeds the kernel's flags for an open that truncates.
func (r *request) dropPrivilegesAtOpen(fuseFlags uint32) {
	if fuseFlags&fuse.OPEN_KILL_SUIDGID != 0 {
		r.dropPrivileges()
	}
}
