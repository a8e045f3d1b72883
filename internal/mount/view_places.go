package mount

import (
	"crypto/sha256"
	"fmt"
	"maps"
	"path"
	"slices"
	"strings"
	"syscall"

	"github.com/hanwen/go-fuse/v2/fuse"

	"github.com/realmfs/realmfs/client"
	"github.com/realmfs/realmfs/internal/mount/caller"
)

// The names of a view never change (views.go), but any client can move or replace the live directory behind one. The view cannot follow the
// name: its node may also be a working directory, and another node would lose the binds below. So each use of such a directory checks that
// its path still leads there. If not, the call gets ESTALE and the task fails. Passing through to a mount point is no use of it.
//
// A pinned directory keeps its contents when it is replaced, and those include the live directories inside it. A task may go on reading
// them. But it may change nothing any more, since nobody would find that at the path.
//
// A live directory that lies inside another is no mount point, whether it is named or only on the way to one. If the task has made changes
// below it, its path is checked at the task's end too. For that it has a source that nobody binds.

// unbound ends the name of such a source.
const unbound = "-unbound"

// noGates keeps it out of every gate, since no node has this number.
var noGates = []uint64{0}

// wayStep says that a live name led to a directory.
type wayStep struct {
	At       client.Place
	Dir      client.Node
	IsPinned bool // The task has pinned this directory, or one further along the way.
}

// wayAlong returns the last steps of a path by which the kernel has just reached the request's directory. The last comes first.
// They end with the path or at a view's top. If that is the live directory of one of the caller's tasks, its way follows.
func (r *request) wayAlong(at string) []wayStep { return r.wayDownTo(r.node, at) }

// wayDownTo is wayAlong for any directory by which the kernel has reached the request's node.
func (r *request) wayDownTo(n *node, at string) (way []wayStep) {
	for _, name := range r.table.NamesUpFrom(n) {
		parent := r.table.Parent(n)
		if name != path.Base(at) || parent == nil || parent.ID.ReadOnly() {
			break
		}
		way = append(way, wayStep{At: client.Place{Dir: parent.ID, Name: name}, Dir: n.ID})
		n, at = parent, path.Dir(at)
	}
	if n.view != nil {
		way = append(way, n.view.way...) // It is set before the view has a node.
	} else if r.origin != nil {
		way = append(way, r.tasks.covered.wayTo(n.ID, r.origin.Tasks)...)
	}
	return way
}

// markPinned sets IsPinned in a result of wayAlong. It needs the lock of tasks.
func (t *task) markPinned(way []wayStep) []wayStep {
	for _, s := range t.sources {
		first := slices.IndexFunc(way, func(step wayStep) bool { return s.view == nil && s.attr.Node.Ino == step.Dir.Ino })
		for i := first; i >= 0 && i < len(way); i++ {
			way[i].IsPinned = true
		}
	}
	return way
}

// checkPlace precedes a use of the request's node. It passes all but the live directories of views, and those that cover them.
func (r *request) checkPlace() fuse.Status {
	if r.node.ID.ReadOnly() || !r.node.ID.IsDir() {
		return fuse.OK
	} else if v := r.node.view; v != nil {
		return r.checkWay(v, r.wayAlong(v.path))
	}
	for _, v := range r.coveredViewsHere() {
		if status := r.checkWay(v, v.way); !status.Ok() {
			return status
		}
	}
	return fuse.OK
}

// checkCoveredPlace is for the request for attributes that precedes each lookup. The lookup itself must not fail: the names in a covered
// view's directory are everybody's, and the kernel would drop that one, with all that is mounted below it.
func (r *request) checkCoveredPlace() fuse.Status {
	if len(r.coveredViewsHere()) == 0 || r.ownWalker().watch.SystemCall(r.caller.Pid).StatsDescriptor() {
		return fuse.OK
	}
	status := r.checkPlace()
	if status.Ok() && r.node.canMove() && r.table.IsDisplaced(r.node) {
		// It has been away and is back. The task's own paths end at the bind, so a guide must look its name up again.
		if _, at, err := r.client.StatDir(r.ctx, r.node.ID, client.Latest); err == nil {
			_, _ = r.followBriefly(at) // The next use tries again.
		}
	}
	return status
}

func (r *request) checkWay(v *view, way []wayStep) fuse.Status {
	for _, step := range way {
		attr, err := r.client.Lookup(r.ctx, step.At)
		if err != nil && !isGone(err) {
			return r.status(err)
		} else if err == nil && attr.Node == step.Dir {
			continue
		}
		r.tasks.noteDisplaced(v)
		if step.IsPinned {
			v.task.Bar()
			break
		}
		v.task.origin.Fail()
		return r.stale()
	}
	return fuse.OK
}

// noteChangeBelow follows attribute for a change. That may come by a descriptor, or start in a working directory below a live one, and so pass no checkPlace.
func (r *request) noteChangeBelow() { r.noteChangeOf(r.node) }

// noteChangeOf is noteChangeBelow for any node that the request changes.
func (r *request) noteChangeOf(changed *node) {
	if len(r.origin.Tasks) == 0 {
		return
	}
	way, isVisible := r.table.WithAllAbove(changed), caller.IsVisible(r.caller.Pid)
	suspects := changed.finders.all() // A hidden caller may be any of them.
	if isVisible {
		t, _ := r.callersTask()
		suspects = r.tasks.withOuter(t)
	}
	for _, n := range way {
		if t := n.task.Load(); !slices.Contains(suspects, t) {
			suspects = append(suspects, t)
		}
	}
	news := map[*task][]*node{}
	for _, t := range suspects {
		if t == nil || t.Ended() || !slices.Contains(r.origin.Tasks, t.Task) {
			continue
		}
		for _, n := range way {
			if _, isNoted := t.changedBelow.Load(n.ID); !isNoted && (slices.Contains(t.live, n.ID.Ino) || t.hasOnAWay(n)) {
				news[t] = append(news[t], n)
			}
		}
	}
	authors := slices.Collect(maps.Keys(news))
	if !isVisible {
		authors = r.withoutBystanders(authors)
	}
	for _, t := range authors {
		for _, dir := range news[t] {
			if t.hasOnAWay(dir) {
				r.keepWay(t, dir)
			}
			t.changedBelow.Store(dir.ID, true)
		}
	}
}

// withOuter returns a task, which may be nil, and those that it runs in.
func (all *tasks) withOuter(t *task) []*task {
	some := []*task{t}
	if t == nil || len(t.origin.Tasks) == 1 {
		return some
	}
	all.mu.Lock()
	defer all.mu.Unlock()
	for _, outer := range all.byHandle {
		if outer != t && slices.Contains(t.origin.Tasks, outer.Task) {
			some = append(some, outer)
		}
	}
	return some
}

// hasOnAWay reports whether a node is a live directory below the top of one of the task's views.
func (t *task) hasOnAWay(n *node) bool {
	return n.view != nil && n.view.task == t && n.view.way == nil && !n.ID.ReadOnly()
}

// keepWay gives such a directory a source. The first stays, so that a task has no more of them than its views have entries.
func (r *request) keepWay(t *task, dir *node) {
	v := newView(t, dir.view.path)
	v.way = r.wayDownTo(dir, v.path)
	name := fmt.Sprintf("%x%s", sha256.Sum256([]byte(r.tasks.secret+v.path)), unbound)
	_ = r.tasks.with(t.uid, t.token, func(t *task) error { // It fails if nobody is left to ask for the verdict.
		if _, found := t.sources[name]; !found {
			t.sources[name] = offer{source{client.Attr{Node: dir.ID}, v}, noGates}
		}
		return nil
	})
}

// forgetWaysThrough follows the removal or the replacement of some names. A task that does that to its own directory knows where its changes are.
func (r *request) forgetWaysThrough(places ...client.Place) {
	if len(r.origin.Tasks) == 0 {
		return
	}
	isGone := func(step wayStep) bool { return slices.Contains(places, step.At) }
	r.tasks.mu.Lock()
	defer r.tasks.mu.Unlock()
	for _, t := range r.tasks.byHandle {
		if !slices.Contains(r.origin.Tasks, t.Task) {
			continue
		}
		for name, s := range t.sources {
			if strings.HasSuffix(name, unbound) && slices.ContainsFunc(s.view.way, isGone) {
				s.view.way = nil
			}
		}
	}
}

// checkChangedPlaces fails a task at its end if such changes are no longer at their paths.
func (r *request) checkChangedPlaces(token uint64) error {
	changed := map[*view][]wayStep{}
	err := r.tasks.with(r.caller.Uid, token, func(t *task) error {
		for _, s := range t.sources {
			if _, found := t.changedBelow.Load(s.attr.Node); found && s.view != nil {
				changed[s.view] = slices.Clone(s.view.way)
			}
		}
		return nil
	})
	for v, way := range changed {
		for i := range way {
			way[i].IsPinned = false // It is too late to bar the changes.
		}
		if status := r.checkWay(v, way); !status.Ok() && !v.task.Failed() {
			return syscall.Errno(status)
		}
	}
	return err
}

func (all *tasks) noteDisplaced(v *view) {
	all.mu.Lock()
	defer all.mu.Unlock()
	v.task.displaced = v.path
}
