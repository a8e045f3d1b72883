package mount

import (
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/realmfs/realmfs/client"
	"github.com/realmfs/realmfs/internal/mount/caller"
)

// The client must know to which task a change belongs (client.Task). The mount has three ways to tell:
//
//   - A task's processes descend from its 'realmfs pin', which adopts their orphans.
//   - A task's live directories are bound from its views (views.go), so the nodes of all directories below are its
//     own. That also shows hidden callers, and processes that have outlived their 'realmfs pin'.
//   - If a view is covered, a process's table of mounts shows the latter (covered_views.go).
//
// The node of a file is shared, since all its mappings need the same pages. So a hidden caller's
// request about a file may come from any task that has looked the file up.

// ancestryLife is how long the mount remembers a thread's task. No thread's id is used again so soon.
const ancestryLife = 100 * time.Millisecond

var (
	outsider = &client.Origin{Outside: true}
	// A hidden outsider may pass its descriptors on to a task.
	hiddenOutsider = &client.Origin{Outside: true, Unknown: true}
)

// ancestry finds the task of a thread. The zero value is ready.
type ancestry struct {
	count atomic.Int32 // Of leaders, so that a mount without tasks takes no lock.

	mu      sync.Mutex
	leaders map[uint32]*task // By the process id of 'realmfs pin'.
	recent  map[uint32]*task // By thread.
	since   time.Time        // When recent was emptied.
}

func (a *ancestry) add(t *task) {
	a.mu.Lock()
	defer a.mu.Unlock()
	if a.leaders == nil {
		a.leaders = map[uint32]*task{}
	}
	a.leaders[t.leader.ID] = t
	a.count.Store(int32(len(a.leaders)))
}

func (a *ancestry) remove(t *task) {
	a.mu.Lock()
	defer a.mu.Unlock()
	if a.leaders[t.leader.ID] == t {
		delete(a.leaders, t.leader.ID)
	}
	clear(a.recent)
	a.count.Store(int32(len(a.leaders)))
}

// callersTask returns the innermost task of a visible caller, or nil. It reports false if it cannot tell.
func (r *request) callersTask() (t *task, known bool) {
	a, thread := &r.tasks.ancestry, r.caller.Pid
	if a.count.Load() == 0 && r.tasks.covered.count.Load() == 0 {
		return nil, true
	} else if t, known = a.remembered(thread); known {
		return t, true
	}
	// Whoever reads about a process as it exits may be left to unmap its memory, and so wait for this mount.
	r.kernel.Relieve()
	known = caller.SearchAncestors(thread, func(process uint32) bool {
		t = a.ledBy(process)
		return t != nil
	})
	if t == nil {
		t = r.tasks.covered.taskOf(thread, r.tasks.gatePrefix, r.table)
	}
	a.mu.Lock()
	defer a.mu.Unlock()
	if known {
		a.recent[thread] = t
	}
	return t, known
}

func (a *ancestry) remembered(thread uint32) (t *task, known bool) {
	a.mu.Lock()
	defer a.mu.Unlock()
	if time.Since(a.since) > ancestryLife {
		a.recent, a.since = map[uint32]*task{}, time.Now()
	}
	t, known = a.recent[thread]
	return t, known
}

func (a *ancestry) ledBy(process uint32) *task {
	a.mu.Lock()
	defer a.mu.Unlock()
	if t := a.leaders[process]; t != nil && t.leader.Exists() {
		return t
	}
	return nil
}

// finders are those who have looked up a file's node while they were hidden.
type finders struct {
	outside atomic.Bool

	mu    sync.Mutex
	tasks []*task
}

func (all *finders) add(t *task) {
	if t == nil {
		all.outside.Store(true)
		return
	}
	all.mu.Lock()
	defer all.mu.Unlock()
	all.tasks = append(slices.DeleteFunc(all.tasks, func(other *task) bool { return other == t || other.Ended() }), t)
}

func (all *finders) all() []*task {
	all.mu.Lock()
	defer all.mu.Unlock()
	return slices.Clone(all.tasks)
}

func (all *finders) origin() *client.Origin {
	all.mu.Lock()
	defer all.mu.Unlock()
	var origin client.Origin
	for _, t := range all.tasks {
		if !t.Ended() {
			origin = origin.Or(t.origin)
		}
	}
	if all.outside.Load() || len(origin.Tasks) == 0 {
		origin = origin.Or(*hiddenOutsider)
	}
	return &origin
}

func (all *finders) hasFailed() bool {
	all.mu.Lock()
	defer all.mu.Unlock()
	return slices.ContainsFunc(all.tasks, func(t *task) bool { return !t.Ended() && t.origin.HasFailed() })
}

// noteFinder comes before the kernel is given a node.
func (r *request) noteFinder(at place, n *node) {
	if !n.ID.IsDir() && !n.ID.ReadOnly() && !caller.IsVisible(r.caller.Pid) {
		n.finders.add(at.Dir.task.Load())
	}
}

// attribute gives the request's context its origin. The handle is that of a file, or else 0.
func (r *request) attribute(handle uint64) {
	_ = r.checkPlace() // The client refuses the change if that fails.
	origin := r.findOrigin(handle)
	if r.origin = origin; r.mayActUnderLostLock() {
		origin = barred(origin)
	}
	r.ctx = client.WithOrigin(r.ctx, origin)
}

func (r *request) findOrigin(handle uint64) *client.Origin {
	byPath := r.node.task.Load()
	if !caller.IsVisible(r.caller.Pid) {
		switch opened, isOpen := r.audiences.Load(handle); {
		case isOpen:
			return opened.(*audience).opener
		case byPath != nil:
			return &byPath.origin
		}
		return r.node.finders.origin()
	}
	origin := outsider
	byProcess, known := r.callersTask()
	if byProcess != nil {
		origin = &byProcess.origin
	} else if !known {
		origin = hiddenOutsider
	}
	if byPath != nil && byPath != byProcess {
		return new(origin.Or(byPath.origin))
	}
	return origin
}

// withoutBystanders takes some tasks of a hidden caller's origin. It leaves out those that the host's procfs shows the caller not to be in.
func (r *request) withoutBystanders(suspects []*task) []*task {
	if len(suspects) == 0 || !r.origin.Outside && len(suspects) == 1 && len(suspects[0].origin.Tasks) == len(r.origin.Tasks) {
		return suspects
	}
	areBystanders := func(limit time.Duration, some ...*task) bool {
		views := r.tasks.viewNames(some)
		may, known := r.ask(limit, func(t caller.Thread) bool { return t.MayHaveBound(views) })
		return known && !may
	}
	if len(suspects) > 1 && areBystanders(briefly, suspects...) { // This only saves time.
		return nil
	}
	deadline := time.Now().Add(patiently)
	return slices.DeleteFunc(suspects, func(t *task) bool { return areBystanders(max(briefly, time.Until(deadline)), t) })
}

// renewIfAmbiguous is for an open that may lead to writes. If it may be a task's or an outsider's, the file gets a new
// node, and the kernel's second walk shows whose it is. Otherwise a task's loss could leave the mount stuck.
func (r *request) renewIfAmbiguous() (walkAgain bool) {
	if caller.IsVisible(r.caller.Pid) || !r.origin.Outside || len(r.origin.Tasks) == 0 || r.mayBeSecondWalk(r.node.ID) {
		return false
	}
	if walkAgain = r.table.RetireUnlessOpen(r.node); walkAgain {
		r.renewals.add(r.node.ID)
	}
	return walkAgain
}

// mayBeSecondWalk reports whether the request may belong to an open that the kernel will not start again.
func (r *request) mayBeSecondWalk(file client.Node) bool {
	return r.reopens.has(r.caller.Pid) || r.renewals.has(file)
}

// needsOwnNode keeps a failed task or a hidden receiver from sharing a file's node with others, whose changes would be taken for its own.
func (r *request) needsOwnNode(at place, file client.Node) bool {
	if t := at.Dir.task.Load(); t != nil && t.origin.HasFailed() || r.receivers.own(at.Dir) {
		return true
	} else if caller.IsVisible(r.caller.Pid) {
		return false
	}
	usual := r.table.Usual(file)
	return usual != nil && usual.finders.hasFailed() && !r.table.RetireUnlessMappable(usual) && !r.mayBeSecondWalk(file)
}
