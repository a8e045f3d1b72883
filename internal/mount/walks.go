package mount

import (
	"context"
	"errors"
	"log/slog"
	"maps"
	"os"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"

	"github.com/realmfs/realmfs/client"
	"github.com/realmfs/realmfs/internal/mount/callcount"
	"github.com/realmfs/realmfs/internal/mount/caller"
)

// A mount that does not trust its clocks must hear from a shard during each system call. To ask only once, it makes
// the requests of one call into one client.Walk. FUSE does not say where a call begins, and any step can end one: a lookup
// may cross into a mount that nobody here can see. So a request continues its thread's walk only in these cases, and otherwise asks:
//
//  1. A lookup follows a request for its directory's attributes. The kernel sends that in every call that looks up a name
//     there, since it checks permissions first and may keep no attributes. Or it follows the lookup that has lent those (passing.go), which followed such a request.
//  2. The kernel's count of the thread's system calls has not changed (package callcount), and the request is about the node that
//     the thread has just found, made or asked about, or follows the end of its paths. Without that count, each step takes a round trip.
//
// After "..", a link or a rename's first path, the kernel may have read a link on another file system that is newer
// than the walk. What that leads to must be no older, so a new walk begins (journal/one-walk-for-a-call.md). The exception is in first_path.go.
//
// A mount that does trust its clocks walks so too, since its operator can be wrong, unless the call is known to lead to no change by a name.
// At a shard that refuses it a term, it walks in those calls as well.

// maxWalkers bounds the threads that are remembered, each of which takes a descriptor.
const maxWalkers = 256

// walker is how far a thread's system call has got.
type walker struct {
	walk      client.Walk
	checked   *node  // Whose attributes the thread has last asked for (rule 1).
	found     *node  // What its latest request has found or made (rule 2).
	reached   *node  // The same, until the next lookup.
	isAtEnd   bool   // Its latest lookup has left its call no further step.
	count     uint64 // Of its system calls, when the walk began.
	isCounted bool
	call      caller.SystemCall // It is read once for each walk.
	hasCall   bool
	lookups   lastLookups
	watch     caller.Watch
	used      time.Time

	checkedWays []*view // Since the count last changed (way_walks.go).
	launch      uint64  // The handle by which the thread has asked to keep its walk (launches.go), or 0.
	shifts      uint64  // Those of moves, when the walk began.

	told  *toldPaths // Of its latest call, or nil.
	first firstPath

	mustHear bool // Its present call may lead to a change, or has no term to go by. Only a mount that trusts its clocks sets it.
}

// walkers has the threads that are between two requests.
type walkers struct {
	mu       sync.Mutex
	byThread map[uint32]*walker
	counter  *callcount.Counter // It is set before the first request, and may be nil.

	pathReaders atomic.Int32
}

// CountCallsVariable names the environment variable that, set to 0, keeps a mount from loading a BPF program. Counting spares
// a path all its round trips but one, and slows every system call of the machine a little (journal/counting-system-calls.md).
const CountCallsVariable = "REALMFS_COUNT_CALLS"

// countCalls keeps the counter until the process ends, since a detached mount may get requests until then.
func (all *walkers) countCalls(log *slog.Logger) {
	err := errors.New(CountCallsVariable + " is 0")
	if os.Getenv(CountCallsVariable) != "0" {
		all.counter, err = callcount.Open(callcount.SharedName)
	}
	if err != nil {
		log.Info("system calls are not counted, so each step of a path takes a round trip", "reason", err)
	}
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
	return r.node.ID.Snapshot == 0 && (!r.client.TrustsClocks() || r.ownWalker().mustHear)
}

// ownWalker returns that of the request's thread.
func (r *request) ownWalker() *walker {
	if r.walker != nil {
		return r.walker
	}
	w := r.walkers.take(r.caller.Pid)
	goesOn := w.mustHear && r.op == opLookup && w.checked == r.node // By rule 1.
	if r.walker = w; r.client.TrustsClocks() && !goesOn {
		call := w.watch.SystemCall(r.caller.Pid)
		w.mustHear = (!call.OnlyLooks() || r.client.LacksTerm(r.node.ID)) && (r.node.ID.IsDir() || !call.UsesContents())
		if !w.mustHear {
			w.checked, w.found, w.isCounted = nil, nil, false
		}
	}
	return w
}

// attrContext returns the context in which to read the attributes of the request's node.
func (r *request) attrContext() context.Context {
	if !r.needsWalk() {
		return r.ctx
	}
	w := r.ownWalker()
	if !w.mayCheck(r.node) || !w.isInItsCall(r) {
		w.beginPath(r)
	}
	w.walk.SkipsTimes = r.node.ID.IsDir() && w.systemCall(r).ShowsNoAttributes()
	w.checked, w.found = r.node, nil
	w.lookups.isComplete, w.lookups.inARow = true, 0 // This request precedes a rename's lookups.
	return w.walk.Context(r.ctx)
}

// mayCheck reports whether the attributes of a node belong to the walk, if they are asked for in its call. An open checks
// its directory twice before it creates, and has no second path. The other changes check theirs again after their last lookup.
func (w *walker) mayCheck(n *node) bool {
	return w.found == n || w.reached == n && w.call.MayCreateFile() || w.isAtEnd && w.call.ChangesLastName()
}

func (w *walker) begin(r *request) {
	if r.hasBegunWalk {
		return
	} else if shifts := r.moves.shifts.Load(); shifts != w.shifts || !w.isLaunching(r) {
		w.shifts, w.walk = shifts, r.client.BeginWalk(r.node.ID)
	}
	w.hasCall, w.found, w.reached, w.isAtEnd = false, nil, nil, false
	count, isCounted := r.walkers.counter.Count(r.caller.Pid)
	if !w.isCounted || count != w.count {
		w.checkedWays = nil
	}
	w.count, w.isCounted = count, isCounted
	r.firstSteps.note(r.caller.Pid, w.count, w.isCounted && r.hasLoggedAllWrites())
}

func (w *walker) systemCall(r *request) caller.SystemCall {
	if !w.hasCall {
		w.call, w.hasCall = w.watch.SystemCall(r.caller.Pid), true
	}
	return w.call
}

// presentCall spares the look at procfs if the count shows that the walk's has been at the same call.
func (w *walker) presentCall(r *request) caller.SystemCall {
	if w.isCounted && w.hasCall {
		if count, isCounted := r.walkers.counter.Count(r.caller.Pid); isCounted && count == w.count {
			return w.call
		}
	}
	return w.watch.SystemCall(r.caller.Pid)
}

// isInItsCall reports whether a request is certain to be of the system call in which the walk began.
// The count shows that no other has begun. Procfs shows that the thread is in one at all, unlike a worker of the kernel or a thread that dumps core.
func (w *walker) isInItsCall(r *request) bool {
	if !w.isCounted || !w.hasCall || !w.call.IsOneOperation() {
		return false
	}
	count, isCounted := r.walkers.counter.Count(r.caller.Pid)
	return isCounted && count == w.count && w.call == w.watch.SystemCall(r.caller.Pid)
}

// checkedContext returns the context for a lookup in the request's node, or for an open of it.
func (r *request) checkedContext() context.Context {
	if !r.needsWalk() {
		return r.ctx
	}
	w := r.ownWalker()
	if w.checked != r.node || r.op != opLookup && !w.isInItsCall(r) { // The kernel opens files for fanotify without any check.
		w.begin(r)
	}
	w.found, w.walk.SkipsTimes = nil, r.op != opLookup || !w.systemCall(r).IsStat() // A stat may show what its lookup has found (passing.go).
	return w.walk.Context(r.ctx)
}

// xattrContext returns the context in which to read the extended attributes of the request's node.
func (r *request) xattrContext() context.Context {
	if !r.needsWalk() {
		return r.ctx
	} else if w := r.ownWalker(); w.reached == r.node && w.isInItsCall(r) {
		return w.walk.Context(r.ctx)
	}
	return r.ctx
}

// beginStep precedes a lookup, which may lead anywhere.
func (r *request) beginStep() {
	if r.needsWalk() {
		w := r.ownWalker()
		w.reached, w.isAtEnd = nil, false
	}
}

// noteStep follows a lookup. No path goes on from a regular file, or from an absence.
func (w *walker) noteStep(at client.Place, found client.Attr, err error) {
	w.lookups.note(at, found.Node)
	w.isAtEnd = client.Errno(err) == syscall.ENOENT || err == nil && found.Mode&syscall.S_IFMT == syscall.S_IFREG
}

// noteFound follows a lookup that has found something.
func (r *request) noteFound(answer *fuse.EntryOut) {
	if w := r.walker; w != nil && r.needsWalk() {
		w.noteFound(r, r.table.Node(answer.NodeId))
	}
}

func (w *walker) noteFound(r *request, found *node) {
	if w.isCounted {
		w.found, w.reached = found, found
		w.systemCall(r)
	}
}

// noteMade follows a create that has made the request's node. Its answer will do for the check of permissions that follows.
func (r *request) noteMade() {
	if r.needsWalk() {
		w := r.ownWalker()
		w.begin(r)
		w.walk, w.checked = r.client.BeginWalkAtMade(r.node.ID), nil
		w.noteFound(r, r.node)
	}
}

// endWalk precedes an ESTALE. The kernel then walks the path again in the same call, and must find what has changed.
func (r *request) endWalk() {
	w := r.walker
	if w == nil {
		w = r.walkers.take(r.caller.Pid)
		defer r.walkers.put(r.caller.Pid, w)
	}
	w.found, w.isCounted, w.launch = nil, false, 0
}
