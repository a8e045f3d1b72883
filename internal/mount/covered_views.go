package mount

import (
	"maps"
	"slices"
	"strings"
	"sync"
	"sync/atomic"

	"github.com/realmfs/realmfs/client"
	"github.com/realmfs/realmfs/internal/mount/caller"
	"github.com/realmfs/realmfs/internal/mount/control"
)

// The kernel keeps a directory's locks on its node, and a view has nodes of its own. So where the mount can tell a task by its processes, and
// nothing is bound below, 'realmfs pin' covers a live view with the real directory. The task's uses of that must still check the view's
// way (view_places.go). A process that has outlived 'realmfs pin' is known by the names of the views in its table of mounts.

// coveredViews has all the views of the tasks that may cover one. The zero value is ready.
type coveredViews struct {
	count atomic.Int32 // Of byName, so that a mount without tasks takes no lock.

	mu       sync.Mutex
	byName   map[string]source
	byTop    map[client.Node]map[*view]bool
	outlived map[string][]place // Those of tasks that were killed, and where the kernel may still have them.
}

// add follows each new view of a task, and needs the lock of tasks.
func (all *coveredViews) add(t *task) {
	isCoverable := func(name string) bool { return strings.HasSuffix(name, control.Coverable) }
	if !slices.ContainsFunc(slices.Collect(maps.Keys(t.sources)), isCoverable) {
		return
	}
	all.mu.Lock()
	defer all.mu.Unlock()
	if all.byName == nil {
		all.byName, all.byTop, all.outlived = map[string]source{}, map[client.Node]map[*view]bool{}, map[string][]place{}
	}
	for name, s := range t.sources {
		if s.view != nil {
			all.byName[name] = s.source
		}
		if !isCoverable(name) {
			continue
		} else if all.byTop[s.attr.Node] == nil {
			all.byTop[s.attr.Node] = map[*view]bool{}
		}
		all.byTop[s.attr.Node][s.view] = true
	}
	all.count.Store(int32(len(all.byName)))
}

func (all *coveredViews) removeLocked(name string) {
	s := all.byName[name]
	delete(all.byName, name)
	delete(all.outlived, name)
	if delete(all.byTop[s.attr.Node], s.view); len(all.byTop[s.attr.Node]) == 0 {
		delete(all.byTop, s.attr.Node)
	}
	all.count.Store(int32(len(all.byName)))
}

// release follows the end of a task's 'realmfs pin'. If that has not asked for the verdict, processes may be left.
func (all *coveredViews) release(t *task) {
	all.mu.Lock()
	defer all.mu.Unlock()
	for name := range t.sources {
		if _, found := all.byName[name]; found && t.Ended() {
			all.removeLocked(name)
		} else if found {
			all.outlived[name] = t.shown
		}
	}
}

// taskOf returns the innermost task in whose mount namespace a thread is, or nil. It leaves out those whose 'realmfs pin' still runs.
func (all *coveredViews) taskOf(thread uint32, gatePrefix string, table *table) *task {
	if all.count.Load() == 0 {
		return nil
	}
	names := caller.BoundNames(thread, gatePrefix)
	all.mu.Lock()
	defer all.mu.Unlock()
	for name, places := range all.outlived {
		if !slices.ContainsFunc(places, func(at place) bool { return table.Dentry(at) != nil }) {
			all.removeLocked(name)
		}
	}
	for _, name := range slices.Backward(names) {
		_, isOutlived := all.outlived[name]
		if s, found := all.byName[name]; isOutlived || found && (s.view.task.leader == nil || s.view.task.leader.IsEnding()) {
			return s.view.task
		}
	}
	return nil
}

// covers reports whether a directory may cover some task's view.
func (all *coveredViews) covers(dir client.Node) bool {
	if all.count.Load() == 0 {
		return false
	}
	all.mu.Lock()
	defer all.mu.Unlock()
	return len(all.byTop[dir]) > 0
}

// wayTo returns the longest way of those views of some tasks that a directory covers.
func (all *coveredViews) wayTo(dir client.Node, some []*client.Task) (way []wayStep) {
	all.mu.Lock()
	defer all.mu.Unlock()
	for v := range all.byTop[dir] {
		if slices.Contains(some, v.task.Task) && len(v.way) > len(way) {
			way = v.way
		}
	}
	return way
}

// coveredViewsHere returns those of the caller's tasks that the request's node covers. What 'realmfs pin' itself asks is no use of them.
func (r *request) coveredViewsHere() []*view {
	all := &r.tasks.covered
	if all.count.Load() == 0 {
		return nil
	}
	all.mu.Lock()
	views := slices.Collect(maps.Keys(all.byTop[r.node.ID]))
	all.mu.Unlock()
	if len(views) == 0 {
		return nil
	}
	t, _ := r.callersTask()
	return slices.DeleteFunc(views, func(v *view) bool {
		return t == nil || !slices.Contains(t.origin.Tasks, v.task.Task) || v.task.leader != nil && caller.InProcess(r.caller.Pid, v.task.leader.ID)
	})
}
