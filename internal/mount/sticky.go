package mount

import (
	"context"
	"slices"
	"syscall"

	"golang.org/x/sys/unix"

	"github.com/realmfs/realmfs/client"
)

// The kernel applies the rule for sticky directories to what its lookup found, and another mount
// can give the name to somebody else's file just afterwards. A call's last try accepts that file (raced_changes.go), so the shard
// applies the rule again. It spares what the kernel has judged, since only the kernel sees capabilities.

// removing takes away some names.
// A root that may lack the capability has the kernel judge again, if a name has come to lead elsewhere.
func (r *request) removing(remove func(context.Context) error, names []operand) error {
	isAnothers := func(name operand) bool {
		told := r.table.LastAttr(name.Dir)
		return told.Mode&syscall.S_ISVTX != 0 && told.Uid != 0 && !name.Dir.ID.ReadOnly()
	}
	var found []uint64
	for _, name := range names {
		if name.node != nil && !name.isGuess {
			found = append(found, name.node.ID.Ino)
		}
	}
	if r.caller.Uid != 0 {
		return remove(client.ObeySticky(r.ctx, r.caller.Uid, found...))
	} else if !slices.ContainsFunc(names, isAnothers) {
		return remove(r.ctx)
	}
	if err := remove(client.ObeySticky(r.ctx, 0, found...)); client.Errno(err) != syscall.EPERM {
		return err
	} else if r.isCapable(1<<unix.CAP_FOWNER, 0, 0) {
		return remove(r.ctx)
	}
	return errWalkAgain
}
