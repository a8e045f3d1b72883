package mount

import (
	"github.com/hanwen/go-fuse/v2/fuse"

	"github.com/realmfs/realmfs/client"
)

// dropPrivileges makes the request's change clear setuid and setgid too. The kernel
// asks for that whatever it believes the mode to be, and the shard knows the mode.
// FUSE names only the caller's primary group, so no other counts as membership.
func (r *request) dropPrivileges() {
	var group *uint32
	if r.caller.Uid != 0 {
		group = &r.caller.Gid
	}
	r.ctx = client.DropPrivileges(r.ctx, group)
}

// dropPrivilegesAtOpen heeds the kernel's flags for an open that truncates.
func (r *request) dropPrivilegesAtOpen(fuseFlags uint32) {
	if fuseFlags&fuse.OPEN_KILL_SUIDGID != 0 {
		r.dropPrivileges()
	}
}
