package save

import (
	"github.com/realmfs/realmfs/client/internal/writelog"
	"github.com/realmfs/realmfs/internal/wire"
	"github.com/realmfs/realmfs/internal/wire/pb"
)

// Each change to a file's contents is committed with a stamp, which says who made it. The client
// holds the write lease, so it knows the stamp before, and the shard only stores the new one.

// TakeTask names one run of a task of a take. It is zero for any other writer.
type TakeTask struct {
	Take uint64
	Step uint32 // It is 0 for the first.
	Task uint64
}

// maxNotedFiles bounds Task.sizes. Of any further file, a task knows only what its open handles have done.
const maxNotedFiles = 1 << 16

// takeTask returns nil unless the call is sure to come from one task of a take. That may run inside or around plain ones.
func (o Origin) takeTask() (task *Task) {
	if o.Outside || o.Unknown {
		return nil
	}
	for _, t := range o.Tasks {
		switch {
		case t.Take.Take == 0:
		case task != nil && task.Take != t.Take:
			return nil
		default:
			task = t
		}
	}
	return task
}

// noteSizeLocked follows a task's making or edit of a file. It may be called on nil.
func (t *Task) noteSizeLocked(n *Inode, size uint64) {
	if t == nil {
		return
	} else if t.sizes == nil {
		t.sizes = map[uint64]uint64{}
	}
	if _, isNoted := t.sizes[n.id.Ino]; isNoted || len(t.sizes) < maxNotedFiles {
		t.sizes[n.id.Ino] = size
	}
}

// stampLocked follows the logging of an edit of a file that had the given size. The handle has yet to count that.
func (f *File) stampLocked(ch *writelog.Change, was uint64, what edit) {
	host, before, task := f.committer.config.Host, ch.Stamp, f.authors.takeTask()
	ch.Stamp = &pb.Stamp{Host: []byte(host[:min(len(host), wire.MaxHost)]), Uid: f.writer}
	if task == nil {
		return
	}
	ch.Stamp.Take, ch.Stamp.Step, ch.Stamp.Task = task.Take.Take, task.Take.Step, task.Take.Task
	foreign, spoilt := f.foreignAfterLocked(task, before, was, what), task.spoilt.Load()
	if spoilt {
		foreign = span{0, ch.Size}
	}
	if foreign.from < foreign.to {
		ch.Stamp.ForeignFrom, ch.Stamp.ForeignTo = foreign.from, foreign.to
		ch.Stamp.Spoilt = spoilt || before.GetSpoilt() && before.Take == task.Take.Take
	}
	task.noteSizeLocked(f.inode, ch.Size)
}

// foreignAfterLocked returns the bytes for which a task's take does not answer, once the task has edited a file of the given size and stamp.
// Two runs may write a frame at the same time, and their bytes need not fit together.
func (f *File) foreignAfterLocked(task *Task, before *pb.Stamp, was uint64, what edit) span {
	left, hasBegun := task.sizes[f.inode.id.Ino]
	isOthers, overwrites := before.GetTask() != task.Take.Task, !what.truncates && what.from < was
	switch interleaved := isOthers && (hasBegun || f.writes > 0); {
	case interleaved && !what.truncates && what.from == was && left > was:
		return span{0, what.to} // It goes on at the end, and some of what it had written is gone.
	case interleaved:
		return span{0, max(was, left, what.from)}.after(what)
	case before.GetTake() != task.Take.Take:
		return span{0, was}.after(what)
	case isOthers && overwrites && (before.Step == task.Take.Step || task.Take.Step == 0):
		// It begins another run's work again, and may not get to the end. One that only goes on at the end, or a later step, builds on what it has found.
		return span{0, was}.after(what)
	}
	return span{before.ForeignFrom, before.ForeignTo}.after(what)
}

// after returns a span that has all of the bytes which an edit leaves as they are.
func (s span) after(what edit) span {
	switch {
	case what.truncates:
		s.to = min(s.to, what.from)
	case what.from <= s.from:
		s.from = max(s.from, what.to)
	case what.to >= s.to:
		s.to = min(s.to, what.from)
	}
	return s
}
