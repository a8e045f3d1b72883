package mount

import (
	"bytes"
	"syscall"

	"github.com/hanwen/go-fuse/v2/fuse"

	"github.com/realmfs/realmfs/internal/mount/caller"
	"github.com/realmfs/realmfs/internal/mount/device"
)

// A handle with O_APPEND and O_SYNC is direct, as is any with O_SYNC on a mount that cannot reach itself.
// No fsync follows its writes, and if a later piece fails, the kernel returns the count of the earlier ones.
// So the first piece must be confirmed before it is answered, and yet no snapshot may hold it without the rest.
// The mount therefore reads the rest from the caller's memory, and confirms all of it with the first piece.
// If it may not, it refuses the second piece, so the call returns a short count.

// maxWhole is the longest write that a snapshot has to hold whole.
const maxWhole = 32 << 20

// begunAppend is such a call, from its first piece until it is known to be over.
type begunAppend struct {
	thread uint32
	handle uint64
	next   uint64 // The offset of its next piece.
	end    uint64 // Of what has been confirmed.
	isFull bool   // Its first piece was as long as any can be.
}

// writeWhole is write for any piece of a write().
func (r *request) writeWhole(in *fuse.WriteIn, data []byte) (taken int, err error) {
	defer r.passLockOn(r.node)
	if in.Flags&syscall.O_DSYNC == 0 || in.LockOwner == 0 || !r.node.pages.ConfirmsDirectly(in.Fh) { // A copy's pieces have no owner.
		return r.write(in, data)
	}
	if a := r.node.begunAppend.Load(); a != nil && a.thread == in.Pid && a.handle == in.Fh && a.next == in.Offset {
		if a.next < a.end {
			taken = int(min(uint64(len(data)), a.end-a.next))
			a.next += uint64(taken)
			return taken, nil
		} else if a.isFull || r.mayBeInTheSameCall(in.Offset) {
			r.node.begunAppend.Store(nil)
			return 0, syscall.EINTR
		}
	}
	r.node.begunAppend.Store(nil)
	if len(data) < minScattered {
		return r.write(in, data)
	}
	whole, mayContinue, err := r.gather(in, data)
	if err != nil {
		return 0, err
	}
	all := *in
	all.Size = uint32(len(whole))
	if mayContinue {
		r.beginAppend(&begunAppend{
			thread: in.Pid, handle: in.Fh, next: in.Offset + uint64(len(data)), end: in.Offset + uint64(len(whole)),
			isFull: len(data) == device.MaxWrite && len(whole) == len(data),
		})
	}
	if taken, err = r.write(&all, whole); err != nil {
		r.node.begunAppend.Store(nil)
	}
	return min(taken, len(data)), err
}

// gather returns a call's first piece, followed by as much of the rest as can be read. mayContinue says that a further piece may come, and
// must not be written by itself. That is not so for a call that is longer than a snapshot has to hold whole.
func (r *request) gather(in *fuse.WriteIn, first []byte) (whole []byte, mayContinue bool, _ error) {
	call, inode, thread := r.systemCall(), inodeNumber(r.node.ID), in.Pid
	length, _ := within(lookLimit, func() (uint64, bool) { return call.Length(thread, inode), true })
	if length == 0 {
		return first, true, nil
	} else if length <= uint64(len(first)) || length > maxWhole {
		return first, false, nil
	}
	whole, err := r.readSource(call, in.Offset, length)
	if !bytes.HasPrefix(whole, first) {
		whole = first
	}
	return whole, true, err
}

// readSource returns the first bytes of the caller's write, which began at an offset. It waits for no page that the caller would not.
func (r *request) readSource(call caller.SystemCall, offset, length uint64) ([]byte, error) {
	read, thread, inode := make(chan []byte, 1), r.caller.Pid, inodeNumber(r.node.ID)
	go device.Apart(func() { read <- call.Bytes(thread, inode, offset, min(length, maxWhole)) })
	select {
	case <-r.ctx.Done():
		return nil, syscall.EINTR
	case source := <-read:
		return source, nil
	}
}

// beginAppend remembers a call until a marker has followed it. A remount waits for that too.
func (r *request) beginAppend(a *begunAppend) {
	n, inode := r.node, kernelInode{r.fileSystem, r.node}
	n.begunAppend.Store(a)
	n.ownCalls.Add(1)
	go func() { // It ends with the kernel's connection at the latest.
		defer n.ownCalls.Add(-1)
		inode.WhileLocked(func() { n.begunAppend.CompareAndSwap(a, nil) })
	}()
}

// mayBeInTheSameCall is false if a call has ended at an offset. Only that, or the mount, gives the kernel such a size.
func (r *request) mayBeInTheSameCall(offset uint64) bool {
	size, err := kernelInode{r.fileSystem, r.node}.size()
	return err == nil && size != offset || r.node.pages.Reaches(offset)
}
