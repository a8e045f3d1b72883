package mount

import (
	"context"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"github.com/realmfs/realmfs/client"
)

// The kernel writes no page of a file back while it waits for the answer to a truncation, which must still follow
// the mapped writes to that file (P2).

// sendsTruncationBack is for one by path, which is confirmed before its answer. It waits for them during its second walk (unlocked_wait.go).
func (r *request) sendsTruncationBack(in *fuse.SetAttrIn) bool {
	isByPath := in.Valid&fuse.FATTR_FH == 0
	return isByPath && !r.secondWalks.take(in.Pid) && in.Size > 0 && r.node.mapped.MayHaveWrites() && r.systemCall().Number == unix.SYS_TRUNCATE
}

// truncationContext is for one by descriptor. The kernel writes the pages back after the answer, and only then
// unlocks the node. So the truncation begins a run (runs.go), and is committed only once that has ended.
func (r *request) truncationContext(change client.AttrChange) context.Context {
	if change != (client.AttrChange{Size: change.Size}) || *change.Size == 0 || !r.node.mapped.MayHaveWrites() {
		return r.ctx
	}
	c := &run{fs: r.fileSystem, node: r.node, thread: r.caller.Pid, unordered: true, truncates: true}
	c.locked(func() { r.node.runs.current = c })
	return client.Within(r.ctx, c)
}
