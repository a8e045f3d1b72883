package mount

import (
	"path"
	"slices"
	"strings"
	"sync"

	"github.com/realmfs/realmfs/internal/mount/caller"
	"github.com/realmfs/realmfs/internal/mount/device"
)

// The kernel names a change's last step only after the walk's round trip. The caller's memory has it from the start, so the mount reads
// it there, and has the client look it up beside the renewal (journal/early-lookups.md). Nobody waits for that memory, which may hang.

// maxPathReaders bounds the threads that wait for callers' memory.
const maxPathReaders = 16

// toldPaths are those that one system call seems to change.
type toldPaths struct {
	count uint64 // Of the thread's calls.
	call  caller.SystemCall

	mu      sync.Mutex
	paths   []string // Nil until they have been read.
	forward func()   // What is to follow that.
}

// beginPath begins a walk at a check of permissions, unless that can stay in the present one (first_path.go).
func (w *walker) beginPath(r *request) {
	if w.first.beginRetrace(r, w) {
		return
	}
	w.first.stop()
	w.begin(r)
	if !w.isCounted || !r.node.ID.IsDir() || r.node.ID.ReadOnly() {
		return
	}
	isFirst := w.told == nil || w.told.count != w.count
	if isFirst {
		if w.told = r.readPaths(w); w.told == nil {
			return
		}
		w.first = firstPath{origin: r.node, isRecording: w.told.call.Renames() || w.told.call.MayCreateFile()}
	}
	told, c, forecast := w.told, r.client, w.walk.NewForecast()
	told.whenRead(func() {
		// Unless a rename's second path retraces its first, both last names are in a later walk.
		if !isFirst || !told.call.Renames() || told.hasOneDirectory() {
			c.LookAhead(forecast, told.paths)
		}
	})
}

// readPaths returns nil if the call is not known to change a name.
func (r *request) readPaths(w *walker) *toldPaths {
	call, readers, thread := w.systemCall(r), &r.walkers.pathReaders, r.caller.Pid
	addresses := call.ChangedPaths()
	if len(addresses) == 0 {
		return nil
	} else if readers.Add(1) > maxPathReaders {
		readers.Add(-1)
		return nil
	}
	told := &toldPaths{count: w.count, call: call}
	go func() { // It ends with the caller's process at the latest.
		defer readers.Add(-1)
		var paths []string
		device.Apart(func() { // The page may be of a program on this mount.
			for _, address := range addresses {
				paths = append(paths, caller.ReadPath(thread, address))
			}
		})
		told.mu.Lock()
		told.paths = paths
		forward := told.forward
		told.mu.Unlock()
		if forward != nil {
			forward()
		}
	}()
	return told
}

// whenRead calls a function now or later, in place of any that is still waiting.
func (t *toldPaths) whenRead(forward func()) {
	t.mu.Lock()
	isRead := t.paths != nil
	t.forward = forward
	t.mu.Unlock()
	if isRead {
		forward()
	}
}

// hasOneDirectory reports whether the paths are known to begin at one place, to have no "..", and to differ only in their last names.
func (t *toldPaths) hasOneDirectory() bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.paths == nil || t.call.Renames() && !t.call.RenamesFromOnePlace() {
		return false
	}
	from, source := path.Split(t.paths[0])
	to, target := path.Split(t.paths[len(t.paths)-1])
	return from == to && source != "" && target != "" && !slices.Contains(strings.Split(from, "/"), "..")
}
