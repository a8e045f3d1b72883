package mount

import (
	"fmt"
	"slices"
	"syscall"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"github.com/realmfs/realmfs/internal/mount/caller"
)

// pwritev2 can make one call an append, or no append, and FUSE does not pass that on. The kernel turns an append into
// a write at its own idea of the file's end. That matters only if another client has moved the end.

var errMayAppend = fmt.Errorf("a write that may be an append would cover another mount's bytes: %w", syscall.ESTALE)

// appendCheck returns what decides whether a piece that has just come is an append, or nil if it is surely none.
func (r *request) appendCheck(in *fuse.WriteIn, mayBeginCall bool) func() (bool, error) {
	size, resized := r.node.runs.sizeBefore(in.Offset + uint64(in.Size))
	byDescriptor := in.Flags&syscall.O_APPEND != 0
	mayBeAtEnd := resized || in.Offset == size || in.Offset > size && r.node.pages.MayExceed(in.Offset-1)
	if !mayBeAtEnd && !byDescriptor {
		return nil
	}
	// Programs that save a whole file start at 0 or with an empty file, and must not fail if another mount does the same.
	atOldEnd := mayBeginCall && in.Offset == size && size > 0 && !r.audienceOf(in.Fh).foundEmpty
	return func() (bool, error) {
		if flags, known := r.systemCall().WriteFlags(); known {
			return flags&unix.RWF_APPEND != 0 || byDescriptor && flags&unix.RWF_NOAPPEND == 0, nil
		}
		if byDescriptor || !atOldEnd {
			return byDescriptor, nil
		}
		covered := make([]byte, in.Size)
		if _, err := r.files.get(in.Fh).ReadAt(r.ctx, covered, int64(in.Offset)); err != nil {
			return false, err
		}
		if slices.Max(covered) == 0 { // Zeros are a gap, as programs leave that write adjoining ranges.
			return false, nil
		}
		if r.kernel.Relieve(); !caller.IsVisible(in.Pid) && r.host.ShowsAll() && r.host.IsPlainWrite(inodeNumber(r.node.ID), in.Offset, lookLimit) {
			return false, nil
		}
		return false, errMayAppend
	}
}
