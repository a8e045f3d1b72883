package mount

import (
	"context"
	"os"
)

// A task must see all that was confirmed before 'realmfs pin' began, and no more. So the thread that resolves its paths and makes its binds may
// ask that all its system calls be one walk (walks.go), which takes one round trip. Its pins ask
// the servers as ever. The walk also gives old permissions, so only those may ask for it whom no permission can keep out.
//
// The walk begins anew once the kernel has followed any move. A view's way comes from the kernel's names, so one that was made
// after a move is too short, and the task's own look at the path must then find the directory gone.

// BeginLaunch continues the walk in which the thread has just opened the directory.
func (r controlled) BeginLaunch() {
	r.Unwatch()
	if !r.isRootOr(uint32(os.Geteuid())) || r.node.ID.ReadOnly() {
		return
	}
	w := r.ownWalker()
	if w.launch = 0; w.checked != r.node {
		w.begin(r.request)
	}
	w.launch = r.handle
}

func (r controlled) EndLaunch() { r.ownWalker().launch = 0 }

// isLaunching is false once the handle is closed, since the thread may have died, and another have got its id.
func (w *walker) isLaunching(r *request) bool {
	if w.launch == 0 {
		return false
	}
	r.tasks.mu.Lock()
	defer r.tasks.mu.Unlock()
	return r.tasks.unwatched[w.launch] != nil
}

// launchContext returns the context in which a command reads the mode and owner of a live directory.
func (r controlled) launchContext() context.Context {
	w := r.ownWalker()
	if !w.isLaunching(r.request) {
		return r.ctx
	}
	w.walk.SkipsTimes = true
	return w.walk.Context(r.ctx)
}
