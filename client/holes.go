package client

import (
	"context"
	"syscall"

	"github.com/realmfs/realmfs/client/internal/oplog"
	"github.com/realmfs/realmfs/internal/realm"
)

// Each object of a file is data up to some length, and a hole from there to its end.

// dataIn returns how many bytes at the start of an object are data, with the uncommitted
// changes. It cannot tell if the object's page of the map is not known.
func (n *inode) dataIn(index uint64) (length int, known bool) {
	view := oplog.View{Index: index, To: realm.ObjectSize, Keep: oplog.Share(n.record.Size, index)}
	for _, ch := range n.changes {
		view.Apply(ch.Delta)
	}
	if view.Keep <= view.Dirty.End() {
		return view.Dirty.End(), true
	}
	object, known := n.objects.Get(index)
	return max(min(view.Keep, int(object.GetLength())), view.Dirty.End()), known
}

// Find returns the first byte of data, or of a hole, from an offset on, as lseek(2)
// does with SEEK_DATA and SEEK_HOLE. Zeros at the start of an object count as data.
func (f *File) Find(ctx context.Context, offset uint64, hole bool) (uint64, error) {
	c, n := f.client, f.inode
	c.mu.Lock()
	defer c.mu.Unlock()
	if f.closed {
		return 0, syscall.EBADF
	}
	if !c.isRecent(n) {
		if err := c.refresh(ctx, n, min(offset, realm.MaxFileSize)/realm.ObjectSize, false); err != nil {
			return 0, err
		}
	}
	if offset >= n.size() {
		return 0, syscall.ENXIO
	}
	for offset < n.size() {
		index := offset / realm.ObjectSize
		length, known := n.dataIn(index)
		if !known {
			if err := c.refresh(ctx, n, index, false); err != nil {
				return 0, err
			}
			continue
		}
		dataEnd, next := index*realm.ObjectSize+uint64(length), (index+1)*realm.ObjectSize
		if hole && dataEnd < next {
			return min(max(offset, dataEnd), n.size()), nil
		} else if !hole && offset < dataEnd {
			return offset, nil
		}
		offset = next
	}
	if hole {
		return n.size(), nil
	}
	return 0, syscall.ENXIO
}

// Punch makes a range read as zeros, and frees the objects in it. With extend, a file that
// ends before the range does is lengthened. Like a write it is committed later, and whole.
func (f *File) Punch(ctx context.Context, offset, length uint64, extend bool) error {
	if length == 0 {
		return syscall.EINVAL
	}
	if extend && (offset > realm.MaxFileSize || length > realm.MaxFileSize-offset) {
		return syscall.EFBIG
	}
	from := min(offset, realm.MaxFileSize)
	to := from + min(length, realm.MaxFileSize-from)
	c := f.client
	c.mu.Lock()
	defer c.mu.Unlock()
	c.session.log.EndSplitWritesTo(f.inode)
	err := f.punchLocked(ctx, from, to, extend)
	c.reviewLocked(f.inode)
	if err == nil && f.synchronous {
		err = f.confirmLocked(ctx, false)
	}
	return f.reportLocked(err)
}

// punchLocked starts again after each wait, because the lease may have gone meanwhile.
func (f *File) punchLocked(ctx context.Context, from, to uint64, extend bool) error {
	c, n, last := f.client, f.inode, (to-1)/realm.ObjectSize
	sizeAfter := func(size uint64) uint64 {
		if extend {
			return max(size, to)
		}
		return size
	}
	for {
		s, err := f.prepareToGrowLocked(ctx, false, sizeAfter)
		if err != nil {
			return err
		}
		length, known := n.dataIn(last)
		switch {
		case !known:
			err = c.refresh(ctx, n, last, true)
		case !n.changes.HaveRoomForHole():
			err = c.barrierLocked(ctx)
		default:
			return f.logPunchLocked(ctx, s, from, to, length, sizeAfter(n.size()))
		}
		if err != nil {
			return err
		}
	}
}

// logPunchLocked is given the length of the data in the range's last object. If some of that
// data lies beyond the range, it must stay, and so the range's share of that object is written as zeros.
func (f *File) logPunchLocked(ctx context.Context, s *session, from, to uint64, length int, size uint64) error {
	n, lastStart := f.inode, (to-1)/realm.ObjectSize*realm.ObjectSize
	holeEnd, was := lastStart+realm.ObjectSize, n.size()
	if lastStart+uint64(length) > to {
		if f.client.stores.Full() {
			return syscall.ENOSPC
		}
		holeEnd = max(from, lastStart)
		zeros := make([]byte, to-holeEnd)
		s.log.Write(n, f, holeEnd, zeros, [][]byte{zeros})
	}
	if from < holeEnd {
		s.log.Punch(n, f, oplog.Hole{From: from, To: holeEnd})
	}
	s.log.Truncate(n, f, size).DropPrivileges(privilegesToDrop(ctx))
	f.noteChangeLocked(s, was)
	s.log.CutIfLong()
	return nil
}
