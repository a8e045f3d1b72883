package mount

import (
	"errors"
	"syscall"
	"time"

	"github.com/realmfs/realmfs/client"
	"github.com/realmfs/realmfs/internal/mount/procfs"
)

// The kernel walks a path through its cached dentries and sends only the last
// step. So each request that opens, looks up or changes something carries the
// cached edges by which the caller may have come, and the shard checks them in
// the same round trip. If one is stale, the caller is turned back with ESTALE,
// and the kernel walks the path once more, asking for every name. It does so
// only once, so the retry must not fail again, and retry.go sees to that. Every
// other call is checked in full. The thread may never have used a stale edge, if
// it began at a descriptor or took another hard link: that costs it a second walk.
//
// journal/kernel-caches.md has the alternatives.

// wrongWay says that the caller must walk its path again.
type wrongWay struct{ stale []*edge }

func (*wrongWay) Error() string { return "the path has changed" }

// step makes the request one of a call by path, before its last.
func (r *request) step(about place) {
	r.retry = r.table.resume(r.thread, about, r.progress)
}

// arrive makes the request the last of a call by path.
func (r *request) arrive(about place) {
	r.arriving = true
	r.step(about)
}

// progress tells which call the thread is in, and what it would walk again after ESTALE.
func (r *request) progress() (call string, again extent) {
	c := r.thread.Call()
	switch {
	case !c.HasTwoPaths() && c.Kind != procfs.Binding:
		return c.Identity(), itsPath
	case !r.arriving && r.thread.Purpose().Walking:
		return c.Identity(), aPart
	case c.Kind == procfs.Binding:
		return c.Identity(), nothing
	}
	return c.Identity(), bothPaths
}

// turnBack is called as the request gets ESTALE for these edges.
func (r *request) turnBack(stale []*edge) {
	call, again := r.progress()
	if again == aPart || again == nothing {
		// The call's other path, or the program's own next try, would follow the stale
		// names. We could not tell that from a path that begins below them.
		time.Sleep(time.Until(r.table.lastExpiry(stale)))
	}
	if again != nothing {
		r.table.turnBack(r.thread, call, again, stale)
	}
}

// againIfGone turns a first try back if its file has gone, since the name by which
// it came may well lead to another by now.
func (r *request) againIfGone(err error) error {
	if r.retry == nil && errors.Is(err, syscall.ENOENT) {
		return &wrongWay{}
	}
	return err
}

func (r *request) trail(n *node) []client.Edge {
	var trail []client.Edge
	for _, e := range r.table.suspects(r.walker, n) {
		if e.child.id.IsDir() {
			trail = append(trail, client.Edge{Parent: e.parent.id, Name: e.name, Dir: e.child.id})
		}
	}
	return trail
}

func (r *request) ref(n *node) client.Ref { return client.Ref{Node: n.id, Trail: r.trail(n)} }

func (r *request) place(dir *node, name string) client.Place {
	return client.Place{Dir: dir.id, Name: name, Trail: r.trail(dir)}
}

// checked runs an operation that carries the trails of the nodes, and explains
// its ESTALE: either the caller came the wrong way, or what it wants is gone.
func (r *request) checked(operation func() error, nodes ...*node) error {
	// If no edge proves stale, the one at fault has expired or come true again,
	// or was this mount's own doing. Each is examined once, or a node that has gone
	// would keep this going for ever.
	for quiet := 0; quiet < 2; {
		err := operation()
		if _, wrong := errors.AsType[*wrongWay](err); wrong || client.Errno(err) != syscall.ESTALE {
			return err
		}
		suspects := r.table.suspects(r.walker, nodes...)
		if err := r.examine(suspects); err != nil {
			return err
		}
		if len(suspects) == 0 {
			quiet++
		}
	}
	return syscall.ENOENT
}

// examine asks about each edge by itself.
func (r *request) examine(edges []*edge) error {
	var stale []*edge
	for _, e := range edges {
		attr, err := r.client.Lookup(r.ctx, client.Place{Dir: e.parent.id, Name: e.name}, client.Latest)
		if err != nil && !isGone(err) {
			return err
		}
		if err != nil || attr.Node != e.child.id {
			stale = append(stale, e)
		} else {
			r.examined = append(r.examined, e)
		}
	}
	if stale = r.table.condemn(stale); len(stale) > 0 {
		return &wrongWay{stale}
	}
	return nil
}

// verify checks the way to a node, for an operation that cannot carry a trail.
func (r *request) verify(n *node) error {
	r.arrive(place{})
	return r.checked(func() error { return r.checkNames(n) }, n)
}

// checkNames fails with ESTALE unless all suspect ways to a node lead there.
func (r *request) checkNames(n *node) error {
	for _, e := range r.names(n) {
		attr, err := r.client.Lookup(r.ctx, r.place(e.parent, e.name), client.Latest)
		if isGone(err) || err == nil && attr.Node != n.id {
			return syscall.ESTALE
		} else if err != nil {
			return err
		}
	}
	return nil
}

// names returns the suspect edges that end at the node.
func (r *request) names(n *node) []*edge {
	var names []*edge
	for _, e := range r.table.suspects(r.walker, n) {
		if e.child == n {
			names = append(names, e)
		}
	}
	return names
}

func isGone(err error) bool {
	errno := client.Errno(err)
	return errno == syscall.ENOENT || errno == syscall.ESTALE
}
