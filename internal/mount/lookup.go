package mount

import (
	"slices"
	"syscall"

	"github.com/hanwen/go-fuse/v2/fuse"

	"github.com/realmfs/realmfs/client"
	"github.com/realmfs/realmfs/internal/control"
)

// maxOtherNames bounds how many of a file's hard links one lookup checks.
const maxOtherNames = 16

// Lookup answers one step of a path. The kernel may keep no name of the live tree, so it
// asks for every step of every call, and each answer is true at some moment of that call.
func (f *fileSystem) Lookup(interrupt <-chan struct{}, in *fuse.InHeader, name string, out *fuse.EntryOut) fuse.Status {
	r := f.begin(interrupt, in)
	defer r.end()
	at := place{r.node, name}
	if r.node.id.SnapDir {
		claim, ok := control.ParseClaim(name)
		if ok {
			f.table.enterClaim(at, claim, out)
			return fuse.OK
		}
	}
	attr, err := f.client.Lookup(r.ctx, at.byID())
	if err == nil {
		err = r.checkInherited(name)
	}
	if err == nil {
		err = r.found(at, attr, out)
	}
	if !isGone(err) {
		return r.status(err)
	}
	f.table.missing(at)
	if r.node.id.Snapshot == 0 {
		return fuse.ENOENT
	}
	*out = fuse.EntryOut{} // An answer without a node is an absence that the kernel may keep.
	out.SetEntryTimeout(forever)
	return fuse.OK
}

func (p place) byID() client.Place { return client.Place{Dir: p.dir.id, Name: p.name} }

// found gives the kernel a node for what a lookup has found.
func (r *request) found(at place, attr client.Attr, out *fuse.EntryOut) (err error) {
	var checked linkState
	if !attr.IsDir() && !attr.Node.ReadOnly() {
		// The kernel keeps a node locked while a write to it waits. Whoever removes or renames
		// that node then waits too, with the directory locked, and so holds up every snapshot
		// and every save there (P5). A node of its own keeps this caller out of that queue.
		if r.client.AwaitsOtherWriter(r.ctx, attr.Node) {
			r.table.enterAlone(at, attr, out)
			return nil
		}
		checked, err = r.retireIfMoved(at, attr)
	}
	if err == nil {
		r.refreshAttr(r.table.enter(at, attr, checked, out), attr)
	}
	return err
}

// linkState changes whenever a file's names may have changed, in the cluster or in the table.
type linkState struct {
	ctime      int64
	namesAdded uint64
}

// retireIfMoved makes a file a new node if one of its other names no longer leads to it.
//
// The kernel looks up both names of a rename. If it gets the same node twice, it takes them
// for hard links, reports success and asks nobody. That would be wrong if another client had
// moved the file from the first name to the second between the two lookups.
func (r *request) retireIfMoved(at place, attr client.Attr) (linkState, error) {
	n, others, state := r.table.uncheckedNames(at, attr)
	moved := len(others) >= min(int(attr.Links), maxOtherNames+1)
	for i := 0; i < len(others) && !moved; i++ {
		other, err := r.client.Lookup(r.ctx, others[i])
		if err != nil && !isGone(err) {
			return state, err
		}
		moved = other.Node != attr.Node
	}
	if moved && len(others) > 0 {
		r.table.retire(n)
		return linkState{}, nil
	}
	return state, nil
}

// uncheckedNames returns a file's node with its other names, unless those have been checked
// in the present state.
func (t *table) uncheckedNames(at place, attr client.Attr) (n *node, others []client.Place, state linkState) {
	t.mu.Lock()
	defer t.mu.Unlock()
	n = t.files[attr.Node]
	// A second node would have pages of its own, and two mappings would lose each other's stores.
	if n == nil || n.pages.mayBeMapped() {
		return nil, nil, state
	}
	state = linkState{attr.Ctime, n.namesAdded}
	known := at.dir.children[at.name]
	if known != nil && known.child == n && known.checked == state {
		return n, nil, state
	}
	for _, d := range n.names {
		other := d.byID()
		if other != at.byID() && len(others) <= maxOtherNames && !slices.Contains(others, other) {
			others = append(others, other)
		}
	}
	return n, others, state
}

func (f *fileSystem) Forget(number, lookups uint64) { f.table.forget(number, lookups) }

func isGone(err error) bool {
	errno := client.Errno(err)
	return errno == syscall.ENOENT || errno == syscall.ESTALE
}
