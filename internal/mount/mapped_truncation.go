package mount

import (
	"context"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"github.com/realmfs/realmfs/client"
	"github.com/realmfs/realmfs/internal/mount/caller"
	"github.com/realmfs/realmfs/internal/mount/mapped"
)

// The kernel writes no page of a file back while it waits for the answer to a truncation, which must still follow
// the mapped writes to that file (P2).

// sendsTruncationBack is for one by path, which is confirmed before its answer. It waits for them during its second walk (unlocked_wait.go).
func (r *request) sendsTruncationBack(in *fuse.SetAttrIn) bool {
	if in.Valid&fuse.FATTR_FH != 0 {
		return false
	}
	r.secondWalks.take(in.Pid) // Or the thread's next change would pass for a second walk.
	return !r.secondTruncations.take(in.Pid) && in.Size > 0 && r.node.mapped.MayHaveWrites() && r.systemCall().Number == unix.SYS_TRUNCATE
}

// precedeUnseenTruncation is for a lookup that has found a file. A call that cannot be traced is not sent back, so it waits here, whatever it is.
func (r *request) precedeUnseenTruncation(file client.Node) error {
	if r.mappings.IsEmpty() || !r.self.pinned.isOpen() { // Without that, the pages would have to be dropped.
		return nil
	}
	n := r.table.Usual(file)
	if n == nil || !n.mapped.MayHaveWrites() || r.systemCall() != caller.Unknown {
		return nil
	}
	return r.awaitMappedWritesFor(mapped.Change{Only: &n.mapped, SkipsOtherWriters: true, GivesUp: r.client.LacksRoom})
}

// noteIfTruncating accompanies ESTALE. The kernel repeats a truncation only once, but that of another call must not count.
func (r *request) noteIfTruncating() {
	const getAttr, readLink, getXattr = 3, 5, 22 // From linux/fuse.h.
	switch r.op {
	case opLookup, getAttr, opSetAttr, readLink, getXattr:
		var watch caller.Watch
		defer watch.Close()
		if call := watch.SystemCall(r.caller.Pid); call == caller.Unknown || call.Number == unix.SYS_TRUNCATE {
			r.secondTruncations.note(r.caller.Pid, false)
		}
	}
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
