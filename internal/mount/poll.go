package mount

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"sync"

	"github.com/hanwen/go-fuse/v2/fuse"

	"github.com/realmfs/realmfs/client"
	"github.com/realmfs/realmfs/internal/wire"
)

// The kernel uses some of what it has of an open file without asking. It ends an asynchronous read of a direct handle at the size, judges
// fchmod by the owner, and serves mappings, sendfile and splice from the pages. So the mount must renew those unasked. A stat of
// all that is open would swamp the metas, so it glances at all of it, and asks only about what differs.

const openPoll = client.MaxAge / 2

// pollOpenNodes ends with the mount. It begins with a round, or remounts in a row could put all off.
func (f *fileSystem) pollOpenNodes(wasOpen map[*node]int) {
	for atOnce := len(wasOpen) > 0; atOnce || wire.AwaitTick(f.ctx, openPoll) == nil; atOnce = false {
		isOpen, polled := f.tasks.withoutUnwatched(f.table.AllOpen()), map[client.Node][]*node{}
		for n, handles := range isOpen {
			if handles > 0 && !n.ID.ReadOnly() && (wasOpen[n] > 0 || n.hasReader() || n.mayHavePages()) { // A brief listing or save costs no call.
				polled[n.ID] = append(polled[n.ID], n)
			}
		}
		for _, n := range f.kept.all() {
			if !slices.Contains(polled[n.ID], n) {
				polled[n.ID] = append(polled[n.ID], n)
			}
		}
		wasOpen = isOpen
		if len(polled) > 0 { // So the client has come.
			go f.catchUpAll(polled) // One file's servers must not hold up the others' next round.
		}
	}
}

func (n *node) hasReader() bool { return !n.ID.IsDir() && n.pages.HasReader() }

func (n *node) mayHavePages() bool { return !n.ID.IsDir() && n.pages.MayHavePages() }

func (f *fileSystem) catchUpAll(polled map[client.Node][]*node) {
	ctx, cancel := context.WithTimeout(f.ctx, client.MaxAge)
	defer cancel()
	var round sync.WaitGroup
	defer round.Wait()
	r := request{fileSystem: f, ctx: ctx}
	f.client.Glance(ctx, slices.Collect(maps.Keys(polled)), func(seen client.Glimpse) {
		for _, n := range polled[seen.Node] {
			isOpen := f.table.IsOpen(n)
			if isOpen && n.mayHavePages() && !n.pages.Mirror.Shows(seen) && n.pages.IsIdle() { // Otherwise a drop may be stuck, and more would pile up.
				round.Go(func() { r.renewPages(n) })
			} else if n.hasReader() && !n.pages.Reaches(seen.Size) {
				round.Go(func() { r.catchUp(n, client.Latest) })
			}
			mode := cmp.Or(seen.Mode, f.table.LastAttr(n).Mode)
			if f.needsPush(n, permissions{mode, fuse.Owner{Uid: seen.UID, Gid: seen.GID}}) {
				round.Go(func() { r.pushPermissions(n) })
			}
		}
	})
}

func (r *request) renewPages(n *node) {
	if attr, err := r.client.Stat(r.ctx, n.ID, client.Latest); err == nil { // Otherwise the next round tries again.
		r.refresh(n, attr)
	}
}
