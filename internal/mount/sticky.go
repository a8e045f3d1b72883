package mount

import (
	"context"

	"github.com/realmfs/realmfs/client"
)

// The kernel applies the rule for sticky directories to what its lookup found, and another mount
// can give the name to somebody else's file just afterwards. So the shard applies the rule again.
// It spares what the kernel is known to have judged, since only the kernel sees capabilities.

// noteTold follows a lookup. A thread's last one of a name is what the kernel judges its call by.
func (r *request) noteTold(at place, attr client.Attr) {
	if r.caller.Uid != 0 {
		r.table.NoteTold(at, attr.Node, r.caller.Pid)
	}
}

// asRemover returns the context for taking away some names, whose latest answers may be nil.
func (r *request) asRemover(names ...*dentry) context.Context {
	if r.caller.Uid == 0 {
		return r.ctx
	}
	return client.ObeySticky(r.ctx, r.caller.Uid, r.judged(names...)...)
}

// judged returns the inodes that the kernel is known to have checked for this call.
func (r *request) judged(names ...*dentry) []uint64 { return r.table.ToldTo(r.caller.Pid, names...) }
