package mount

import (
	"time"

	"github.com/realmfs/realmfs/internal/mount/caller"
)

// A request waits so long for the threads that could be taken for its caller to move on. The brief wait is for those that only read.
const patiently, briefly = 2 * time.Second, 50 * time.Millisecond

// ask answers a question about the request's thread. For a hidden one that takes the host's procfs, and much longer.
// The answer is false if it is not known, and the request must then take the safe side.
func (r *request) ask(limit time.Duration, question func(caller.Thread) bool) (answer, known bool) {
	if r.kernel.Relieve(); caller.IsVisible(r.caller.Pid) {
		return question(caller.Seen(r.caller.Pid)), true
	}
	who := caller.Hidden{UID: r.caller.Uid, GID: r.caller.Gid, Locks: r.opcode == opSetLk || r.opcode == opSetLkw}
	const write, fallocate = 16, 43 // From linux/fuse.h.
	if r.opcode == write || r.opcode == fallocate {
		who.Written = r.shownFile()
	}
	return r.host.Ask(who, limit, question)
}

// isCapable asks whether the caller has some capabilities, given as bits, over a file of this owner and group.
func (r *request) isCapable(needed uint64, uid, gid uint32) (is, known bool) {
	return r.ask(patiently, func(t caller.Thread) bool { return t.IsCapable(needed, uid, gid) })
}

// shownFile returns the request's node as programs see it.
func (r *request) shownFile() caller.File {
	return caller.File{Device: r.kernel.Number(), Inode: inodeNumber(r.node.ID)}
}
