package mount

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"os"
	"slices"
	"sync"

	"github.com/realmfs/realmfs/client"
	"github.com/realmfs/realmfs/internal/wire"
)

// If a read of a direct handle is asynchronous and begins at the size that the kernel has, the
// kernel ends it without asking. So the mount must raise that size unasked. Doing so for every open
// file at once would swamp the metas. So it does it for the processes that it sees can make such reads,
// and the other files take turns: their opener may be hidden, or may have passed the descriptor on.

const (
	growthPoll   = client.MaxAge / 2
	turnsPerPoll = 4
)

// followGrowth ends with the mount.
func (f *fileSystem) followGrowth() {
	var latest uint64
	for wire.Sleep(f.ctx, growthPoll) == nil {
		followed := map[*node]bool{}
		var others []*node
		for process, nodes := range f.table.directReaders() {
			if process == 0 || !readsAsynchronously(process) {
				others = append(others, nodes...)
				continue
			}
			for _, n := range nodes {
				followed[n] = true
			}
		}
		for _, n := range nextInTurn(others, latest) {
			followed[n], latest = true, n.number
		}
		ctx, cancel := context.WithTimeout(f.ctx, client.MaxAge) // One file's servers must not hold up the others.
		var round sync.WaitGroup
		for n := range followed {
			r := request{fileSystem: f, ctx: ctx}
			round.Go(func() {
				r.catchUp(n, client.Latest)
				r.pushOwner(n)
			})
		}
		round.Wait()
		cancel()
	}
}

// nextInTurn returns the nodes whose numbers come next after the latest, and then starts again.
func nextInTurn(nodes []*node, latest uint64) []*node {
	slices.SortFunc(nodes, func(a, b *node) int { return cmp.Compare(a.number-latest-1, b.number-latest-1) })
	nodes = slices.Compact(nodes)
	return nodes[:min(len(nodes), turnsPerPoll)]
}

// catchUp gives the kernel an open file's size, if that has grown and the servers tell it.
func (r *request) catchUp(n *node, fresh client.Freshness) {
	if attr, err := r.client.Stat(r.ctx, n.id, fresh); err == nil && !n.length.reaches(attr.Size) {
		r.refresh(n, attr)
	}
}

// directReaders returns the nodes that each process has opened for direct reads. Hidden ones are process 0.
func (t *table) directReaders() map[uint32][]*node {
	t.mu.Lock()
	defer t.mu.Unlock()
	readers := map[uint32][]*node{}
	for _, nodes := range t.open {
		for _, n := range nodes {
			if n.pages == nil {
				continue // It is a directory.
			}
			n.pages.mu.Lock()
			for _, how := range n.pages.handles {
				if how.direct && how.reads {
					readers[how.reader] = append(readers[how.reader], n)
				}
			}
			n.pages.mu.Unlock()
		}
	}
	return readers
}

// readsAsynchronously reports whether a process has mapped a ring of io_setup or io_uring_setup.
func readsAsynchronously(process uint32) bool {
	mapped, _ := os.ReadFile(fmt.Sprintf("/proc/%d/maps", process))
	return bytes.Contains(mapped, []byte("/[aio]")) || bytes.Contains(mapped, []byte("[io_uring]"))
}
