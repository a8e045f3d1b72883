package mount

import (
	"syscall"

	"github.com/realmfs/realmfs/client"
	"github.com/realmfs/realmfs/internal/mount/caller"
)

// The kernel follows each lookup with a request for the attributes of what was found. Without leases each
// would be a round trip. But a call may be answered as of any moment within it, so the lookup's record
// will do if both requests are certain to belong to one system call.
//
// Their order does not prove that: open(O_PATH) and a later fstat look just like one stat. So the
// lookup must come from a call that always goes on to ask, and the request from the same thread in an equal call.

// pathStep is a lookup whose call has yet to ask for the attributes.
type pathStep struct {
	thread uint32
	found  client.Node
	call   caller.SystemCall
}

// notePathStep precedes the answer to a lookup.
func (r *request) notePathStep(found client.Attr) {
	if r.trustsClocks() || found.Node.ReadOnly() || found.Mode&syscall.S_IFMT == syscall.S_IFLNK {
		return
	}
	call := r.systemCall()
	if call.ChecksEveryStep() {
		r.pathSteps.add(pathStep{r.caller.Pid, found.Node, call})
	}
}

// followsOwnLookup reports whether the request's node has just been looked up by the same system call.
func (r *request) followsOwnLookup() bool {
	step, found := r.pathSteps.removeAny(func(s pathStep) bool { return s.thread == r.caller.Pid })
	return found && step.found == r.node.ID && step.call == r.systemCall()
}
