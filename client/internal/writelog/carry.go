package writelog

import (
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/realmfs/realmfs/client/internal/oplog"
	"github.com/realmfs/realmfs/internal/realm"
	"github.com/realmfs/realmfs/internal/wire"
)

// The pieces of a split write coalesce with the file's earlier writes like any others, since
// as a rule no cut comes between them. If one does, the pieces are taken out again.

// maxCarried leaves a stretch room for other files.
const maxCarried = maxStepFiles / 2

// earlierState is what a split write has overwritten in an open change.
type earlierState struct {
	size, written uint64
	mtime         int64
	extents       map[uint64]oplog.Extents // By object index.
}

// stateOf returns nil if the file has no open change.
func stateOf(inode Inode) *earlierState {
	changes := *inode.Uncommitted()
	if !changes.Open() {
		return nil
	}
	ch := changes.last()
	return &earlierState{size: ch.Size, written: ch.Written, mtime: ch.Mtime}
}

// save precedes a write of the bytes [from, to).
func (s *earlierState) save(inode Inode, from, to uint64) {
	if s == nil || from >= s.size {
		return
	}
	if s.extents == nil {
		s.extents = map[uint64]oplog.Extents{}
	}
	ch := inode.Uncommitted().last()
	for index := from / realm.ObjectSize; index*realm.ObjectSize < to; index++ {
		if patch := ch.Patches[index]; patch != nil {
			s.extents[index] = append(s.extents[index], patch.All.Within(oplog.Share(from, index), oplog.Share(to, index))...)
		}
	}
}

// skipTo leaves the pieces before an offset to their change, since their calls have returned.
func (w *splitWrite) skipTo(start uint64) {
	ch, skipped := w.inode.Uncommitted().last(), start-w.start
	if w.before == nil {
		w.before = &earlierState{size: ch.Before}
	}
	s := w.before
	s.size, s.written, s.mtime = max(s.size, start), s.written+skipped, ch.Mtime
	for index, extents := range s.extents {
		s.extents[index] = extents.Within(oplog.Share(start, index), realm.ObjectSize)
	}
	w.start, w.cost = start, max(w.cost-int64(skipped), 0)
}

func (l *Log) mayCarry(w *splitWrite) bool { return !w.tied && len(l.splitWrites) <= maxCarried }

// tieSplitWrites follows any change to a file.
func (l *Log) tieSplitWrites(inode Inode) {
	for _, w := range l.splitWrites {
		w.tied = w.tied || w.inode == inode
	}
}

// carry moves a split write from a stretch that is being cut off to the open one.
func (l *Log) carry(w *splitWrite, author Handle, from *stretch) {
	changes := w.inode.Uncommitted()
	ch := changes.last()
	if w.before == nil {
		from.changes = slices.DeleteFunc(from.changes, func(other *Change) bool { return other == ch })
	} else {
		ch = l.takeOut(w, author, ch)
		*changes = append(*changes, ch)
	}
	w.before, w.cost = nil, ch.Cost
	open := &l.open
	open.writes++
	ch.span.First, ch.span.Last = open.writes, open.writes
	open.changes, open.began, open.latest = append(open.changes, ch), time.Now(), from.latest
	open.cost, open.weight = open.cost+ch.Cost, open.weight+wire.InodeWeight(w.inode.Record())
}

// takeOut makes a change what it was before a split write, and returns the write as a change of its own.
func (l *Log) takeOut(w *splitWrite, author Handle, old *Change) *Change {
	ch := &Change{
		Delta: oplog.NewDelta(w.before.size), Inode: w.inode, Authors: []Handle{author},
		Mtime: old.Mtime, Written: old.Written - w.before.written, span: old.span, began: old.began, jobs: map[uint64]*Job{},
	}
	ch.DropPrivileges(old.Drop)
	ch.Renews, ch.Stamp = old.Renews, old.Stamp
	if old.Stamp.GetTake() != 0 { // Without the write, it may have bytes of others again.
		old.Stamp = proto.CloneOf(old.Stamp)
		old.Stamp.ForeignFrom, old.Stamp.ForeignTo = 0, w.before.size
	}
	ch.GapEnd, old.GapEnd = old.GapEnd, min(old.GapEnd, w.before.size)
	for index := w.start / realm.ObjectSize; index*realm.ObjectSize < w.next; index++ {
		patch, from, to := old.Patches[index], oplog.Share(w.start, index), oplog.Share(w.next, index)
		for _, extent := range patch.All.Within(from, to) {
			ch.Write(index*realm.ObjectSize+uint64(extent.Offset), extent.Data)
		}
		if j := old.jobs[index]; j != nil && to-from == realm.ObjectSize && len(patch.Since) == 0 {
			ch.adopt(j)
		} else {
			l.dropJob(old, index)
		}
		rest := slices.Concat(patch.All.Within(0, from), w.before.extents[index], patch.All.Within(to, realm.ObjectSize))
		if *patch = (oplog.Patch{All: rest}); len(rest) == 0 {
			delete(old.Patches, index)
		}
	}
	old.Size, old.Written, old.Mtime, old.Cost = w.before.size, w.before.written, w.before.mtime, old.Cost-w.cost
	l.backlog.dirty += ch.Cost - w.cost
	return ch
}

// adopt takes over the job of a whole object from another change.
func (ch *Change) adopt(j *Job) {
	index := j.Write.Index
	delete(j.change.jobs, index)
	select {
	case <-j.done:
	default:
		j.change.running--
		ch.running++
	}
	j.change, ch.jobs[index], ch.Patches[index].Sent = ch, j, true
}
