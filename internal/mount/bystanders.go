package mount

import (
	"context"
	"slices"
	"time"

	"github.com/realmfs/realmfs/client"
	"github.com/realmfs/realmfs/internal/mount/caller"
	"github.com/realmfs/realmfs/internal/mount/mapped"
)

// A write-back does not say whose stores it has, so it counts against every handle that can be mapped. But the first store
// to a saved page takes a page fault. A process that has had none from another's open until its close has stored nothing meanwhile.

// savingLimit bounds an open's wait for the pages to be saved. Nobody is a bystander then.
const savingLimit = 500 * time.Millisecond

// bystander is a handle that had written nothing when another was opened.
type bystander struct {
	file    *client.File
	process uint32
	faults  uint64
}

// findBystanders precedes the answer to an open for reading and writing.
func (r *request) findBystanders(own uint64) (found []bystander) {
	if !r.node.mapped.MayHaveWrites() {
		return nil
	}
	r.kernel.Relieve()
	for _, handle := range r.node.pages.MappableHandles() {
		entry, isOpen := r.audiences.Load(handle)
		file := r.files.get(handle)
		if handle == own || !isOpen || file == nil || file.MayHaveWritten() {
			continue
		}
		a := entry.(*audience)
		a.mu.Lock()
		process := a.author
		a.mu.Unlock()
		if faults, known := caller.Faults(process); known && len(found) < maxCrew {
			found = append(found, bystander{file, process, faults})
		}
	}
	if len(found) == 0 {
		return nil
	}
	ctx, cancel := context.WithTimeout(r.ctx, savingLimit)
	defer cancel()
	if r.mappings.Await(ctx, mapped.Change{}) != nil {
		return nil
	}
	return slices.DeleteFunc(found, func(b bystander) bool { return b.file.MayHaveWritten() })
}

// acquitBystanders follows a close that has confirmed the file's mapped writes.
func (a *audience) acquitBystanders() {
	for _, b := range a.bystanders {
		b.file.DisownWriteBacks(func() bool {
			faults, known := caller.Faults(b.process)
			return known && faults == b.faults && caller.IsChildless(b.process)
		})
	}
}
