package save

import (
	"context"
	"errors"
	"syscall"

	"github.com/realmfs/realmfs/client/internal/oplog"
	"github.com/realmfs/realmfs/internal/realm"
)

// Punch makes a range read as zeros, and frees the objects in it. With extend, a file that
// ends before the range does is lengthened. Like a write it is committed later, and whole.
func (f *File) Punch(ctx context.Context, by Caller, offset, length uint64, extend bool) error {
	if length == 0 {
		return syscall.EINVAL
	} else if offset >= realm.MaxFileSize || extend && length > realm.MaxFileSize-offset {
		return f.refuseSize()
	}
	p := &punch{from: offset, to: offset + min(length, realm.MaxFileSize-offset)}
	change := &admission{file: f, by: by, write: &Write{}, sizeAfter: func(size uint64) uint64 {
		if extend {
			return max(size, p.to)
		}
		return size
	}}
	c := f.committer
	c.mu.Lock()
	defer c.mu.Unlock()
	c.session.log.EndSplitWrite(f)
	err := p.admit(ctx, change)
	if err == nil {
		p.log(change)
	}
	return f.endResizeLocked(ctx, change, err)
}

// punch is the bytes [from, to) on their way into the log. An object can lose only its end. So if data
// follows the range in its last object, the range's share of that object is a write of zeros. Its methods need Committer.mu.
type punch struct{ from, to uint64 }

// lastObject returns the index of the object in which the range ends.
func (p *punch) lastObject() uint64 { return (p.to - 1) / realm.ObjectSize }

func (p *punch) admit(ctx context.Context, a *admission) error {
	conditions := []condition{
		(*admission).lease, (*admission).betweenWrites, (*admission).quota, (*admission).roomForHole, p.findZeros, (*admission).base, (*admission).space,
	}
	defer a.countWaiting(-1)
	for {
		if err := a.await(ctx, conditions); !errors.Is(err, ErrNeedsRoom) {
			return err
		}
		if err := a.seekSpace(ctx); err != nil {
			return err
		}
	}
}

// roomForHole commits the log if the file's open change has as many holes as one may.
func (a *admission) roomForHole(ctx context.Context) (met bool, err error) {
	if a.file.inode.changes.HaveRoomForHole() {
		return true, nil
	}
	a.forgetPlace()
	return false, a.file.committer.BarrierLocked(ctx)
}

// findZeros is the condition that it is known which zeros must be written. It makes them the admission's write.
func (p *punch) findZeros(a *admission, ctx context.Context) (met bool, err error) { //nolint:revive // It has the form of a condition.
	n, start := a.file.inode, p.lastObject()*realm.ObjectSize
	length, known := n.DataIn(p.lastObject())
	if !known {
		a.forgetPlace()
		n.lease.waiters++ // Or two clients could take the lease from each other for ever.
		defer func() { n.lease.waiters-- }()
		return false, a.file.committer.tree.Refresh(ctx, n.id, p.lastObject(), true)
	}
	if *a.write = (Write{}); start+uint64(length) > p.to {
		*a.write = Write{Offset: int64(max(p.from, start)), Data: make([]byte, p.to-max(p.from, start))}
	}
	return true, nil
}

func (p *punch) log(a *admission) {
	f, n, s, zeros := a.file, a.file.inode, a.session, a.write
	was, holeEnd := n.Size(), (p.lastObject()+1)*realm.ObjectSize
	if len(zeros.Data) > 0 {
		holeEnd = uint64(zeros.Offset)
		s.credit.spent += a.footprint
		s.log.Write(n, f, holeEnd, zeros.Data, [][]byte{zeros.Data})
	}
	if p.from < holeEnd {
		s.log.Punch(n, f, oplog.Hole{From: p.from, To: holeEnd})
	}
	f.logSizeLocked(a.by, s, a.sizeAfter(was), edit{from: p.from, to: p.to})
}

// DataIn returns how many bytes at the start of an object are data, with the uncommitted
// changes. It cannot tell if the object's page of the map is not known.
func (n *Inode) DataIn(index uint64) (length int, known bool) {
	view := oplog.View{Index: index, To: realm.ObjectSize, Keep: oplog.Share(n.Record().Size, index)}
	for _, ch := range n.changes {
		view.Apply(ch.Delta)
	}
	if view.Keep <= view.Dirty.End() {
		return view.Dirty.End(), true
	}
	object, known := n.Objects.Get(index)
	return max(min(view.Keep, int(object.GetLength())), view.Dirty.End()), known
}
