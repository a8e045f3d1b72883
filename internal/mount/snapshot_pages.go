package mount

import (
	"github.com/realmfs/realmfs/client"
	"github.com/realmfs/realmfs/internal/mount/device"
)

// maxSmallFile is the size up to which the kernel would read all of a file at its first read.
const maxSmallFile = 64 << 10

func isSmallSnapshotFile(attr client.Attr) bool {
	return attr.Node.Snapshot != 0 && attr.Size <= maxSmallFile
}

// handleFlags returns the bits that tell the device about a file's handles.
func handleFlags(attr client.Attr) uint64 {
	if isSmallSnapshotFile(attr) {
		return device.BriefRelease
	}
	return 0
}

// preload gives the kernel the pages of a snapshot's small file at its first open, if the client has them in memory.
// That spares the read a request. Otherwise it only starts their fetch. It never waits. Other opens of the
// node wait for it, so that none of their reads can have a page locked.
func (r *request) preload(file *client.File, attr client.Attr) {
	if !isSmallSnapshotFile(attr) || attr.Size == 0 {
		return
	}
	r.node.preloading.Do(func() {
		r.kernel.StorePages(r.node.Number, int(attr.Size), func(data []byte) bool {
			n, err := file.ReadAt(cancelled, data, 0)
			return err == nil && n == len(data)
		})
	})
}
