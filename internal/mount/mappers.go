package mount

import (
	"slices"
	"sync"
	"syscall"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"

	"github.com/realmfs/realmfs/client"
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

// mapperSearch is the latest search of all processes for a node's writable mappings. Its fills share that.
type mapperSearch struct {
	mu      sync.Mutex // It is held during a search.
	found   bool
	expires time.Time
}

// searchOneIn is the part of the time that those searches may take.
const searchOneIn = 5

// mayBeMappedForWriting asks the same of every process, and is true in doubt. The caller and those
// that have opened the file are looked at each time, and the others only now and then.
func (r *request) mayBeMappedForWriting(byMappableHandle bool) bool {
	procfs, device, inode, search := r.host, r.kernel.Number(), inodeNumber(r.node.ID), &r.node.mapperSearch
	r.acquire(&search.mu)
	defer search.mu.Unlock()
	if search.found && time.Now().Before(search.expires) {
		return true
	}
	showsAll, suspects := procfs.ShowsAll(), append(r.mappableOpeners(), r.caller.Pid)
	if !showsAll {
		procfs = "/proc"
	}
	mayMap := func(thread uint32) bool {
		maps, known := caller.MapsForWriting(thread, device, inode)
		return maps || !known && !showsAll
	}
	r.kernel.Relieve()
	if maps, known := within(lookLimit, func() (bool, bool) { return slices.ContainsFunc(suspects, mayMap), true }); maps || !known {
		return true
	}
	if began := time.Now(); began.After(search.expires) || byMappableHandle && !caller.IsVisible(r.caller.Pid) {
		maps, known := within(lookLimit, func() (bool, bool) { return procfs.MapsForWriting(device, inode), true })
		search.found, search.expires = maps || !known, began.Add(searchOneIn*time.Since(began))
	}
	return search.found
}

// mappableOpeners returns the processes that have opened the request's node for reading and writing.
func (r *request) mappableOpeners() (processes []uint32) {
	for _, handle := range r.node.pages.MappableHandles() {
		if entry, isOpen := r.audiences.Load(handle); isOpen {
			a := entry.(*audience)
			a.mu.Lock()
			processes = append(processes, a.crew[:min(1, len(a.crew))]...)
			a.mu.Unlock()
		}
	}
	return slices.Compact(slices.Sorted(slices.Values(processes)))
}

// hostSearchPause is the time between one fill's searches of the host's procfs.
const hostSearchPause = 2 * time.Second

// mapper describes the caller of a fill. A hidden one has ended if nobody is left who could have its handle.
func (r *request) mapper() client.Mapper {
	searched := time.Now()
	return client.Mapper{
		IsWritable: r.mayBeMappedForWriting,
		HasEnded: func() bool {
			if caller.IsVisible(r.caller.Pid) || time.Since(searched) < hostSearchPause {
				return false
			}
			defer func() { searched = time.Now() }()
			return !r.host.MayHaveWriter(r.kernel.Number(), inodeNumber(r.node.ID))
		},
	}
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

func (a *audience) isOfCrewLocked(process uint32) bool {
	return process == a.author || slices.Contains(a.crew, process)
}

func (a *audience) indexOfMapperLocked(process uint32) int {
	return slices.IndexFunc(a.mappers, func(exit *caller.Exit) bool { return exit.Process == process })
}

// noteCloseByMapper watches a process from its close on only if it has kept a mapping. One that has no pages yet is found by its first fill.
func (r *request) noteCloseByMapper(in *fuse.FlushIn) {
	if !r.node.mapped.MayHaveWrites() || !r.node.pages.IsMappable(in.Fh) {
		return
	}
	a, process := r.audienceOf(in.Fh), caller.Process(in.Pid)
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

// forgetMappers reports whether a signal has ended any of a handle's. A mere worker's SIGTERM does not count, since a pool ends idle ones so.
func (f *fileSystem) forgetMappers(a *audience) (died bool) {
	a.mu.Lock()
	defer a.mu.Unlock()
	for _, exit := range a.mappers {
		signal := exit.Signal()
		died = died || signal != 0 && (signal != syscall.SIGTERM || a.isOfCrewLocked(exit.Process))
		f.exits.Forget(exit)
	}
	a.mappers = nil
	return died
}
