package mount

import (
	"slices"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"

	"github.com/realmfs/realmfs/internal/mount/caller"
)

// A process that has closed a file and kept a mapping of it sends no FLUSH as it dies, and the RELEASE names no process.
// So a handle watches those that may have it mapped, and asks at its end how they have ended.

// mapsLimit bounds a look at the mappings of a process that is closing a file, since that may be an exec.
const mapsLimit = 100 * time.Millisecond

// mapsForWriting reports whether the caller has a shared, writable mapping of the request's file.
func (r *request) mapsForWriting(limit time.Duration) (maps, known bool) {
	thread, device, inode := r.caller.Pid, r.kernel.Number(), inodeNumber(r.node.ID)
	r.kernel.Relieve()
	return within(limit, func() (bool, bool) { return caller.MapsForWriting(thread, device, inode) })
}

func (f *fileSystem) watchMapper(a *audience, process uint32) {
	a.mu.Lock()
	defer a.mu.Unlock()
	if process == 0 || len(a.mappers) >= maxCrew || a.indexOfMapperLocked(process) >= 0 {
		return
	}
	if exit := f.exits.Watch(process); exit != nil {
		a.mappers = append(a.mappers, exit)
	}
}

func (a *audience) hasMappers() bool {
	a.mu.Lock()
	defer a.mu.Unlock()
	return len(a.mappers) > 0
}

func (a *audience) isOfCrewLocked(process uint32) bool {
	return process == a.author || slices.Contains(a.crew, process)
}

func (a *audience) indexOfMapperLocked(process uint32) int {
	return slices.IndexFunc(a.mappers, func(exit *caller.Exit) bool { return exit.Process == process })
}

// noteCloseByMapper watches a process from its close on only if it has kept a mapping. One that has no pages yet is found by its first fill.
func (r *request) noteCloseByMapper(in *fuse.FlushIn) {
	a := r.audienceOf(in.Fh)
	if !r.node.pages.IsMappable(in.Fh) || !r.node.mapped.MayHaveWrites() && !a.hasMappers() {
		return
	}
	process := caller.Process(in.Pid)
	a.mu.Lock()
	isOfCrew, isWatched := a.isOfCrewLocked(process), a.indexOfMapperLocked(process) >= 0
	a.mu.Unlock()
	// Most others are children between a fork and an exec. One that is dying has lost its mappings already.
	if !isOfCrew && (!isWatched || caller.DiesOfSignal(in.Pid)) {
		return
	}
	if maps, _ := r.mapsForWriting(mapsLimit); maps {
		r.watchMapper(a, process)
		return
	}
	a.mu.Lock()
	defer a.mu.Unlock()
	if i := a.indexOfMapperLocked(process); i >= 0 {
		r.exits.Forget(a.mappers[i])
		a.mappers = slices.Delete(a.mappers, i, i+1)
	}
}

// forgetMappers reports whether a signal may have ended any of a handle's.
func (f *fileSystem) forgetMappers(a *audience) (died bool) {
	a.mu.Lock()
	defer a.mu.Unlock()
	for _, exit := range a.mappers {
		died = died || exit.MayBeKilled()
		f.exits.Forget(exit)
	}
	a.mappers = nil
	return died || a.mapperHasDied
}
