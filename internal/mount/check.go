package mount

import (
	"errors"
	"syscall"

	"github.com/realmfs/realmfs/client"
)

// The kernel walks a path through its cached dentries and sends only the last
// step. So each request that opens, looks up or changes something carries the
// cached edges by which the caller may have come, and the shard checks them in
// the same round trip. If one is stale, the caller is turned back with ESTALE,
// and the kernel walks the path once more, asking for every name. It does so
// only once, so the retry must not fail again:
//
//   - The thread is cleared of the stale edges. It may never have used them, if
//     it began at a descriptor or its working directory.
//   - What it looks up while retrying is not cached, and so is not checked again.
//   - Nor is a name that was found stale cached for anybody, for a while.
//
// journal/kernel-caches.md has the alternatives.

// wrongWay says that the caller must walk its path again.
type wrongWay struct{ stale []*edge }

func (*wrongWay) Error() string { return "the path has changed" }

func (r *request) trail(n *node) []client.Edge {
	var trail []client.Edge
	for _, e := range r.table.suspects(r.thread, n) {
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
	// or was this mount's own doing.
	for quiet := 0; quiet < 2; {
		err := operation()
		if _, wrong := errors.AsType[*wrongWay](err); wrong || client.Errno(err) != syscall.ESTALE {
			return err
		}
		suspects := r.table.suspects(r.thread, nodes...)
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
		}
	}
	if stale = r.table.condemn(stale); len(stale) > 0 {
		return &wrongWay{stale}
	}
	return nil
}

// verify checks the way to a node, for an operation that cannot carry a trail.
func (r *request) verify(n *node) error {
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
	for _, e := range r.table.suspects(r.thread, n) {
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

// evictDentries has a goroutine of its own, because the kernel takes the lock of
// the directory, which the thread that found the stale edge may be holding.
func (f *fileSystem) evictDentries() {
	for {
		select {
		case <-f.ctx.Done():
			return
		case e := <-f.table.evictions:
			if f.table.isFollowed(e) {
				f.server.EntryNotify(e.parent.number, e.name)
				f.table.evicted(e)
			}
		}
	}
}
