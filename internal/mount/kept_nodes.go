package mount

import (
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/realmfs/realmfs/client"
	"github.com/realmfs/realmfs/internal/mount/caller"
	"github.com/realmfs/realmfs/internal/wire"
)

// A descriptor with O_PATH, or of a FIFO, keeps a node without a handle. Calls through it have no lookup, so the poll must renew that
// node's owner too (poll.go). The mount hears of neither the open nor the close, and the kernel may not forget the node for days.
// So procfs has to tell which are kept. The process that may have opened one is looked at before the next poll, and all are now and then,
// for descriptors that have been passed on or closed. journal/polling-kept-nodes.md has the other options.

const (
	// maxOpeners bounds the processes that wait for a look. Any more are left to the census.
	maxOpeners = 256
	// A census of all processes is followed by a rest of censusRestFactor times its length, and of at least minCensusRest.
	censusRestFactor = 100
	minCensusRest    = 2 * time.Second
)

// keptNodes has the live nodes that descriptors keep without a handle. The zero value is ready.
type keptNodes struct {
	hasFIFOs atomic.Bool // The kernel has been given one.

	mu      sync.Mutex
	openers map[uint32]bool // The threads that may have opened such a descriptor since the last look.
	nodes   []*node         // It is replaced, and never changed.
}

// noteIfKept precedes an answer that may end the path of an open.
func (r *request) noteIfKept(attr client.Attr) {
	k, thread := &r.kept, r.caller.Pid
	if attr.Node.ReadOnly() || thread == 0 {
		return
	} else if attr.Mode&syscall.S_IFMT == syscall.S_IFIFO {
		k.hasFIFOs.Store(true)
	} else if !r.mayOpenPath() || isOwnThread(thread) {
		return
	}
	k.mu.Lock()
	defer k.mu.Unlock()
	if k.openers == nil {
		k.openers = map[uint32]bool{}
	}
	if len(k.openers) < maxOpeners {
		k.openers[thread] = true
	}
}

// mayOpenPath costs no look at procfs, since every open is a walk, which has had one (walks.go).
func (r *request) mayOpenPath() bool {
	if !r.needsWalk() {
		return false
	}
	call := r.ownWalker().systemCall(r)
	return call.OpensPath() || call != caller.Unknown && call.MayOpenPath()
}

func (k *keptNodes) takeOpeners() (openers map[uint32]bool) {
	k.mu.Lock()
	defer k.mu.Unlock()
	openers, k.openers = k.openers, nil
	return openers
}

func (k *keptNodes) all() []*node {
	k.mu.Lock()
	defer k.mu.Unlock()
	return k.nodes
}

// watchKeptNodes ends with the mount. One that has taken another's place begins with a census.
func (f *fileSystem) watchKeptNodes() {
	inherited := f.liveNodes(func(n *node) bool { return n.ID != client.Root })
	for _, n := range inherited {
		if f.table.LastAttr(n).Mode&syscall.S_IFMT == syscall.S_IFIFO {
			f.kept.hasFIFOs.Store(true)
		}
	}
	w := keptWatch{found: map[uint64]bool{}, wantsCensus: len(inherited) > 0}
	for wire.Sleep(f.ctx, openPoll/2) == nil {
		if !w.look(f.kept.takeOpeners(), caller.Census{Device: f.kernel.Number(), FIFOs: f.kept.hasFIFOs.Load()}) {
			continue
		}
		var nodes []*node
		if len(w.found)+len(w.foundBefore) > 0 {
			nodes = f.liveNodes(func(n *node) bool { return w.found[inodeNumber(n.ID)] || w.foundBefore[inodeNumber(n.ID)] })
		}
		f.kept.mu.Lock()
		f.kept.nodes = nodes
		f.kept.mu.Unlock()
	}
}

// liveNodes returns those that pass a test, and are not made up.
func (f *fileSystem) liveNodes(passes func(*node) bool) []*node {
	return f.table.Select(func(n *node) bool { return !n.ID.ReadOnly() && n != f.self.dir && passes(n) })
}

// keptWatch is the state of watchKeptNodes.
type keptWatch struct {
	// These have inode numbers, since the latest census began and from the one before. A census can miss a
	// descriptor that changes hands meanwhile, so it takes two to drop a node.
	found, foundBefore map[uint64]bool

	earlier     map[uint32]bool // The openers of the last look, whose opens may not have returned by then.
	wantsCensus bool
	restsUntil  time.Time
}

// look reports false if it has had nothing to do.
func (w *keptWatch) look(openers map[uint32]bool, census caller.Census) (hasLooked bool) {
	if began := time.Now(); w.wantsCensus && began.After(w.restsUntil) {
		w.found, w.foundBefore = map[uint64]bool{}, w.found
		census.AddAll(w.found)
		w.restsUntil = time.Now().Add(max(censusRestFactor*time.Since(began), minCensusRest))
		hasLooked, w.wantsCensus = true, len(w.found)+len(w.foundBefore) > 0
	}
	for _, threads := range []map[uint32]bool{w.earlier, openers} {
		for thread := range threads {
			census.Add(w.found, thread)
			hasLooked, w.wantsCensus = true, true
		}
	}
	w.earlier = openers
	return hasLooked
}
