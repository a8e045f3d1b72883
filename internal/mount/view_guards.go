package mount

import (
	"errors"
	"slices"
	"syscall"

	"github.com/hanwen/go-fuse/v2/fuse"

	"github.com/realmfs/realmfs/client"
	"github.com/realmfs/realmfs/internal/acl"
	"github.com/realmfs/realmfs/internal/mount/caller"
)

// Root may start a task that becomes another user. So a view's directory in a snapshot stands for others that this user has not passed:
// the live one at its path, if a mount point lies below, and those above it in the snapshot. The kernel checks only the directory's own
// permissions. So it may keep no attributes of such a directory, which makes it ask before each check, and the mount refuses for the others.

// guardsOf returns the permissions that may keep out somebody whom a node's own let in.
func (all *tasks) guardsOf(n *node, attr client.Attr) []acl.File {
	if n.view == nil || n.ID.Snapshot == 0 || n.ID == madeUp {
		return nil
	}
	all.mu.Lock()
	defer all.mu.Unlock()
	return slices.DeleteFunc(append(slices.Clone(n.view.guards), n.view.attr.Access()), func(guard acl.File) bool {
		return guard == attr.Access() || guard.AllowsAll(fuse.X_OK)
	})
}

// passesGuards reports whether the caller may be told the attributes of the request's node.
func (r *request) passesGuards(attr client.Attr) bool {
	guards := r.tasks.guardsOf(r.node, attr)
	if len(guards) == 0 || r.caller.Uid == 0 || r.caller.Uid == r.node.view.task.uid {
		return true
	}
	passes := func(allows func(acl.File, uint32, []uint32, uint32) bool, groups []uint32) bool {
		groups = append(groups, r.caller.Gid)
		return !slices.ContainsFunc(guards, func(guard acl.File) bool { return !allows(guard, r.caller.Uid, groups, fuse.X_OK) })
	}
	if groups, known := caller.Groups(r.caller.Pid); known {
		return passes(acl.File.AllowsKnown, groups)
	}
	return passes(acl.File.Allows, nil)
}

// guardsPassedByRoot returns the permissions that would keep some user out of the directory in a named snapshot.
func (r controlled) guardsPassedByRoot(sequence uint64) (closed []acl.File, _ error) {
	if sequence == 0 || r.caller.Uid != 0 {
		return nil, nil
	}
	snapshot, err := r.snapshot(sequence)
	if err != nil {
		return nil, err
	}
	guards, err := r.client.Guards(r.ctx, r.node.ID, snapshot)
	if errors.Is(err, syscall.EACCES) {
		return []acl.File{{}}, nil
	}
	for _, guard := range guards {
		if !guard.Access().AllowsAll(fuse.X_OK) {
			closed = append(closed, guard.Access())
		}
	}
	return closed, err
}
