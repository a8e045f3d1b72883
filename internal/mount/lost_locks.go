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
// They and their descendants are refused as a failed task is, until the lock has been let go. So is a caller who cannot be told from them.

// formerHolders has those processes, by the handle that has lost the lock. The zero value is ready.
type formerHolders struct {
	mu     sync.Mutex // It is held while their files in procfs are read.
	byLoss map[loss]*caller.Family
}

// loss is a lost lock as one procfs shows it. A mount in a container may have callers of both kinds.
type loss struct {
	file   *client.File
	procfs caller.Host
}

// mayActUnderLostLock reports whether the caller may be one of them.
func (r *request) mayActUnderLostLock() bool {
	lost := r.client.LostLocks()
	// A family must meet a stranger before that has the file open.
	if len(lost) == 0 || r.ignoresLocks && !slices.ContainsFunc(lost, func(f *client.File) bool { return f.Node() == r.node.ID }) {
		return false
	}
	families := r.familiesOf(lost)
	acts, known := r.ask(patiently, func(t caller.Thread) bool {
		r.formerHolders.mu.Lock()
		defer r.formerHolders.mu.Unlock()
		return slices.ContainsFunc(families, func(f *caller.Family) bool { return f.Has(t) })
	})
	return !r.ignoresLocks && (acts || !known) && r.client.KeepsLostLocks(r.ctx)
}

func (r *request) familiesOf(lost []*client.File) (families []*caller.Family) {
	all, procfs := &r.formerHolders, r.host
	if r.kernel.Relieve(); caller.IsVisible(r.caller.Pid) {
		procfs = "/proc"
	}
	all.mu.Lock()
	defer all.mu.Unlock()
	if all.byLoss == nil {
		all.byLoss = map[loss]*caller.Family{}
	}
	maps.DeleteFunc(all.byLoss, func(l loss, _ *caller.Family) bool { return !slices.Contains(lost, l.file) })
	for _, file := range lost {
		l := loss{file, procfs}
		if all.byLoss[l] == nil {
			all.byLoss[l] = caller.FamilyOf(procfs, r.kernel.Number(), inodeNumber(file.Node()))
			if !caller.IsVisible(r.caller.Pid) && !r.host.ShowsAll() {
				r.log.Warn("without --host-proc, changes are refused even after a reset, until the holder of a lost lock lets go", "inode", file.Node().Ino)
			}
		}
		families = append(families, all.byLoss[l])
	}
	return families
}

// barred returns an origin whose changes the client refuses.
func barred(origin *client.Origin) *client.Origin {
	task := &client.Task{}
	task.Bar()
	return new(origin.Or(client.Origin{Tasks: []*client.Task{task}}))
}
