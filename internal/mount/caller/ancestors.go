package caller

import (
	"errors"
	"os"
	"strings"
	"syscall"
)

// maxSearches bounds how often a search starts again because an ancestor has exited under it.
const maxSearches = 4

// SearchAncestors offers a thread's process, and then each of its ancestors, until found reports true.
// It reports false if procfs did not show them all. It waits for no lock of theirs.
func SearchAncestors(thread uint32, found func(process uint32) bool) (complete bool) {
	for next, searches := thread, 0; searches < maxSearches; {
		status := read(next, "status")
		process, _ := field(status, "Tgid:", 10)
		switch parent, _ := field(status, "PPid:", 10); {
		case process == 0:
			next, searches = thread, searches+1
		case found(uint32(process)), parent == 0, found(uint32(parent)):
			return true
		default:
			next = uint32(parent)
		}
	}
	return false
}

// Handle refers to one process, and never to a later one with the same id.
type Handle struct {
	ID      uint32
	process *os.Process
}

// Open returns the process of a thread that is waiting for the mount, or nil if it has gone.
func Open(thread uint32) *Handle {
	id := Process(thread)
	if id == 0 {
		return nil
	}
	process, _ := os.FindProcess(int(id)) // It never fails on Linux.
	return &Handle{id, process}
}

// Exists reports whether the process still has its id. It sends no signal.
func (h *Handle) Exists() bool {
	return !errors.Is(h.process.Signal(syscall.Signal(0)), os.ErrProcessDone)
}

// IsEnding is true from before the process's children get another parent.
func (h *Handle) IsEnding() bool {
	return !strings.Contains(read(h.ID, "status"), "\nVmSize:") || !h.Exists()
}

// Close frees the handle's descriptor.
func (h *Handle) Close() { _ = h.process.Release() }
