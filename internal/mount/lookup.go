package mount

import (
	"slices"
	"syscall"

	"github.com/hanwen/go-fuse/v2/fuse"

	"github.com/realmfs/realmfs/client"
	"github.com/realmfs/realmfs/internal/mount/control"
)

// maxOtherNames bounds how many of a file's hard links one lookup checks.
const maxOtherNames = 16

// Lookup answers one step of a path. The kernel may keep no name of the live tree, so it
// asks for every step of every call, and each answer is true at some moment of that call.
func (f *fileSystem) Lookup(interrupt <-chan struct{}, in *fuse.InHeader, name string, out *fuse.EntryOut) fuse.Status {
	r := f.begin(interrupt, in)
	defer r.end()
	if r.isSecret(name) {
		return r.answerSecret(name, out)
	}
	at := place{r.node, name}
	g := f.table.beginGuided(in.Pid)
	if g != nil {
		defer f.table.endGuided(g)
		if r.lookupForGuide(g, at, out) {
			return fuse.OK
		}
	}
	claim, isClaim := control.ParseClaim(name)
	if isClaim && r.node.id.SnapDir {
		f.table.enterClaim(at, claim, in.Owner, out)
		return fuse.OK
	}
	attr, err := f.client.Lookup(r.ctx, at.byID())
	isSymlink := attr.Mode&syscall.S_IFMT == syscall.S_IFLNK
	if g != nil && isSymlink { // It has replaced a directory, and could lead root's shell anywhere.
		return fuse.ENOTDIR
	}
	if err == nil {
		err = r.checkInherited(name)
	}
	if err == nil {
		err = r.found(at, attr, out)
		r.noteTold(at, attr)
		if isSymlink {
			f.symlinks.meet(in.Pid)
		}
	}
	if !isGone(err) {
		return r.status(err)
	}
	f.table.missing(at)
	if r.node.id.Snapshot == 0 {
		return fuse.ENOENT
	}
	if isClaim { // A snapshot has no .snap to make claims in.
		f.table.enterClaim(at, claim, in.Owner, out)
		return fuse.OK
	}
	if client.Errno(err) == syscall.ESTALE {
		return fuse.ENOENT // It may only be outside the mount's subtrees for now, so the kernel must ask again.
	}
	*out = fuse.EntryOut{} // An answer without a node is an absence that the kernel may keep.
	out.SetEntryTimeout(forever)
	return fuse.OK
}

func (p place) byID() client.Place { return client.Place{Dir: p.dir.id, Name: p.name} }

// found gives the kernel a node for what a lookup has found.
func (r *request) found(at place, attr client.Attr, out *fuse.EntryOut) error {
	if attr.IsDir() || attr.Node.ReadOnly() {
		r.enterFresh(at, attr, linkState{}, out)
		return nil
	}
	if r.table.wasSentBack(r.caller.Pid) { // This walk is for an open, which has no try left.
		return r.enterFile(at, attr, linkState{}, out)
	}
	// The kernel keeps a node locked while a write to it waits. Whoever removes or renames
	// that node then waits too, with the directory locked, and so holds up every snapshot
	// and every save there (P5). A node of its own keeps this caller out of that queue.
	if r.client.AwaitsOtherWriter(r.ctx, attr.Node) {
		r.table.enterStandIn(at, attr, &standIn{}, out)
		return nil
	}
	known, others, checked := r.table.uncheckedNames(at, attr)
	moved, err := r.hasMoved(attr, others)
	switch {
	case err != nil:
		return err
	case moved && !r.table.retireUnlessOpen(known):
		r.table.enterStandIn(at, attr, &standIn{known, others}, out)
		return nil
	case moved, r.table.isIdleWithOtherOwner(known, attr) && r.table.retireUnlessOpen(known):
		checked = linkState{}
	}
	return r.enterFile(at, attr, checked, out)
}

// enterFile gives the kernel a live file's usual node.
func (r *request) enterFile(at place, attr client.Attr, checked linkState, out *fuse.EntryOut) error {
	// An answer with a new owner must not be discarded (owner.go).
	if n := r.table.usualNode(attr.Node); n != nil && !r.table.hasOtherOwner(at, attr) {
		if err := r.prepareAnswer(n, attr, 0); err != nil {
			return err
		}
		defer n.length.depart(r.caller.Pid, true)
	}
	r.enterFresh(at, attr, checked, out)
	return nil
}

// standIn marks a node that only one lookup gives. It has pages of its own, and two mappings with
// different pages would lose each other's stores. So an open that could lead to that is sent
// back to look the name up again, and that lookup gives the usual node.
type standIn struct {
	// If the file has moved, these are its usual node and that node's former names. Otherwise
	// a write to the file is waiting for another client.
	usual       *node
	formerNames []client.Place
}

// forgetFormerNames follows a request on the stand-in for a moved file. The kernel has taken the
// directory's lock to install it, so no rename into that directory still holds a former name.
func (t *table) forgetFormerNames(s *standIn) {
	t.mu.Lock()
	defer t.mu.Unlock()
	s.usual.names = slices.DeleteFunc(s.usual.names, func(d *dentry) bool {
		former := slices.Contains(s.formerNames, d.byID())
		if former {
			d.detach()
		}
		return former
	})
}

func (t *table) usualNode(id client.Node) *node {
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.files[id]
}

// linkState changes whenever a file's names may have changed, in the cluster or in the table.
type linkState struct {
	ctime      int64
	namesAdded uint64
}

// hasMoved reports whether one of a file's other names no longer leads to it. The file must then
// be a new node to the kernel.
//
// The kernel looks up both names of a rename. If it gets the same node twice, it takes them
// for hard links, reports success and asks nobody. That would be wrong if another client had
// moved the file from the first name to the second between the two lookups.
func (r *request) hasMoved(attr client.Attr, others []client.Place) (bool, error) {
	if len(others) > 0 && len(others) >= min(int(attr.Links), maxOtherNames+1) {
		return true, nil
	}
	for _, name := range others {
		other, err := r.client.Lookup(r.ctx, name)
		if err != nil && !isGone(err) {
			return false, err
		}
		if other.Node != attr.Node {
			return true, nil
		}
	}
	return false, nil
}

// uncheckedNames returns a file's node with its other names, unless those have been checked
// in the present state.
func (t *table) uncheckedNames(at place, attr client.Attr) (n *node, others []client.Place, state linkState) {
	t.mu.Lock()
	defer t.mu.Unlock()
	n = t.files[attr.Node]
	if n == nil {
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
