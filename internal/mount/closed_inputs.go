package mount

import (
	"cmp"
	"slices"
	"syscall"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"github.com/realmfs/realmfs/client"
	"github.com/realmfs/realmfs/internal/acl"
	"github.com/realmfs/realmfs/internal/mount/caller"
)

// A strict task also fails if a mode or an ACL keeps it out (see strict_tasks.go). The kernel refuses that by itself, but it
// always asks for the attributes first, also of a file in a snapshot whose attributes it has kept. So the mount makes the same check then.

// neededFor returns the permissions that it takes to read all of a file or a directory, and to run a program.
func neededFor(attr client.Attr) uint32 {
	if attr.IsDir() || attr.Mode&syscall.S_IFMT == syscall.S_IFREG && attr.Mode&0o111 != 0 {
		return fuse.R_OK | fuse.X_OK
	}
	return fuse.R_OK
}

// may checks the caller's permissions as the kernel will, but for its capabilities.
func (r *request) may(attr client.Attr, want uint32) bool {
	access := r.enforceable(attr).Access()
	if !r.caller.seen && !access.Allows(r.caller.Uid, []uint32{r.caller.Gid}, want) {
		r.kernel.Relieve()
		r.caller.groups, r.caller.seen = caller.Groups(r.caller.Pid)
	}
	allows := access.Allows
	if r.caller.seen {
		allows = access.AllowsKnown
	}
	return allows(r.caller.Uid, append(slices.Clip(r.caller.groups), r.caller.Gid), want)
}

// noteIfClosed precedes an answer by which the kernel may refuse the caller.
func (r *request) noteIfClosed(n *node, attr client.Attr) {
	if attr.Access().AllowsAll(neededFor(attr)) {
		return
	}
	if strict := r.strictTasks(); len(strict) > 0 && r.isKeptOut(attr) {
		r.noteClosed(strict, n)
	}
}

// noteIfWayClosed is noteIfClosed for a made-up directory, which has the permissions of a real one and is only there to be passed.
func (r *request) noteIfWayClosed() {
	told := r.toldAccess(r.node)
	if r.node.view == nil || r.node.isGate() || told.AllowsAll(fuse.X_OK) {
		return
	}
	attr := attrWith(told)
	if strict := r.strictTasks(); len(strict) > 0 && !r.may(attr, fuse.X_OK) && !r.overrides(attr) {
		r.noteClosed(strict, r.node)
	}
}

func attrWith(access acl.File) client.Attr {
	return client.Attr{Mode: access.Mode, UID: access.UID, GID: access.GID, ACL: access.List}
}

func (r *request) noteClosed(strict []*task, n *node) {
	name := r.nameFor(n)
	r.tasks.mu.Lock()
	defer r.tasks.mu.Unlock()
	for _, t := range strict {
		t.closed = cmp.Or(t.closed, name)
		t.spoil()
	}
}

// nameFor returns what a task's verdict calls a node.
func (r *request) nameFor(n *node) string {
	if n.view != nil && n.view.path != "" {
		return n.view.path
	} else if above := r.table.Parent(n); above != nil && above.isGate() {
		return "a pinned directory"
	}
	return cmp.Or(append(r.table.NamesUpFrom(n), "")[0], "a file")
}

// overrides reports whether the caller may read a file whatever its permissions.
func (r *request) overrides(attr client.Attr) bool {
	return r.isCapable(1<<unix.CAP_DAC_OVERRIDE, attr.UID, attr.GID) || r.isCapable(1<<unix.CAP_DAC_READ_SEARCH, attr.UID, attr.GID)
}

// isKeptOut errs towards true, since a request does not show whether its call ends at a directory or goes through it.
func (r *request) isKeptOut(attr client.Attr) bool {
	switch {
	case r.may(attr, neededFor(attr)), r.overrides(attr):
		return false
	case attr.IsDir() && !r.may(attr, fuse.X_OK):
		return true
	}
	call := r.systemCall()
	if (call.MayAskToRead() || call.ReadsXattr() && !attr.IsDir()) && !r.may(attr, fuse.R_OK) {
		return true
	}
	// The call of a worker of io_uring is never seen, but none can run a program.
	return neededFor(attr)&fuse.X_OK != 0 && !r.may(attr, fuse.X_OK) && call.MayAskToRun() && !caller.IsRingWorker(r.caller.Pid)
}
