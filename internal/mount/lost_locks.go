package mount

import (
	"maps"
	"slices"
	"sync"

	"github.com/realmfs/realmfs/client"
	"github.com/realmfs/realmfs/internal/mount/caller"
)

// A reset frees a stuck mount, but a program that has lost a lock in the fence must not go on as if it had it.
// A lock goes with its descriptor, so whoever has that file open at the first request after the loss counts as its holder.
// They and their descendants are refused as a failed task is, until the lock has been let go.

// formerHolders has those processes, by the handle that has lost the lock. The zero value is ready.
type formerHolders struct {
	mu     sync.Mutex // It is held while procfs is searched.
	byFile map[*client.File][]*caller.Handle
}

// actsUnderLostLock reports whether the caller is one of them.
func (r *request) actsUnderLostLock() (acts bool) {
	lost, all := r.client.LostLocks(), &r.formerHolders
	if len(lost) == 0 || !caller.IsVisible(r.caller.Pid) {
		return false
	}
	r.kernel.Relieve()
	all.mu.Lock()
	defer all.mu.Unlock()
	if all.byFile == nil {
		all.byFile = map[*client.File][]*caller.Handle{}
	}
	maps.DeleteFunc(all.byFile, func(file *client.File, _ []*caller.Handle) bool { return !slices.Contains(lost, file) })
	for _, file := range lost {
		if _, known := all.byFile[file]; !known {
			all.byFile[file] = caller.Openers(r.kernel.Number(), inodeNumber(file.Node()))
		}
	}
	holders := slices.Concat(slices.Collect(maps.Values(all.byFile))...)
	caller.SearchAncestors(r.caller.Pid, func(process uint32) bool {
		acts = slices.ContainsFunc(holders, func(h *caller.Handle) bool { return h.ID == process && h.Exists() })
		return acts
	})
	return acts
}

// barred returns an origin whose changes the client refuses.
func barred(origin *client.Origin) *client.Origin {
	task := &client.Task{}
	task.Bar()
	return new(origin.Or(client.Origin{Tasks: []*client.Task{task}}))
}
