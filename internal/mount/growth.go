package mount

import (
	"context"
	"maps"
	"slices"
	"sync"

	"github.com/realmfs/realmfs/client"
	"github.com/realmfs/realmfs/internal/wire"
)

// If a read of a direct handle is asynchronous and begins at the size that the kernel has, the
// kernel ends it without asking. So the mount must raise that size unasked. A stat of every open
// file would swamp the metas, so it glances at all of them, and asks only about those that differ.

const growthPoll = client.MaxAge / 2

// followGrowth ends with the mount.
func (f *fileSystem) followGrowth() {
	for wire.Sleep(f.ctx, growthPoll) == nil {
		if files := f.readDirectly(); len(files) > 0 { // So the client has come.
			go f.catchUpAll(files) // One file's servers must not hold up the others' next round.
		}
	}
}

func (f *fileSystem) catchUpAll(files map[client.Node][]*node) {
	ctx, cancel := context.WithTimeout(f.ctx, client.MaxAge)
	defer cancel()
	var round sync.WaitGroup
	defer round.Wait()
	f.client.Glance(ctx, slices.Collect(maps.Keys(files)), func(seen client.Glimpse) {
		for _, n := range files[seen.Node] {
			if n.length.reaches(seen.Size) && !f.isOpenWithOtherOwner(n, client.Attr{UID: seen.UID, GID: seen.GID}) {
				continue
			}
			round.Go(func() {
				r := request{fileSystem: f, ctx: ctx}
				r.catchUp(n, client.Latest)
				r.pushOwner(n)
			})
		}
	})
}

// catchUp gives the kernel an open file's size, if that has grown and the servers tell it.
func (r *request) catchUp(n *node, fresh client.Freshness) {
	if attr, err := r.client.Stat(r.ctx, n.ID, fresh); err == nil && !n.length.reaches(attr.Size) {
		r.refresh(n, attr)
	}
}

// readDirectly returns the nodes of each file that are open for direct reads.
func (f *fileSystem) readDirectly() map[client.Node][]*node {
	files := map[client.Node][]*node{}
	for _, n := range f.table.AllOpen() {
		if n.pages != nil && n.pages.hasDirectReader() { // A directory has none.
			files[n.ID] = append(files[n.ID], n)
		}
	}
	return files
}

func (p *pages) hasDirectReader() bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	for _, how := range p.handles {
		if how.direct && how.reads {
			return true
		}
	}
	return false
}
