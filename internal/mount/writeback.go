package mount

import (
	"slices"

	"github.com/realmfs/realmfs/client"
	"github.com/realmfs/realmfs/internal/mount/spans"
)

// holdWriteBacks returns the open nodes of the request's file. The caller must resume the write-backs of each.
func (r *request) holdWriteBacks() []*node {
	nodes := r.table.OpenNodes(r.node.ID)
	for _, n := range nodes {
		n.mapped.HoldWriteBacks(r.kernel.Relieve)
	}
	return nodes
}

// holdUpWriteBack reports whether one waits for any of the nodes from holdWriteBacks.
func holdUpWriteBack(nodes []*node) bool {
	return slices.ContainsFunc(nodes, func(n *node) bool { return n.mapped.HasWaitingWriteBack() })
}

// overwrite notes bytes that have changed past the pages. It reports whether any page may have them, which must then be dropped.
func (n *node) overwrite(s spans.Span) bool {
	s = n.pages.Clip(s)
	n.mapped.Overwrite(s)
	return !s.IsEmpty()
}

// disown deals with bytes that the kernel takes to be the file's, and that are not. It may need
// the answer to the present request before it can drop them.
func (r *request) disown(s spans.Span) {
	n := r.node
	if n.overwrite(s) {
		n.pages.Mirror.Outdate() // So that an open or a lock waits until they are gone.
		n.pages.BeginDrop(s)
	}
}

// writeBack takes pages that have been written through a mapping. They are everybody's, so
// it goes on even if the caller is killed whose close has made the kernel send them.
func (r *request) writeBack(file *client.File, offset uint64, data []byte) error {
	r.kernel.Relieve() // The kernel finishes its write-back inside our answer.
	r.ctx = r.fileSystem.ctx
	all := spans.At(offset, data)
	rest := spans.Of(all.End, all.WholePages().End)
	if !rest.IsEmpty() {
		r.node.lastPage.noteCleared(rest)
	}
	if err := r.node.mapped.WriteBack(r.ctx, writeBackFile{file, r.fileSystem, r.node}, offset, data, r.disown); err != nil {
		return err
	}
	// The kernel stops at its own size, and clears the rest of that page. Another client's bytes may belong there.
	if !rest.IsEmpty() {
		if attr, err := file.Stat(r.ctx, client.Recent); err != nil || attr.Size > rest.Start && !r.node.pages.Mirror.Holds(attr) {
			r.disown(rest)
		}
	}
	return nil
}
