package mount

import (
	"github.com/realmfs/realmfs/internal/mount/caller"
	"github.com/realmfs/realmfs/internal/mount/spans"
)

// A direct read pins the pages of its buffer before it asks. If those belong to a mapped file, the kernel may drop
// them from that file meanwhile, and the bytes then go into pages that nobody will write back. The mount can neither prevent nor
// see such a drop. So it writes the bytes to the mapped file itself, and drops the pages as after any direct write.

// saveIfReadIntoMapping precedes the answer to a direct read. Its errors are those of a write-back, which msync and close report.
func (r *request) saveIfReadIntoMapping(offset uint64, data []byte) {
	if len(data) == 0 || r.mappings.IsEmpty() {
		return
	}
	r.kernel.Relieve()
	thread, piece := r.caller.Pid, caller.Piece{Inode: inodeNumber(r.node.ID), Offset: offset, Size: uint64(len(data))}
	destinations, _ := within(lookLimit, func() ([]caller.Destination, bool) {
		return caller.AwaitSystemCall(thread, lookLimit).Destinations(thread, piece), true
	})
	for _, to := range destinations {
		if to.Device != r.kernel.Number() {
			continue
		}
		for _, n := range r.table.OpenNodes(r.table.OpenWithNumber(to.Inode)) {
			r.savePastPages(n, to.Offset, data[to.Start:to.End])
		}
	}
}

// savePastPages does nothing unless the node can be mapped for writing.
func (f *fileSystem) savePastPages(n *node, offset uint64, data []byte) {
	n.borrowing.Lock()
	handle, found := n.pages.MappableHandle()
	if found {
		n.mapped.SaveAhead(f.ctx, writeBackFile{f.files.get(handle), f, n}, offset, data)
	}
	n.borrowing.Unlock()
	if found {
		<-f.beginDropping(n, spans.At(offset, data))
	}
}

// awaitBorrower keeps a mappable handle from being closed under savePastPages.
func (f *fileSystem) awaitBorrower(n *node) {
	f.acquire(&n.borrowing)
	n.borrowing.Unlock()
}
