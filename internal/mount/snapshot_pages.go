package mount

import (
	"github.com/realmfs/realmfs/client"
	"github.com/realmfs/realmfs/internal/wire"
)

// maxPreloaded is the size up to which the kernel would read all of a file at its first read.
const maxPreloaded = 64 << 10

// preload gives the kernel the pages of a snapshot's small file at its first open, if the client has them in memory.
// That spares the read a request. Otherwise it only starts their fetch.
func (r *request) preload(file *client.File, size uint64) {
	if r.node.ID.Snapshot == 0 || size == 0 || size > maxPreloaded || r.node.preloaded.Swap(true) {
		return
	}
	data := wire.TakeBuffer(int(size))
	defer wire.ReturnBuffer(data)
	if _, err := file.ReadAt(cancelled, data, 0); err == nil {
		r.kernel.StorePages(r.node.Number, data)
	}
}
