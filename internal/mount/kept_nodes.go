package mount

import (
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"

	"github.com/realmfs/realmfs/client"
	"github.com/realmfs/realmfs/internal/mount/caller"
	"github.com/realmfs/realmfs/internal/wire"
)

// A descriptor with O_PATH, or of a FIFO, keeps a node without a handle. Calls through it have no lookup, so the poll must renew that
// node's owner too (poll.go). The mount hears of neither the open nor the close, and the kernel may not forget the node for days.
// So procfs has to tell which are kept. The process that may have opened one is looked at before the next poll, and now and then for as long as it has any.
// A census of all processes finds the descriptors that have been passed on. journal/polling-kept-nodes.md has the other options.

const (
	// maxOpeners bounds the threads that wait for a look. Any more are left to the census.
	maxOpeners = 256
	// A search is followed by a rest of searchRestFactor times its length, within the two bounds.
	searchRestFactor             = 100
	minSearchRest, maxSearchRest = time.Second, 30 * time.Second
)

// keptNodes has the live nodes that descriptors keep without a handle. The zero value is ready.
type keptNodes struct {
	hasFIFOs atomic.Bool // The kernel has been given one.

	mu      sync.Mutex
	openers map[uint32]bool // The threads that may have opened such a descriptor since the last look.
	nodes   []*node         // It is replaced, and never changed.
}

// noteIfKept precedes an answer that may end the path of an open.
func (r *request) noteIfKept(n *node, attr client.Attr) {
	k, thread := &r.kept, r.caller.Pid
	if attr.Node.ReadOnly() || thread == 0 {
		return
	} else if attr.Mode&syscall.S_IFMT == syscall.S_IFIFO {
		k.hasFIFOs.Store(true)
	} else if !r.mayOpenPath() || isOwnThread(thread) {
		return
	}
	n.mayBeKept.Store(true)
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
	w := keptWatch{held: map[uint32][]uint64{}}
	for _, n := range f.table.Select(func(n *node) bool { return !n.ID.ReadOnly() && n != f.self.dir }) {
		n.mayBeKept.Store(true)
		w.wantsCensus = w.wantsCensus || n.Number != fuse.FUSE_ROOT_ID
		if f.table.LastAttr(n).Mode&syscall.S_IFMT == syscall.S_IFIFO {
			f.kept.hasFIFOs.Store(true)
		}
	}
	for wire.Sleep(f.ctx, openPoll/2) == nil {
		var openers []uint32
		for thread := range f.kept.takeOpeners() {
			openers = append(openers, caller.Process(thread))
		}
		if !w.look(openers, caller.Unopened{Device: f.kernel.Number(), FIFOs: f.kept.hasFIFOs.Load()}.Of) {
			continue
		}
		var nodes []*node
		if held := w.inodes(); len(held) > 0 {
			nodes = f.table.Select(func(n *node) bool { return n.mayBeKept.Load() && held[inodeNumber(n.ID)] })
		}
		f.kept.mu.Lock()
		f.kept.nodes = nodes
		f.kept.mu.Unlock()
	}
}

// keptWatch is the state of watchKeptNodes.
type keptWatch struct {
	held        map[uint32][]uint64 // The inode numbers, by the processes that have any.
	earlier     []uint32            // The openers of the last look, whose opens may not have returned by then.
	wantsCensus bool                // A descriptor may have been passed on.

	review, census pace // Of the holders, and of all processes.
}

// look takes the processes that may have opened something, and a way to see what one holds. It reports whether the nodes may be others now.
func (w *keptWatch) look(openers []uint32, heldBy func(process uint32) []uint64) (hasNews bool) {
	visit := func(processes []uint32) {
		for _, process := range processes {
			inodes := heldBy(process)
			if !slices.Equal(inodes, w.held[process]) {
				hasNews, w.wantsCensus = true, true
			}
			if w.held[process] = inodes; len(inodes) == 0 {
				delete(w.held, process)
			}
		}
	}
	w.review.run(func() { visit(slices.Collect(maps.Keys(w.held))) })
	if w.wantsCensus {
		w.census.run(func() {
			w.wantsCensus = false
			visit(caller.OtherProcesses())
		})
	}
	if recent := slices.Concat(w.earlier, openers); len(recent) > 0 {
		slices.Sort(recent)
		visit(slices.Compact(recent))
		hasNews, w.wantsCensus = true, true
	}
	w.earlier = openers
	return hasNews
}

func (w *keptWatch) inodes() map[uint64]bool {
	all := map[uint64]bool{}
	for _, inodes := range w.held {
		for _, inode := range inodes {
			all[inode] = true
		}
	}
	return all
}

// pace keeps a search of procfs to a small share of the time. The zero value is due.
type pace struct{ restsUntil time.Time }

func (p *pace) run(search func()) {
	if began := time.Now(); began.After(p.restsUntil) {
		search()
		p.restsUntil = time.Now().Add(min(max(searchRestFactor*time.Since(began), minSearchRest), maxSearchRest))
	}
}
