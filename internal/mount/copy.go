package mount

import (
	"github.com/hanwen/go-fuse/v2/fuse"

	"github.com/realmfs/realmfs/client"
	"github.com/realmfs/realmfs/internal/mount/device"
	"github.com/realmfs/realmfs/internal/mount/spans"
)

// maxCopy bounds one call, and programs call again for the rest. The kernel keeps the target locked
// meanwhile, so its rename would wait with the directory locked, and hold up every snapshot there.
const maxCopy = 8 << 20

// CopyFileRange keeps cp away from the kernel's pages, which can be older than the
// file (package pagecache). After ENOTSUP the kernel makes the copy through those pages by itself.
func (f *fileSystem) CopyFileRange(interrupt <-chan struct{}, in *fuse.CopyFileRangeIn) (uint32, fuse.Status) {
	r := f.begin(interrupt, &in.InHeader)
	defer r.end()
	source, frozen := f.files.get(in.FhIn), r.node.ID.ReadOnly()
	r.node = f.table.Node(in.NodeIdOut)
	r.attribute(in.FhOut)
	// Afterwards the kernel discards the target's pages with their stores, and O_SYNC gets no fsync.
	if frozen || f.mayHaveMappedWrites(r.node.ID) || !r.node.pages.IsDirect(in.FhOut) {
		return 0, fuse.ENOTSUP
	}
	// A mapping may come into use meanwhile, so those pages must hold none of the target's other bytes.
	if target, err := r.client.Stat(r.ctx, r.node.ID, client.Recent); err != nil {
		return 0, r.status(err)
	} else if in.OffOut%spans.PageSize != 0 || in.OffOut < target.Size {
		return 0, fuse.ENOTSUP
	}
	if in.Uid != 0 { // The kernel has no flag for this.
		r.dropPrivileges()
	}
	copied, err := r.copyRange(source, in)
	if copied == 0 && err != nil {
		return 0, r.status(err)
	}
	return uint32(copied), fuse.OK
}

// copyRange makes a write() of each piece that it reads.
func (r *request) copyRange(source *client.File, in *fuse.CopyFileRangeIn) (copied uint64, err error) {
	length := min(in.Len, maxCopy)
	buffer := make([]byte, min(length, device.MaxWrite-spans.PageSize)) // After a full piece, the client would wait for more.
	for copied < length {
		n, err := source.ReadAt(r.ctx, buffer[:min(uint64(len(buffer)), length-copied)], int64(in.OffIn+copied))
		if err != nil || n == 0 {
			return copied, err
		}
		piece := &fuse.WriteIn{InHeader: in.InHeader, Fh: in.FhOut, Offset: in.OffOut + copied, Size: uint32(n), WriteFlags: fuse.WRITE_LOCKOWNER}
		if _, err = r.write(piece, buffer[:n]); err == nil || copied == 0 { // No program gets a later piece's error.
			r.noteWrite(piece, err)
		}
		if err != nil {
			return copied, err
		}
		copied += uint64(n)
	}
	return copied, nil
}
