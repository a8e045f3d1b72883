package mount

import (
	"context"
	"maps"
	"sync"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"

	"github.com/realmfs/realmfs/client"
	"github.com/realmfs/realmfs/internal/mount/caller"
)

// A mount that does not trust its clocks must hear from a shard during each system call. To ask only once, it makes
// the requests of one call into one client.Walk. The kernel does not say where a call begins, so a request
// continues its thread's walk only in these cases, and otherwise begins a new one:
//
//  1. A lookup in a directory, or an open, always follows a request for that node's attributes in the
//     same call, since the kernel checks permissions first and may keep no attributes.
//  2. A request for attributes follows the lookup that found the node, if procfs shows one and the same call at
//     both, and that call never ends with a lookup. The order alone proves nothing: open(O_PATH) and a later fstat look like one stat.
//     Nor does a call that changes anything count, since the kernel may refuse it straight after a lookup.
//  3. Any call can end with a lookup all the same: by crossing into another mount, or at a file, as with ENOTDIR. The thread's
//     next call can have the same registers, and reach that node by a descriptor. So rule 2 holds only for a directory that
//     is no mount point of the caller and in which its call cannot have started, and for a file of which nobody can have a descriptor.
//  4. An open that has made a file goes on to check its permissions. The answer to the create will do for that.
//
// A mount that does trust its clocks walks so too, since its operator can be wrong, unless the call is known to lead to no change by a name.
// At a shard that refuses it a term, it walks in those calls as well.

// maxWalkers bounds the threads that are remembered, each of which takes a descriptor.
const maxWalkers = 256

// walker is how far a thread's system call has got.
type walker struct {
	walk    client.Walk
	checked *node // Whose attributes the thread has last asked for (rule 1).
	made    *node // By its latest request (rule 4).
	found   *node
	name    string            // Under which it has found that.
	call    caller.SystemCall // In which it has found that (rule 2). It is read once for each walk.
	hasCall bool
	mounts  *caller.MountTable // The thread's, from before the answer to that lookup (rule 3).
	watch   caller.Watch
	used    time.Time

	mustHear bool // Its present call may lead to a change, or has no term to go by. Only a mount that trusts its clocks sets it.
}

// walkers has the threads that are between two requests.
type walkers struct {
	mu       sync.Mutex
	byThread map[uint32]*walker
	mounts   caller.MountTables

	hiddenMu    sync.Mutex // It also guards each node's hiddenWalk.
	hiddenWalks uint64     // How many have begun.
}

// hiddenWalk is a walk of a caller in another pid namespace. All those are thread 0. For rule 1, each node
// keeps the newest one that has ended with an answer about its attributes. A caller's own has, so that one is as new.
// A walk that is still waiting, or that began elsewhere, would cost the caller a second round trip.
type hiddenWalk struct {
	walk   client.Walk
	number uint64
}

func (r *request) beginHiddenWalk() *hiddenWalk {
	r.walkers.hiddenMu.Lock()
	defer r.walkers.hiddenMu.Unlock()
	r.walkers.hiddenWalks++
	return &hiddenWalk{r.client.BeginWalk(r.node.ID), r.walkers.hiddenWalks}
}

// putHidden must precede the answer to the request for attributes. The walk must not change afterwards.
func (all *walkers) putHidden(n *node, w *hiddenWalk) {
	all.hiddenMu.Lock()
	defer all.hiddenMu.Unlock()
	if n.hiddenWalk == nil || n.hiddenWalk.number < w.number {
		n.hiddenWalk = w
	}
}

func (r *request) continueHiddenWalk() client.Walk {
	r.walkers.hiddenMu.Lock()
	defer r.walkers.hiddenMu.Unlock()
	if r.node.hiddenWalk == nil { // The program before a remount has given the attributes.
		return r.client.BeginWalk(r.node.ID)
	}
	return r.node.hiddenWalk.walk
}

func (all *walkers) take(thread uint32) *walker {
	all.mu.Lock()
	defer all.mu.Unlock()
	w := all.byThread[thread]
	if w == nil {
		return &walker{}
	}
	delete(all.byThread, thread)
	return w
}

// put must precede the answer to the thread's request.
func (all *walkers) put(thread uint32, w *walker) {
	all.mu.Lock()
	defer all.mu.Unlock()
	if all.byThread == nil {
		all.byThread = map[uint32]*walker{}
	}
	w.used = time.Now()
	for age := client.MaxAge; len(all.byThread) >= maxWalkers; age /= 8 {
		maps.DeleteFunc(all.byThread, func(_ uint32, old *walker) bool {
			isIdle := w.used.Sub(old.used) >= age
			if isIdle {
				old.watch.Close()
			}
			return isIdle
		})
	}
	all.byThread[thread] = w
}

// needsWalk reports whether the request's answer depends on hearing from a shard.
func (r *request) needsWalk() bool {
	return r.node.ID.Snapshot == 0 && (!r.client.TrustsClocks() || r.caller.Pid == 0 || r.ownWalker().mustHear)
}

// ownWalker returns that of the request's thread.
func (r *request) ownWalker() *walker {
	if r.walker != nil {
		return r.walker
	}
	w := r.walkers.take(r.caller.Pid)
	if r.walker = w; r.client.TrustsClocks() {
		call := w.watch.SystemCall(r.caller.Pid)
		w.mustHear = (!call.OnlyLooks() || r.client.LacksTerm(r.node.ID)) && (r.node.ID.IsDir() || !call.UsesContents())
		if !w.mustHear {
			w.checked, w.found, w.made = nil, nil, nil
		}
	}
	return w
}

// attrContext returns the context in which to read the attributes of the request's node.
func (r *request) attrContext() context.Context {
	if !r.needsWalk() {
		return r.ctx
	}
	if r.caller.Pid == 0 {
		r.hiddenWalk = r.beginHiddenWalk()
		return r.hiddenWalk.walk.Context(r.ctx)
	}
	w := r.ownWalker()
	if !w.continuesAt(r) {
		w.begin(r)
	}
	w.walk.SkipsTimes = r.node.ID.IsDir() && w.systemCall(r).ShowsNoAttributes()
	w.checked, w.found, w.made = r.node, nil, nil
	return w.walk.Context(r.ctx)
}

func (w *walker) begin(r *request) {
	w.walk, w.hasCall, w.found, w.mounts = r.client.BeginWalk(r.node.ID), false, nil, nil
}

func (w *walker) systemCall(r *request) caller.SystemCall {
	if !w.hasCall {
		w.call, w.hasCall = w.watch.SystemCall(r.caller.Pid), true
	}
	return w.call
}

// continuesAt applies rules 2 to 4.
func (w *walker) continuesAt(r *request) bool {
	if w.made == r.node {
		return w.call != caller.Unknown && w.call == w.watch.SystemCall(r.caller.Pid)
	}
	if w.found != r.node || time.Since(w.used) > client.MaxAge {
		return false
	}
	if isDir := r.node.ID.IsDir(); isDir && !w.mounts.Lacks(w.name) || !isDir && r.table.MayBeHeld(r.node) {
		return false
	}
	return w.call == w.watch.SystemCall(r.caller.Pid) && (!r.node.ID.IsDir() || !w.call.MayStartIn(r.caller.Pid, w.name))
}

// checkedContext returns the context for a lookup in the request's node, or for an open of it.
func (r *request) checkedContext() context.Context {
	if !r.needsWalk() {
		return r.ctx
	}
	var walk *client.Walk
	if r.caller.Pid == 0 {
		walk = new(r.continueHiddenWalk())
	} else {
		w := r.ownWalker()
		if w.checked != r.node {
			w.begin(r)
		}
		walk, w.found = &w.walk, nil
	}
	walk.SkipsTimes = true // The kernel asks again before it shows them.
	return walk.Context(r.ctx)
}

// noteFound follows a lookup that has found something.
func (r *request) noteFound(name string, answer *fuse.EntryOut) {
	w := r.walker
	if w == nil || !r.needsWalk() || !answer.IsDir() && !answer.IsRegular() { // The kernel opens the other kinds without asking.
		return
	}
	found := r.table.Node(answer.NodeId)
	if found.ID.Snapshot != 0 || !w.systemCall(r).ChecksEveryStep() {
		return
	}
	if w.found, w.name = found, name; !found.ID.IsDir() {
		r.table.NoteUnheld(found)
	} else if w.mounts == nil {
		w.mounts = r.walkers.mounts.Of(r.caller.Pid)
	}
}

// noteMade follows a create that has made the request's node.
func (r *request) noteMade() {
	if r.needsWalk() && r.caller.Pid != 0 {
		w := r.ownWalker()
		w.made, w.walk = r.node, r.client.BeginWalkAtMade(r.node.ID)
	}
}
