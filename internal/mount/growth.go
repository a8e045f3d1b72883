package mount

import (
	"bytes"
	"context"
	"fmt"
	"os"
	"sync"

	"github.com/realmfs/realmfs/client"
	"github.com/realmfs/realmfs/internal/wire"
)

// If a read of a direct handle is asynchronous and begins at the size that the kernel has, the
// kernel ends it without asking. So the mount must raise that size unasked. Doing so for every open
// file would swamp the metas, so it does it for the processes that can make such reads.

const growthPoll = client.MaxAge / 2

// followGrowth ends with the mount.
func (f *fileSystem) followGrowth() {
	for wire.Sleep(f.ctx, growthPoll) == nil {
		followed := map[*node]bool{}
		for process, nodes := range f.table.directReaders() {
			if readsAsynchronously(process) {
				for _, n := range nodes {
					followed[n] = true
				}
			}
		}
		ctx, cancel := context.WithTimeout(f.ctx, client.MaxAge) // One file's servers must not hold up the others.
		var round sync.WaitGroup
		for n := range followed {
			r := request{fileSystem: f, ctx: ctx}
			round.Go(func() { r.catchUp(n, client.Latest) })
		}
		round.Wait()
		cancel()
	}
}

// catchUp gives the kernel an open file's size, if that has grown and the servers tell it.
func (r *request) catchUp(n *node, fresh client.Freshness) {
	if attr, err := r.client.Stat(r.ctx, n.id, fresh); err == nil && !n.length.reaches(attr.Size) {
		r.refresh(n, attr)
	}
}

// directReaders returns the nodes that each visible process has opened for direct reads.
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
				readers[how.reader] = append(readers[how.reader], n)
			}
			n.pages.mu.Unlock()
		}
	}
	delete(readers, 0)
	return readers
}

// readsAsynchronously reports whether a process has mapped a ring of io_setup or io_uring_setup.
func readsAsynchronously(process uint32) bool {
	mapped, _ := os.ReadFile(fmt.Sprintf("/proc/%d/maps", process))
	return bytes.Contains(mapped, []byte("/[aio]")) || bytes.Contains(mapped, []byte("[io_uring]"))
}
