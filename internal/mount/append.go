package mount

import (
	"context"
	"errors"
	"syscall"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"github.com/realmfs/realmfs/client"
	"github.com/realmfs/realmfs/internal/mount/caller"
	"github.com/realmfs/realmfs/internal/mount/pagecache"
)

// pwritev2 can make one call an append, or no append, and FUSE does not pass that on. The kernel turns an append into
// a write at its own idea of the file's end. That matters only if another client has moved the end.
//
// All pieces of an append follow the first, whatever size the kernel is told meanwhile. So a piece that continues a possible append is one too.
//
// If the mount cannot see a call's flags, it refuses a write that may be such an append and would cover another client's bytes.
// In a gap, or beyond an end that another client has lowered, it refuses only one that the host's procfs shows to be an append.
// It tells the kernel that end, and answers EINTR. Most programs then repeat the call by themselves, and either kind goes to its right place.

var errMayAppend = errors.New("a write that may be an append would cover another mount's bytes")

// appendCheck returns what decides whether a piece that has just come is an append, or nil if it is surely none.
func (r *request) appendCheck(in *fuse.WriteIn, end endEstimate, mayBeginCall bool) func() (bool, error) {
	const opWrite = 16 // From linux/fuse.h. A copy's pieces have another, and never append.
	byDescriptor, follows := in.Flags&syscall.O_APPEND != 0, end.isContinuedBy(in)
	atEnd := in.Offset >= end.low && (in.Offset <= end.latest || r.node.pages.MayExceed(in.Offset-1))
	if !atEnd && !end.resized && !byDescriptor && !follows || in.Opcode != opWrite {
		return nil
	}
	r.node.runs.noteAppend(in.Offset + uint64(in.Size))
	var inGap bool // That does not show what the piece is, so the next one must be judged too.
	judge := func() (bool, error) {
		if flags, known := r.systemCall().WriteFlags(); known {
			return flags&unix.RWF_APPEND != 0 || byDescriptor && flags&unix.RWF_NOAPPEND == 0, nil
		}
		isOwn := in.Offset < end.own.end && end.own.basis == r.files.get(in.Fh).Basis()
		if byDescriptor || mayBeginCall && !atEnd || !mayBeginCall && !follows || isOwn {
			return byDescriptor, nil
		}
		if mayBeginCall && r.isAtShortenedEnd(in) {
			if plain, appends := r.hiddenKindsOfWrite(in); appends && !plain {
				return false, errMayAppend
			}
		}
		var err error // Programs that write adjoining ranges send just such a piece.
		if inGap, err = r.files.get(in.Fh).MayBeGap(r.ctx, in.Offset, int(in.Size)); err != nil || inGap && !mayBeginCall {
			return false, err
		} else if inGap {
			return false, r.refuseIfAppend(in)
		}
		return false, r.refuseUnlessPlain(in)
	}
	return func() (bool, error) {
		appends, err := judge()
		if !appends && !inGap {
			r.node.runs.noteAppend(0)
		}
		return appends, err
	}
}

// isAtShortenedEnd reports whether a piece begins at the kernel's end of the file, and another client has made that shorter.
func (r *request) isAtShortenedEnd(in *fuse.WriteIn) bool {
	if attr, err := r.files.get(in.Fh).Stat(r.ctx, client.Recent); err != nil || attr.Size >= in.Offset {
		return false
	}
	r.kernel.Relieve()
	gauge, err := kernelInode{r.fileSystem, r.node}.OpenGauge()
	if err != nil { // Then the size cannot be lowered either, and the call would be refused for ever.
		return false
	}
	defer gauge.Close()
	size, err := gauge.Size()
	return err == nil && size == in.Offset
}

// hiddenKindsOfWrite reports neither unless the host's procfs shows the caller.
func (r *request) hiddenKindsOfWrite(in *fuse.WriteIn) (plain, appends bool) {
	if r.kernel.Relieve(); caller.IsVisible(in.Pid) || !r.host.ShowsAll() {
		return false, false
	}
	return r.host.KindsOfWrite(r.shownFile(), in.Offset, lookLimit)
}

// refuseIfAppend judges a piece at a former end, beyond which another client has left a gap.
func (r *request) refuseIfAppend(in *fuse.WriteIn) error {
	plain, appends := r.hiddenKindsOfWrite(in)
	if appends && !plain {
		return errMayAppend
	} else if plain {
		go r.catchUpPast(r.fileSystem.ctx, r.node, in.Offset) // As in refuseUnlessPlain.
	}
	return nil
}

// refuseUnlessPlain judges a piece that may be an append at a former end, and would cover another client's bytes.
func (r *request) refuseUnlessPlain(in *fuse.WriteIn) error {
	if plain, appends := r.hiddenKindsOfWrite(in); !plain || appends {
		return errMayAppend
	}
	go r.catchUpPast(r.fileSystem.ctx, r.node, in.Offset) // Or each of the caller's next writes would take such a search.
	return nil
}

// settleEnd precedes the answer to a piece, of which so many bytes were taken. It returns the error for that answer.
func (r *request) settleEnd(in *fuse.WriteIn, before endEstimate, taken int, err error) error {
	if pieceEnd := in.Offset + uint64(in.Size); err != nil {
		r.node.runs.noteShortOf(pieceEnd, before.latest)
	} else if taken < int(in.Size) {
		r.node.runs.noteShortOf(pieceEnd, max(before.latest, in.Offset+uint64(taken)))
	}
	switch {
	case !errors.Is(err, errMayAppend):
		return err
	case in.WriteFlags&fuse.WRITE_LOCKOWNER != 0:
		r.catchUpPast(r.ctx, r.node, in.Offset)
	default: // A cached write may have a page locked.
		go r.catchUpPast(r.fileSystem.ctx, r.node, in.Offset)
	}
	return syscall.EINTR
}

// catchUpPast tells the kernel the true end, so that a later write at a former one is taken for no append.
func (f *fileSystem) catchUpPast(ctx context.Context, n *node, offset uint64) {
	r := request{fileSystem: f, ctx: ctx}
	if attr, err := f.client.Stat(ctx, n.ID, client.Recent); err == nil && attr.Size < offset {
		// The size must not fall under a repeat that has taken its offset from it. One that comes earlier is refused again.
		go kernelInode{f, n}.WhileLocked(func() { _ = n.pages.Follow(f.ctx, attr, pagecache.Need{Size: true}) })
		return
	}
	if r.catchUp(n, client.Recent); n.pages.Reaches(offset + 1) {
		n.runs.noteAtLeast(offset + 1) // The kernel may have ignored the last size that it was told.
	}
}
