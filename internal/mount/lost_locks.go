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
	mu     sync.Mutex // It is held while their files in procfs are read.
	byLoss map[*client.File]*caller.Family
}

// mayActUnderLostLock reports whether the caller may be one of them.
func (r *request) mayActUnderLostLock() bool {
	lost := r.client.LostLocks()
	// A family must meet a stranger before that has the file open.
	if len(lost) == 0 || r.ignoresLocks && !slices.ContainsFunc(lost, func(f *client.File) bool { return f.Node() == r.node.ID }) {
		return false
	}
	return r.isFormerHolder(lost) && !r.ignoresLocks && r.client.KeepsLostLocks(r.ctx)
}

func (r *request) isFormerHolder(lost []*client.File) bool {
	all := &r.formerHolders
	r.kernel.Relieve()
	all.mu.Lock()
	defer all.mu.Unlock()
	if all.byLoss == nil {
		all.byLoss = map[*client.File]*caller.Family{}
	}
	maps.DeleteFunc(all.byLoss, func(file *client.File, _ *caller.Family) bool { return !slices.Contains(lost, file) })
	for _, file := range lost {
		if all.byLoss[file] == nil {
			all.byLoss[file] = caller.FamilyOf(r.kernel.Number(), inodeNumber(file.Node()))
		}
	}
	thread := caller.Seen(r.caller.Pid)
	return slices.ContainsFunc(lost, func(file *client.File) bool { return all.byLoss[file].MayHave(thread) })
}

// barred returns an origin whose changes the client refuses.
func barred(origin *client.Origin) *client.Origin {
	task := &client.Task{}
	task.Bar()
	return new(origin.Or(client.Origin{Tasks: []*client.Task{task}}))
}
