package mount

import (
	"maps"
	"path"
	"slices"
	"syscall"

	"github.com/hanwen/go-fuse/v2/fuse"

	"github.com/realmfs/realmfs/client"
)

// The names of a view never change (views.go), but any client can move or replace the live directory behind one. The view cannot follow the
// name: its node may also be a working directory, and another node would lose the binds below. So each use of such a directory checks that
// its path still leads there. If not, the call gets ESTALE and the task fails. Passing through to a mount point is no use of it.
//
// A pinned directory keeps its contents when it is replaced, and those include the live directories inside it. A task may go on reading
// them. But it may change nothing any more, since nobody would find that at the path.
//
// For a live directory that lies inside another, see inner_dirs.go.

// wayStep says that a live name led to a directory.
type wayStep struct {
	At       client.Place
	Dir      client.Node
	IsPinned bool // The task has pinned this directory, or one further along the way.
}

// wayAlong returns the last steps of a path by which the kernel has just reached the request's directory. The last comes first.
// They end with the path or at a view's top. If that is the live directory of one of the caller's tasks, its way follows.
func (r *request) wayAlong(at string) (way []wayStep) {
	n := r.node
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
		return r.checkWayOnce(v, r.wayAlong(v.path))
	}
	for _, v := range r.coveredViewsHere() {
		if status := r.checkWayOnce(v, v.way); !status.Ok() {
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
		if _, at, err := r.client.StatPlace(r.ctx, r.node.ID, client.Latest); err == nil {
			_, _ = r.followBriefly(at) // The next use tries again.
		}
	}
	return status
}

// checkWay also looks for a rollback if the task is to go on.
func (r *request) checkWay(v *view, way []wayStep, reader wayReader, goesOn bool) fuse.Status {
	for i, step := range way {
		attr, err := r.client.Lookup(reader.step(i == 0 && goesOn), step.At)
		if err != nil && !isGone(err) {
			return r.status(err)
		} else if err == nil && attr.Node == step.Dir {
			if i == 0 && goesOn {
				r.noticeRollback(v, attr)
			}
			continue
		}
		r.tasks.noteDisplaced(v.task, v.path)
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
	way := r.table.WithAllAbove(changed)
	for _, t := range r.changingTasks(way) {
		r.noteChangeBy(t, way)
	}
}

// noteChangeBy takes a result of WithAllAbove.
func (r *request) noteChangeBy(t *task, way []*node) {
	for _, n := range way {
		if slices.Contains(t.live, n.ID.Ino) {
			t.changedBelow.LoadOrStore(n.ID, true)
		}
	}
	r.markChanged(t, way[:len(way)-1], way[len(way)-1])
}

// changingTasks returns the running tasks of the request's origin. It takes the nodes by which the kernel has reached the change.
func (r *request) changingTasks(way []*node) []*task {
	if len(r.origin.Tasks) == 0 {
		return nil
	}
	innermost, _ := r.callersTask()
	suspects := r.tasks.withOuter(innermost)
	for _, n := range way {
		if t := n.task.Load(); !slices.Contains(suspects, t) {
			suspects = append(suspects, t)
		}
	}
	return slices.DeleteFunc(suspects, func(t *task) bool { return t == nil || t.Ended() || !slices.Contains(r.origin.Tasks, t.Task) })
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

// noteEnd tells the cluster of a task's end, and fails the task if such changes are no longer at their paths.
// The shards are asked only if the timeline cannot confirm all those paths.
func (r *request) noteEnd(token uint64) error {
	var ending *task
	changed := map[*view][]wayStep{}
	err := r.tasks.with(r.caller.Uid, token, func(t *task) error {
		ending = t
		for _, s := range t.sources {
			if _, found := t.changedBelow.Load(s.attr.Node); found && s.view != nil {
				changed[s.view] = slices.Clone(s.view.way)
			}
		}
		return nil
	})
	if err != nil {
		return err
	}
	inner := ending.inner.changedSteps()
	steps := slices.Collect(maps.Keys(inner))
	for _, way := range changed {
		steps = append(steps, way...)
	}
	if areTrue, err := r.noteTask(r.ctx, ending, true, steps...); areTrue || err != nil {
		return err
	}
	reader := r.readerOf(steps, r.client.BeginWalk(r.node.ID))
	for v, way := range changed {
		for i := range way {
			way[i].IsPinned = false // It is too late to bar the changes.
		}
		if status := r.checkWay(v, way, reader, false); !status.Ok() && !v.task.Failed() {
			return syscall.Errno(status)
		}
	}
	return r.checkInnerDirs(ending, inner, reader)
}

func (all *tasks) noteDisplaced(t *task, at string) {
	all.mu.Lock()
	defer all.mu.Unlock()
	t.displaced = at
}
