package mount

import (
	"math"
	"syscall"

	"github.com/hanwen/go-fuse/v2/fuse"

	"github.com/realmfs/realmfs/client"
	"github.com/realmfs/realmfs/internal/mount/control"
	"github.com/realmfs/realmfs/internal/mount/inodes"
	"github.com/realmfs/realmfs/internal/realm"
)

// maxOtherNames bounds how many of a file's hard links a lookup checks as a matter of course.
const maxOtherNames = 16

// Lookup answers one step of a path. The kernel may keep no name of the live tree, so it
// asks for every step of every call, and each answer is true at some moment of that call.
func (f *fileSystem) Lookup(interrupt <-chan struct{}, in *fuse.InHeader, name string, out *fuse.EntryOut) (status fuse.Status) {
	if in.Pid == 0 {
		return f.lookupForOutsider(place{Dir: f.table.Node(in.NodeId), Name: name}, out)
	}
	r := f.begin(interrupt, in)
	defer r.end()
	if r.isSecret(name) {
		return r.answerSecret(name, out)
	}
	at := place{Dir: r.node, Name: name}
	f.lookedUp.note(at.ByID(), f.hasLoggedAllWrites())
	defer func() { f.noteTold(in.Pid, at, status, out) }()
	r.beginStep()
	if status, answered := r.lookupForTask(at, out); answered {
		f.holdFound(out)
		return status
	}
	if g := f.moves.beginGuided(in.Pid); g != nil {
		defer f.moves.endGuided(g)
		if r.lookupForGuide(g, at, out) {
			f.holdFound(out)
			return fuse.OK
		}
	}
	claim, isClaim := control.ParseClaim(name)
	if isClaim && r.node.ID.SnapDir {
		f.enterClaim(at, claim, in.Owner, out)
		return fuse.OK
	}
	ctx := r.checkedContext()
	attr, err := r.lookUpStep(ctx, at.ByID())
	if r.walker != nil {
		r.walker.noteStep(at.ByID(), attr, err)
	}
	if err == nil {
		err = r.checkInherited(ctx, name, attr.Node)
	}
	if err == nil {
		err = r.found(at, attr, out)
	}
	if err == nil {
		r.noteFound(out)
		r.passOrHold(attr, out)
		r.noteIfKept(r.table.Node(out.NodeId), attr)
	}
	if !isGone(err) || r.lostPin(err) {
		return r.status(err)
	}
	f.table.Missing(at)
	if r.node.ID.Snapshot == 0 {
		return fuse.ENOENT
	}
	if isClaim { // A snapshot has no .snap to make claims in.
		f.enterClaim(at, claim, in.Owner, out)
		return fuse.OK
	}
	if client.Errno(err) == syscall.ESTALE {
		return fuse.ENOENT // It may only be outside the mount's subtrees for now, so the kernel must ask again.
	}
	if r.noteMissed(at) {
		return fuse.ENOENT
	}
	*out = fuse.EntryOut{} // An answer without a node is an absence that the kernel may keep.
	out.SetEntryTimeout(forever)
	return fuse.OK
}

// lookupForOutsider is for a program outside the mount's pid namespace. After a refusal, Linux 6.1 drops the name, and unmounts
// all that is mounted on it or below it. So a name keeps its node, without attributes, and the request for those is refused.
func (f *fileSystem) lookupForOutsider(at place, out *fuse.EntryOut) fuse.Status {
	known := f.table.Dentry(at)
	if known == nil {
		return fuse.EACCES
	}
	n := known.Node()
	if attr := f.table.LastAttr(n); attr.IsSymlink() {
		// The kernel would follow it without another request. Only this error and EINTR, which programs repeat, keep the name.
		return fuse.Status(syscall.ENOMEM)
	} else if !f.enterSecret(n, out) {
		return fuse.EACCES
	}
	f.markHeld(n)
	f.forgetAttr(n)
	return fuse.OK
}

// found gives the kernel a node for what a lookup has found.
func (r *request) found(at place, attr client.Attr, out *fuse.EntryOut) error {
	// A directory's locks are on its node. A rename must not find one node under both its names, and nobody follows what is set aside.
	if attr.IsDir() && !attr.Node.ReadOnly() && !realm.IsHalfDone([]byte(at.Name), r.client.Era()) {
		r.table.FollowReturn(at, attr.Node)
		r.table.FollowRename(at, attr.Node, func(n *node) bool { return n.canMove() && !isOwnThread(r.caller.Pid) && !r.systemCall().MayRename() })
	}
	if attr.IsDir() || attr.Node.ReadOnly() {
		r.enterFresh(at, attr, inodes.LinkState{}, out)
		return nil
	}
	if at.Dir.hasFailed() || r.wouldLockTwoOpenFiles(attr.Node) {
		r.enterStandIn(at, attr, &standIn{}, out)
		return nil
	}
	isSecond := r.mayBeSecondWalk() // This walk is for an open, which has no try left.
	// The kernel keeps a node locked while a write to it waits. Whoever removes or renames
	// that node then waits too, with the directory locked, and so holds up every snapshot
	// and every save there (P5). A node of its own keeps this caller out of that queue.
	if r.client.HasOtherWriter(attr.Node) && r.client.IsOpenForWriting(attr.Node) && r.systemCall().LocksFileAndDirectory() {
		r.client.ProbeOtherWriter(attr.Node) // A write may begin to wait just after this answer.
	}
	waits := r.client.AwaitsOtherWriter(r.ctx, attr.Node)
	switch {
	case waits && !isSecond && !r.keepsUsualNode(attr):
		r.enterStandIn(at, attr, &standIn{}, out)
		return nil
	case waits && !isSecond, isSecond && !r.mayBeRenamesTarget(attr.Node):
		return r.enterFile(at, attr, inodes.LinkState{}, waits, out)
	}
	known, others, checked := r.table.UncheckedNames(at, attr, maxOtherNames+1)
	if len(others) > maxOtherNames {
		hasManyFormerNames := r.table.NameCount(known) > int(attr.Links)+maxOtherNames
		if hasManyFormerNames && !isEndpoint(attr) && r.table.RetireUnlessOpen(known) {
			return r.enterFile(at, attr, inodes.LinkState{}, waits, out)
		}
		others, checked = r.possibleSources(at, attr), inodes.LinkState{}
	}
	lost, simultaneous, err := r.lostNames(attr, others)
	checked.Simultaneous = simultaneous
	switch {
	case err != nil:
		return err
	case len(lost) > 0 && !r.mayBeRenamesTarget(attr.Node):
		checked = inodes.LinkState{} // The node may be in use without a handle: by O_PATH, or as a socket or a FIFO.
	case len(lost) > 0 && r.table.RetireUnlessOpen(known):
		checked = inodes.LinkState{}
	case len(lost) > 0 && !r.table.OutlivesLinks(at, known, lost):
		r.enterStandIn(at, attr, &standIn{known, others}, out)
		return nil
	}
	return r.enterFile(at, attr, checked, waits, out)
}

// lastLookups has a thread's latest lookups of two different names. The kernel looks up a
// rename's source and then its target, each perhaps twice, with no other request between them.
type lastLookups struct {
	latest, previous client.Place
	found, foundThen client.Node
	// isComplete says that none of the present call is missing, as after a remount or among very many threads.
	isComplete bool
	// inARow counts the names since the thread's last check of permissions.
	inARow int
}

func (l *lastLookups) note(at client.Place, found client.Node) {
	if at != l.latest || l.inARow == 0 {
		l.inARow++
	}
	if at != l.latest {
		l.previous, l.foundThen = l.latest, l.found
	}
	l.latest, l.found = at, found
}

// mayBeRenamesTarget reports whether the lookup may be that of the target of a rename whose source was found to be the same file.
// Such a lookup must pass the check for a move, or two mounts could both win the rename (see lostNames).
func (r *request) mayBeRenamesTarget(file client.Node) bool {
	last := r.ownWalker().lookups
	return (!last.isComplete || last.foundThen == file) && r.systemCall().MayRename()
}

// wouldLockTwoOpenFiles reports whether the lookup is of a rename's target, and the rename could deadlock on its usual node. It locks one file
// and waits for the other, whose write may be waiting for a probe that needs the first lock (held_back.go). Nobody waits with a stand-in's.
func (r *request) wouldLockTwoOpenFiles(target client.Node) bool {
	if !r.kernel.CopiesWriteBacks() {
		return false
	}
	last := r.ownWalker().lookups
	return last.inARow == 2 && last.foundThen != target && r.client.IsOpenForWriting(last.foundThen) && r.client.IsOpenForWriting(target) &&
		r.systemCall().MayRename()
}

// possibleSources returns the names under which the source of such a rename may have been found.
func (r *request) possibleSources(at place, attr client.Attr) []client.Place {
	if !r.mayBeRenamesTarget(attr.Node) {
		return nil
	} else if last := r.ownWalker().lookups; last.isComplete {
		return []client.Place{last.previous}
	}
	_, all, _ := r.table.UncheckedNames(at, attr, math.MaxInt)
	return all
}

// isEndpoint reports whether programs meet at a file's node, so that a new one would part them.
func isEndpoint(attr client.Attr) bool {
	kind := attr.Mode & syscall.S_IFMT
	return kind == syscall.S_IFSOCK || kind == syscall.S_IFIFO
}

// keepsUsualNode spares an open its second walk, and is the only chance for one with O_PATH.
func (r *request) keepsUsualNode(attr client.Attr) bool {
	call := r.systemCall()
	return call.OpensPath() || call.Opens() && !r.needsHandOver(attr)
}

// enterFile gives the kernel a live file's usual node. A write that waits may have a page locked, for which only the open should wait.
func (r *request) enterFile(at place, attr client.Attr, checked inodes.LinkState, writeWaits bool, out *fuse.EntryOut) error {
	// An answer with a new owner must not be discarded (owner.go).
	if n := r.table.Usual(attr.Node); n != nil && !writeWaits && !r.hasOtherOwner(n, attr) {
		if err := r.prepareAnswer(n, attr, 0); err != nil {
			return err
		}
	}
	r.enterFresh(at, attr, checked, out)
	return nil
}

// standIn marks a node that only one lookup gives. An open of it is sent back (usual_node.go).
type standIn struct {
	// If the file has moved, these are its usual node and that node's former names. Otherwise
	// a write to the file may be waiting, for which the caller must not wait.
	usual       *node
	formerNames []client.Place
}

// lostNames returns those of a file's other names that may no longer lead to it. If the file may have moved from one of
// them, it must be a new node to the kernel. It also reports whether all have proved true in the state that attr describes.
//
// The kernel looks up both names of a rename. If it gets the same node twice, it takes them
// for hard links, reports success and asks nobody. That would be wrong if another client had
// moved the file from the first name to the second between the two lookups.
func (r *request) lostNames(attr client.Attr, others []client.Place) (lost []client.Place, simultaneous bool, _ error) {
	if attr.Links <= 1 {
		return others, false, nil
	}
	simultaneous = len(others) > 0
	for _, name := range others {
		other, err := r.client.Lookup(r.ctx, name)
		if err != nil && !isGone(err) {
			return nil, false, err
		}
		if other.Node != attr.Node {
			lost = append(lost, name)
		}
		simultaneous = simultaneous && other.Node == attr.Node && other.Ctime == attr.Ctime
	}
	if len(others)-len(lost) >= int(attr.Links) { // It has moved during these lookups.
		return others, false, nil
	}
	return lost, simultaneous, nil
}

func (f *fileSystem) Forget(number, lookups uint64) {
	f.table.Forget(number, lookups)
}

func isGone(err error) bool {
	errno := client.Errno(err)
	return errno == syscall.ENOENT || errno == syscall.ESTALE
}
