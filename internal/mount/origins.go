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
//     own. That also shows processes that have outlived their 'realmfs pin'.
//   - If a view is covered, a process's table of mounts shows the latter (covered_views.go).

// ancestryLife is how long the mount remembers a thread's task. No thread's id is used again so soon.
const ancestryLife = 100 * time.Millisecond

var (
	outsider = &client.Origin{Outside: true}
	// An unknown caller may be a task's.
	unknownCaller = &client.Origin{Outside: true, Unknown: true}
)

// ancestry finds the task of a thread. The zero value is ready.
type ancestry struct {
	count atomic.Int32 // Of leaders, so that a mount without tasks takes no lock.

	mu      sync.Mutex
	leaders map[uint32]*task // By the process id of 'realmfs pin'.
	recent  map[uint32]*task // By thread.
	changes uint64           // Counts those of leaders.
	since   time.Time        // When recent was emptied.
}

func (a *ancestry) add(t *task) {
	a.mu.Lock()
	defer a.mu.Unlock()
	if a.leaders == nil {
		a.leaders = map[uint32]*task{}
	}
	// A process begins a task at each mount point, and each runs in those before it.
	if known := a.leaders[t.leader.ID]; known == nil || !slices.Contains(known.origin.Tasks, t.Task) {
		a.leaders[t.leader.ID] = t
	}
	a.changes++
	clear(a.recent)
	a.count.Store(int32(len(a.leaders)))
}

func (a *ancestry) remove(t *task) {
	a.mu.Lock()
	defer a.mu.Unlock()
	if a.leaders[t.leader.ID] == t {
		delete(a.leaders, t.leader.ID)
	}
	a.changes++
	clear(a.recent)
	a.count.Store(int32(len(a.leaders)))
}

// mayHaveCallers is false while no process can be a task's.
func (all *tasks) mayHaveCallers() bool {
	return all.ancestry.count.Load() > 0 || all.covered.count.Load() > 0
}

// callersTask returns the innermost task of the caller, or nil. It reports false if it cannot tell.
func (r *request) callersTask() (t *task, known bool) {
	a, thread := &r.tasks.ancestry, r.caller.Pid
	if !r.tasks.mayHaveCallers() {
		return nil, true
	}
	t, known, changes := a.remembered(thread)
	if known {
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
	if known && changes == a.changes {
		a.recent[thread] = t
	}
	return t, known
}

func (a *ancestry) remembered(thread uint32) (t *task, known bool, changes uint64) {
	a.mu.Lock()
	defer a.mu.Unlock()
	if time.Since(a.since) > ancestryLife {
		a.recent, a.since = map[uint32]*task{}, time.Now()
	}
	t, known = a.recent[thread]
	return t, known, a.changes
}

func (a *ancestry) ledBy(process uint32) *task {
	a.mu.Lock()
	defer a.mu.Unlock()
	if t := a.leaders[process]; t != nil && t.leader.Exists() {
		return t
	}
	return nil
}

// attribute gives the request's context its origin. The handle is that of a file, or else 0.
func (r *request) attribute(handle uint64) {
	_ = r.checkPlace() // The client refuses the change if that fails.
	origin := r.findOrigin(handle)
	if r.origin = origin; r.mayActUnderLostLock() {
		origin = barred(origin)
	}
	r.ctx = client.WithOrigin(r.ctx, origin)
	if r.caller.Pid != 0 {
		r.ctx = client.WrittenBy(r.ctx, r.caller.Uid)
	}
	if r.op == opWrite {
		r.noteInheritedWrite(handle)
	}
}

func (r *request) findOrigin(handle uint64) *client.Origin {
	byPath := r.node.task.Load()
	if r.caller.Pid == 0 { // It is a write-back, or the mount's own work.
		if opened, isOpen := r.audiences.Load(handle); isOpen {
			return opened.(*audience).opener
		}
		return unknownCaller
	}
	origin := outsider
	byProcess, known := r.callersTask()
	if byProcess != nil {
		origin = &byProcess.origin
	} else if !known {
		origin = unknownCaller
	}
	if byPath != nil && byPath != byProcess {
		return new(origin.Or(byPath.origin))
	}
	return origin
}

// mayBeSecondWalk reports whether the request may belong to an open that the kernel will not start again.
func (r *request) mayBeSecondWalk() bool { return r.reopens.has(r.caller.Pid) }

// hasFailed reports whether a node is a failed task's, which must share no file's node with others.
func (n *node) hasFailed() bool {
	t := n.task.Load()
	return t != nil && t.origin.HasFailed()
}
