package mount

import (
	"cmp"
	"slices"
	"syscall"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"github.com/realmfs/realmfs/client"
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
	if t := r.strictTask(); t != nil && r.isKeptOut(attr) {
		r.noteClosed(t, n)
	}
}

// noteClosed takes nil for no task.
func (r *request) noteClosed(t *task, n *node) {
	if t == nil {
		return
	}
	name := append(r.table.NamesUpFrom(n), "")[0]
	if n.view != nil {
		name = n.view.path
	} else if above := r.table.Parent(n); above != nil && above.view != nil && above.view.task == nil { // That is a gate.
		name = "a pinned directory"
	}
	r.tasks.mu.Lock()
	defer r.tasks.mu.Unlock()
	t.closed = cmp.Or(t.closed, name, "a file")
	t.spoil()
}

// isKeptOut errs towards true, since a request does not show whether its call ends at a directory or goes through it.
func (r *request) isKeptOut(attr client.Attr) bool {
	overrides := func(capability uint) bool { return r.isCapable(1<<capability, attr.UID, attr.GID) }
	switch {
	case r.may(attr, neededFor(attr)), overrides(unix.CAP_DAC_OVERRIDE), overrides(unix.CAP_DAC_READ_SEARCH):
		return false
	case attr.IsDir() && !r.may(attr, fuse.X_OK):
		return true
	}
	call := r.systemCall()
	if call.MayAskToRead() && !r.may(attr, fuse.R_OK) {
		return true
	}
	// The call of a worker of io_uring is never seen, but none can run a program.
	return neededFor(attr)&fuse.X_OK != 0 && !r.may(attr, fuse.X_OK) && call.MayAskToRun() && !caller.IsRingWorker(r.caller.Pid)
}

// strictTask returns a strict one of the caller's task and those that it runs in, or nil.
func (r *request) strictTask() *task {
	all := r.tasks
	t, _ := r.callersTask()
	if t == nil {
		return nil
	}
	all.mu.Lock()
	defer all.mu.Unlock()
	if t.top.Path != "" {
		return t
	}
	for _, outer := range all.byHandle {
		if outer.top.Path != "" && slices.Contains(t.origin.Tasks, outer.Task) {
			return outer
		}
	}
	return nil
}
