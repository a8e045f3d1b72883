package mount

import (
	"context"
	"errors"
	"fmt"
	"syscall"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"github.com/realmfs/realmfs/client"
	"github.com/realmfs/realmfs/internal/mount/pagecache"
)

// pwritev2 can make one call an append, or no append, and FUSE does not pass that on. The kernel turns an append into
// a write at its own idea of the file's end. That matters only if another client has moved the end.
//
// All pieces of an append follow the first, whatever size the kernel is told meanwhile. So a piece that continues a possible append is one too.
//
// If the mount cannot see a call's flags, it refuses a write that may be such an append and is not at the true end, since the two kinds belong in different places.
// It tells the kernel that end, and answers EINTR. Most programs then repeat the call by themselves, and either kind goes to its right place.

var (
	errMayAppend = errors.New("a write that may be an append is not at the file's end")
	errStuckEnd  = fmt.Errorf("%w: the mount cannot reach itself to lower the kernel's size of a file", syscall.ESTALE)
)

// appendCheck returns what decides whether a piece that has just come is an append, or nil if it is surely none.
func (r *request) appendCheck(in *fuse.WriteIn, end endEstimate, mayBeginCall bool) func() (bool, error) {
	const opWrite = 16 // From linux/fuse.h. A copy's pieces have another, and never append.
	byDescriptor, follows := in.Flags&syscall.O_APPEND != 0, end.isContinuedBy(in)
	atEnd := end.includes(in.Offset)
	if !atEnd && !end.resized && !byDescriptor && !follows || in.Opcode != opWrite {
		return nil
	}
	r.node.runs.noteAppend(in.Offset + uint64(in.Size))
	judge := func() (bool, error) {
		if flags, known := r.systemCall().WriteFlags(); known {
			return flags&unix.RWF_APPEND != 0 || byDescriptor && flags&unix.RWF_NOAPPEND == 0, nil
		}
		isOwn := in.Offset < end.own.end && end.own.basis == r.files.get(in.Fh).Basis()
		if byDescriptor || mayBeginCall && !atEnd || !mayBeginCall && !follows || isOwn {
			return byDescriptor, nil
		}
		return false, errMayAppend
	}
	return func() (bool, error) {
		appends, err := judge()
		if !appends {
			r.node.runs.noteAppend(0)
		}
		return appends, err
	}
}

// settleEnd precedes the answer to a piece, of which so many bytes were taken. It returns the error for that answer.
func (r *request) settleEnd(in *fuse.WriteIn, before endEstimate, taken int, err error) error {
	if pieceEnd := in.Offset + uint64(in.Size); err != nil {
		r.node.runs.noteShortOf(pieceEnd, before.latest)
	} else if taken < int(in.Size) {
		r.node.runs.noteShortOf(pieceEnd, max(before.latest, in.Offset+uint64(taken)))
	}
	if !errors.Is(err, errMayAppend) {
		return err
	}
	attr, err := r.client.Stat(r.ctx, r.node.ID, client.Recent)
	switch direct := in.WriteFlags&fuse.WRITE_LOCKOWNER != 0; {
	case err != nil:
		return err
	case attr.Size < in.Offset:
		return r.fallBackTo(attr, in.Offset, direct && r.node.runs.isAtStartOfRun())
	case direct:
		r.catchUpPast(r.ctx, r.node, in.Offset)
	default: // A cached write may have a page locked.
		go r.catchUpPast(r.fileSystem.ctx, r.node, in.Offset)
	}
	return syscall.EINTR
}

// catchUpPast tells the kernel the true end, so that a later write at a former one is taken for no append.
func (f *fileSystem) catchUpPast(ctx context.Context, n *node, offset uint64) {
	r := request{fileSystem: f, ctx: ctx}
	if r.catchUp(n, client.Recent); n.pages.Reaches(offset + 1) {
		n.runs.noteAtLeast(offset + 1) // The kernel may have ignored the last size that it was told.
	}
}

// fallBackTo does the same for a true end below a refused piece's offset, and returns the error for that piece.
//
// The size must fall under the node's lock, or a repeat could have taken its offset from it. The refused call's own lock will do atOnce.
// But the kernel takes no size during a cached write, and raises it again after a call that has written anything. Then a repeat that comes too early is refused again.
func (r *request) fallBackTo(attr client.Attr, offset uint64, atOnce bool) error {
	f, n := r.fileSystem, r.node
	lower := func(ctx context.Context) {
		_ = n.pages.Follow(ctx, attr, pagecache.Need{Size: true}) // The measurement shows whether it has failed.
		f.measureEnd(n)
	}
	switch {
	case !f.self.isReachable():
		if !n.runs.trustLatestSize(offset) {
			return errStuckEnd // After EINTR, a program would try for ever. The answer to a stat can lower the size.
		}
	case atOnce:
		n.pages.Locked()
		lower(r.ctx)
	default:
		go kernelInode{f, n}.WhileLocked(func() { lower(f.ctx) }) // It ends with the connection at the latest.
	}
	return syscall.EINTR
}
